package dev.mover.git.pack.receive;

import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import com.google.protobuf.UnsafeByteOperations;
import dev.mover.git.pack.ObjectLocation;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.PackData;
import dev.mover.git.pack.PackLimits;
import dev.mover.git.pack.io.ByteCursor;
import dev.mover.git.pack.io.ByteSource;
import dev.mover.git.pack.object.GitObject;
import dev.mover.git.pack.object.TreeDifference;
import dev.mover.git.pack.write.PackEncoder;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.InvalidRequestException;
import dev.mover.storage.spi.TemporaryStorage;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.util.NB;

/** Validates the pack of one push against a repository, and completes it if it is thin. */
public final class PackReceiver implements TemporaryStorage, Closeable {
  private static final int MAX_INLINE_OBJECT_COUNT = 20_000;

  /** A header and an empty zlib stream. */
  private static final int MIN_ENTRY_BYTES = 9;

  /** Git treats the empty tree as present in every repository, so a client may omit it. */
  private static final ObjectId EMPTY_TREE_ID =
      ObjectId.fromString("4b825dc642cb6eb9a060e54bf8d69288fbee4904");

  private static final long MIN_PARALLEL_BYTES = 16 << 20;
  private static final String CHECKSUM_PROBLEM =
      "malformed pack: truncated, or its checksum does not match";

  /** Reads or writes a whole pack. */
  private interface Pass {
    void runPass() throws IOException;
  }

  private final ObjectReader repository;
  private final TemporaryStorage temporaryStorage;
  private final List<Path> temporaryFiles = new ArrayList<>();

  private ReceivedObjects objects;

  public PackReceiver(ObjectReader repository, TemporaryStorage temporaryStorage) {
    this.repository = repository;
    this.temporaryStorage = temporaryStorage;
    this.objects = new ReceivedObjects(repository);
  }

  /**
   * Reads {@code input}, which is empty or one pack, to its end.
   *
   * @param callerBytes the working memory to reserve for the caller, together with the pack's
   * @throws InvalidRequestException if the pack is malformed, incomplete or past a limit
   * @throws ObjectRules.ViolationException if an object breaks a rule
   */
  public ReceivedPack receivePack(InputStream input, ObjectRules rules, long callerBytes)
      throws IOException {
    byte[] header = input.readNBytes(PackData.HEADER_BYTES);
    if (header.length == 0) {
      return acceptNoObjects(callerBytes);
    }
    int objectCount = parseObjectCount(header);
    try (PackSpool spool = new PackSpool(this, (long) header.length + input.available())) {
      spool.write(header);
      spool.appendStream(input);
      byte[] checksum = removeTrailer(spool);
      if (objectCount == 0 && spool.getSizeBytes() == header.length) {
        verifyChecksum(spool.getContent(), checksum);
        return acceptNoObjects(callerBytes);
      }
      return completePack(spool, objectCount, checksum, rules, callerBytes);
    }
  }

  /** Returns the type of an object in the pack or the repository, or empty if it is missing. */
  public OptionalInt findType(ObjectId id) throws IOException {
    ReceivedObjects.Entry entry = objects.findEntry(id);
    if (entry != null) {
      return OptionalInt.of(entry.getType());
    }
    ObjectLocation location = repository.findObject(id);
    if (location == null) {
      repository.verifyIndexes();
    }
    return location == null ? OptionalInt.empty() : OptionalInt.of(repository.readType(location));
  }

  @Override
  public void close() throws IOException {
    for (Path file : temporaryFiles) {
      Files.deleteIfExists(file);
    }
  }

  /** Returns an unused path, at which {@link #close} deletes any file. */
  @Override
  public Path allocateTemporaryPath() {
    Path path = temporaryStorage.allocateTemporaryPath();
    temporaryFiles.add(path);
    return path;
  }

  @Override
  public void chargeSpace(long byteCount) throws IOException {
    temporaryStorage.chargeSpace(byteCount);
  }

  private static int parseObjectCount(byte[] header) throws InvalidRequestException {
    if (header.length < PackData.HEADER_BYTES
        || !Arrays.equals(header, 0, 4, Constants.PACK_SIGNATURE, 0, 4)) {
      throw new InvalidRequestException("malformed pack: invalid signature");
    }
    int version = NB.decodeInt32(header, 4);
    if (version != 2 && version != 3) {
      throw new InvalidRequestException("malformed pack: unsupported version " + version);
    }
    long objectCount = NB.decodeUInt32(header, 8);
    PackLimits.checkLimit("object count", objectCount, PackLimits.MAX_OBJECT_COUNT);
    return (int) objectCount;
  }

  private static byte[] removeTrailer(PackSpool spool) throws IOException {
    if (spool.getSizeBytes() < PackData.HEADER_BYTES + PackData.TRAILER_BYTES) {
      throw new InvalidRequestException(CHECKSUM_PROBLEM);
    }
    return spool.removeSuffix(PackData.TRAILER_BYTES);
  }

  private static void verifyChecksum(ByteSource data, byte[] expected) throws IOException {
    if (!Arrays.equals(expected, computeChecksum(data))) {
      throw new InvalidRequestException(CHECKSUM_PROBLEM);
    }
  }

