package dev.mover.storage.payload;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.base.Preconditions;
import com.google.common.base.Ticker;
import com.google.common.io.MoreFiles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.protocol.Payload;
import dev.mover.runtime.RandomIds;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.storage.spi.PayloadFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.zip.CRC32C;

/**
 * The payload files of one member. A file under its final name is complete and durable. It is kept
 * until the log no longer holds an entry that refers to it.
 */
public final class PayloadStore implements PayloadFiles {
  private static final long UNREFERENCED_TIMEOUT_NANOS = Duration.ofMinutes(5).toNanos();
  private static final String TEMPORARY_SUFFIX = ".tmp";
  static final int BUFFER_BYTES = 256 << 10;

  /** {@code index} is that of the last entry that refers to the payload, or 0 if none is known. */
  private record Reference(String id, long index, long sizeBytes, long createdNanos) {}

  /** Precedes each write, since concurrent transfers can exceed the space that each one fits in. */
  @FunctionalInterface
  interface SpaceCheck {
    void checkSpace(long byteCount) throws IOException;
  }

  private final Path directory;
  private final Ticker ticker;
  private final Map<String, Reference> references = new ConcurrentHashMap<>();

  /** The values of {@link #references} whose index is known. */
  private final NavigableSet<Reference> referencesByIndex =
      new ConcurrentSkipListSet<>(
          Comparator.comparingLong(Reference::index).thenComparing(Reference::id));

  /**
   * The payloads of this leader's writes in progress. A write whose entry was rejected is proposed
   * again, and no follower could append that entry if the payload had been deleted with the first.
   */
  private final Set<String> retainedIds = ConcurrentHashMap.newKeySet();

  public PayloadStore(Path dataDirectory) throws IOException {
    this(dataDirectory, Ticker.systemTicker());
  }

  PayloadStore(Path dataDirectory, Ticker ticker) throws IOException {
    this.ticker = ticker;
    directory = dataDirectory.resolve("payloads");
    DurableFiles.createDirectories(directory);
    for (Path file : MoreFiles.listFiles(directory)) {
      String name = String.valueOf(file.getFileName());
      if (name.endsWith(TEMPORARY_SUFFIX)) {
        Files.delete(file);
      } else {
        references.put(name, new Reference(name, 0, Files.size(file), ticker.read()));
      }
    }
    DurableFiles.syncDirectory(directory);
  }

  public long measureFileBytes() throws IOException {
    return MoreFiles.listFiles(directory).stream().mapToLong(file -> file.toFile().length()).sum();
  }

  @Override
  public Path allocateTemporaryPath() {
    return directory.resolve(RandomIds.generateId() + TEMPORARY_SUFFIX);
  }

  @Override
  public Payload addPayload(Path temporaryFile) throws IOException {
    try (InputStream input = Files.newInputStream(temporaryFile)) {
      Payload payload =
          copyContent(RandomIds.generateId(), input, OutputStream.nullOutputStream(), _ -> {});
      DurableFiles.syncFile(temporaryFile);
      publishFile(temporaryFile, payload);
      return payload;
    }
  }

  @Override
  public Path getPath(Payload payload) {
    Preconditions.checkArgument(
        payload.getId().matches("[0-9a-f]{32}"), "invalid payload id %s", payload.getId());
    return directory.resolve(payload.getId());
  }

  /**
   * Records that the entry at {@code index} refers to the payload. Returns false if it is absent.
   */
  @CanIgnoreReturnValue
  public boolean retainPayload(Payload payload, long index) {
    return references.computeIfPresent(
            payload.getId(), (id, reference) -> raiseIndex(reference, index))
        != null;
  }

  /**
   * Deletes the payloads of truncated entries, and those that no entry has referred to for five
   * minutes.
   */
  synchronized void deleteUnusedPayloads(long firstRetainedIndex, long lastIndex)
      throws IOException {
    for (Map.Entry<String, Reference> entry : List.copyOf(references.entrySet())) {
      if (retainedIds.contains(entry.getKey())) {
        continue;
      }
      Reference reference = entry.getValue();
      if (reference.index() == 0) {
        if (ticker.read() - reference.createdNanos() > UNREFERENCED_TIMEOUT_NANOS) {
          // Any uncommitted entry may refer to it, so it is kept as long as the last of them.
          references.computeIfPresent(
              entry.getKey(),
              (_, current) -> current.index() == 0 ? raiseIndex(current, lastIndex + 1) : current);
        }
      } else if (reference.index() < firstRetainedIndex
          && references.remove(entry.getKey(), reference)) {
        referencesByIndex.remove(reference);
        Files.deleteIfExists(directory.resolve(entry.getKey()));
      }
    }
  }