  /** Runs {@code indexing} on this thread. The other passes over a large pack overlap with it. */
  private static void verifyAndIndex(ByteSource data, byte[] checksum, Pass indexing)
      throws IOException {
    Path file = data.getPath();
    if (file == null || data.getSizeBytes() < MIN_PARALLEL_BYTES) {
      verifyChecksum(data, checksum);
      indexing.runPass();
      return;
    }
    List<Pass> passes =
        List.of(indexing, () -> verifyChecksum(data, checksum), () -> DurableFiles.syncFile(file));
    ParallelTasks.runAll(passes, passes.size(), Pass::runPass);
  }

  /** Indexes the pack, and makes it self-contained and free of large deltas. */
  private ReceivedPack completePack(
      PackSpool received,
      int objectCount,
      byte[] receivedChecksum,
      ObjectRules rules,
      long callerBytes)
      throws IOException {
    ByteSource data = received.getContent();
    try (var _ =
            ValidationQueue.PROCESS.acquirePermit(
                data.getSizeBytes(), repository.getProgressListener());
        LargeDeltaExpander expander = new LargeDeltaExpander(data, repository, this)) {
      verifyAndIndex(
          data,
          receivedChecksum,
          () ->
              objects =
                  repository.runRestartable(
                      () -> indexObjects(data, objectCount, expander, rules, callerBytes)));
      PackSpool spool =
          expander.hasLargeDeltas() ? expander.finishOutput(objects.getPackedObjects()) : received;
      List<ReceivedObjects.Entry> bases = objects.getMissingBases();
      byte[] checksum = receivedChecksum;
      if (expander.hasLargeDeltas() || !bases.isEmpty()) {
        appendBases(bases, spool);
        spool.replacePrefix(PackEncoder.encodePackHeader(objectCount + bases.size()));
        checksum = computeChecksum(spool.getContent());
      }
      spool.write(checksum);
      return writeIndex(spool, checksum);
    }
  }

  private ReceivedPack acceptNoObjects(long callerBytes) throws IOException {
    return repository.runRestartable(
        () -> {
          repository.getMemory().reserveBytes(callerBytes);
          return new ReceivedPack.NoObjects();
        });
  }

  private ReceivedObjects indexObjects(
      ByteSource data,
      int objectCount,
      LargeDeltaExpander expander,
      ObjectRules rules,
      long callerBytes)
      throws IOException {
    long objectBytes =
        Math.min(objectCount, data.getSizeBytes() / MIN_ENTRY_BYTES)
            * ReceivedObjects.BYTES_PER_OBJECT;
    repository.getMemory().checkFits(callerBytes + objectBytes);
    repository.getMemory().expectBytes(callerBytes + objectBytes);
    repository.getMemory().reserveBytes(callerBytes);
    expander.reset();
    ReceivedObjects indexed = new ReceivedObjects(repository);
    data.retain();
    try {
      new PackIndexer(
              data,
              repository,
              indexed,
              expander,
              PackLimits.getMaxExpandedBytes(data.getSizeBytes()),
              rules)
          .indexObjects(objectCount);
    } finally {
      data.release();
    }
    if (indexed.findEntry(EMPTY_TREE_ID) != null && repository.findObject(EMPTY_TREE_ID) == null) {
      indexed.addThinBase(EMPTY_TREE_ID, OBJ_TREE);
    }
    indexed.checkExternalLinks();
    return indexed;
  }

  private void appendBases(List<ReceivedObjects.Entry> bases, PackSpool spool) throws IOException {
    try (PackEncoder encoder = new PackEncoder(spool, spool.getSizeBytes())) {
      for (ReceivedObjects.Entry base : bases) {
        base.setOffset(encoder.getPosition());
        encoder.writeWholeObject(readVerifiedBase(base));
        base.setCRC(encoder.getEntryChecksum());
      }
    }
  }

  /** Hashes the base again, because damage on this replica would otherwise reach all replicas. */
  private GitObject readVerifiedBase(ObjectId id) throws IOException {
    if (EMPTY_TREE_ID.equals(id)) {
      return new GitObject(OBJ_TREE, TreeDifference.EMPTY_TREE);
    }
    GitObject base = repository.readObject(id);
    MessageDigest hasher = Constants.newMessageDigest();
    hasher.update(HashPipeline.encodeHashPrefix(base.type(), base.content().length));
    if (id.compareTo(hasher.digest(base.content()), 0) != 0) {
      throw new CorruptCopyException("content of object " + id.name() + " does not match its id");
    }
    return base;
  }

  private ReceivedPack writeIndex(PackSpool spool, byte[] checksum) throws IOException {
    List<ReceivedObjects.Entry> packed = objects.getPackedObjects();
    if (spool.isInMemory() && packed.size() <= MAX_INLINE_OBJECT_COUNT) {
      return new ReceivedPack.InMemory(
          spool.getMemoryContent(),
          UnsafeByteOperations.unsafeWrap(PackEncoder.encodeCompactIndex(packed)));
    }
    Path indexFile = allocateTemporaryPath();
    try (OutputStream output = openChargedOutput(indexFile)) {
      PackEncoder.writeGitIndex(packed, checksum, output);
    }
    return new ReceivedPack.InFiles(spool.spillToFile(), indexFile, packed.size());
  }

  private static byte[] computeChecksum(ByteSource data) throws IOException {
    MessageDigest checksum = Constants.newMessageDigest();
    ByteCursor cursor = new ByteCursor();
    cursor.seek(data, 0);
    data.retain();
    try {
      cursor.copyTo(
          new DigestOutputStream(OutputStream.nullOutputStream(), checksum), data.getSizeBytes());
    } finally {
      data.release();
    }
    return checksum.digest();
  }
}