  /**
   * Has the payloads that no entry has referred to for {@code minAge} deleted once the log is
   * truncated through {@code lastIndex}. A member fetches such a payload again if an entry needs
   * it.
   */
  public void expireUnreferencedPayloads(Duration minAge, long lastIndex) {
    for (String id : references.keySet()) {
      references.computeIfPresent(
          id,
          (_, current) ->
              current.index() == 0
                      && !retainedIds.contains(id)
                      && ticker.read() - current.createdNanos() >= minAge.toNanos()
                  ? raiseIndex(current, lastIndex)
                  : current);
    }
  }

  /** Returns the last entry up to {@code maxIndex} that refers to a stored payload, or 0. */
  long findLastReference(long maxIndex) {
    Reference last = referencesByIndex.lower(createUpperBound(maxIndex));
    return last == null ? 0 : last.index();
  }

  /**
   * Returns the lowest index such that the entries after it, through {@code lastIndex}, refer to at
   * most {@code maxBytes} of payloads.
   */
  public long findWindowStart(long lastIndex, long maxBytes) {
    long totalBytes = 0;
    for (Reference reference :
        referencesByIndex.headSet(createUpperBound(lastIndex), false).reversed()) {
      totalBytes += reference.sizeBytes();
      if (totalBytes > maxBytes) {
        return reference.index();
      }
    }
    return 0;
  }

  /** Returns whether an entry refers to the payload. */
  boolean isReferenced(Payload payload) {
    Reference reference = references.get(payload.getId());
    return reference != null && reference.index() > 0;
  }

  /** Keeps {@code payloads} until {@link #releasePayloads}, however far the log is truncated. */
  public void retainPayloads(List<Payload> payloads) {
    payloads.forEach(payload -> retainedIds.add(payload.getId()));
  }

  public void releasePayloads(List<Payload> payloads) {
    payloads.forEach(payload -> retainedIds.remove(payload.getId()));
  }

  /** Deletes {@code payloads}, which no entry refers to or ever will. */
  public synchronized void discardPayloads(List<Payload> payloads) throws IOException {
    for (Payload payload : payloads) {
      Reference reference = references.get(payload.getId());
      if (reference != null
          && reference.index() == 0
          && references.remove(payload.getId(), reference)) {
        Files.deleteIfExists(getPath(payload));
      }
    }
  }

  /**
   * Treats {@code payloads} as newly stored, because an entry whose index is unknown may refer to
   * them. The index of an earlier, rejected entry would have them deleted too soon.
   */
  public void resetReferences(List<Payload> payloads) {
    for (Payload payload : payloads) {
      references.computeIfPresent(
          payload.getId(),
          (id, reference) -> {
            referencesByIndex.remove(reference);
            return new Reference(id, 0, reference.sizeBytes(), ticker.read());
          });
    }
  }

  /** Stores a payload that another member sends. */
  void receivePayload(Payload payload, InputStream content, SpaceCheck spaceCheck)
      throws IOException {
    Path temporaryFile = allocateTemporaryPath();
    try {
      // Linux forgets a failed writeback when it evicts the inode, which an open file prevents.
      try (FileChannel channel = FileChannel.open(temporaryFile, CREATE_NEW, WRITE)) {
        try (OutputStream output = BulkPayloads.openOutput(temporaryFile, payload)) {
          if (!copyContent(payload.getId(), content, output, spaceCheck).equals(payload)) {
            throw new IOException(
                "payload " + payload.getId() + " does not match its size or checksum");
          }
        }
        DurableFiles.syncFile(channel, temporaryFile);
      }
      publishFile(temporaryFile, payload);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  /** Runs within an update of {@link #references}, which stores the result. */
  private Reference raiseIndex(Reference reference, long index) {
    if (index <= reference.index()) {
      return reference;
    }
    Reference raised =
        new Reference(reference.id(), index, reference.sizeBytes(), reference.createdNanos());
    referencesByIndex.remove(reference);
    referencesByIndex.add(raised);
    return raised;
  }

  /** Returns a key that sorts after every reference up to {@code maxIndex}. */
  private static Reference createUpperBound(long maxIndex) {
    return new Reference(String.valueOf(Character.MAX_VALUE), maxIndex, 0, 0);
  }

  private void publishFile(Path temporaryFile, Payload payload) throws IOException {
    DurableFiles.rename(temporaryFile, getPath(payload));
    references.putIfAbsent(
        payload.getId(), new Reference(payload.getId(), 0, payload.getSizeBytes(), ticker.read()));
  }

  private static Payload copyContent(
      String id, InputStream input, OutputStream output, SpaceCheck spaceCheck) throws IOException {
    CRC32C checksum = new CRC32C();
    byte[] buffer = new byte[BUFFER_BYTES];
    long sizeBytes = 0;
    for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
      checksum.update(buffer, 0, count);
      spaceCheck.checkSpace(count);
      output.write(buffer, 0, count);
      sizeBytes += count;
    }
    return Payload.newBuilder()
        .setId(id)
        .setSizeBytes(sizeBytes)
        .setCrc32C((int) checksum.getValue())
        .build();
  }
}
