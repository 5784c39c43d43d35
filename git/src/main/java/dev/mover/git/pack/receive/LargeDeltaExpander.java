package dev.mover.git.pack.receive;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_OFS_DELTA;

import dev.mover.git.pack.Delta;
import dev.mover.git.pack.EntryHeader;
import dev.mover.git.pack.ObjectLocation;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.PackData;
import dev.mover.git.pack.io.ByteCursor;
import dev.mover.git.pack.io.ByteSource;
import dev.mover.git.pack.write.PackEncoder;
import dev.mover.storage.spi.TemporaryStorage;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the deltas of a pushed pack whose blobs are too large for memory with whole objects, so
 * that no reader of a stored pack has to decode one. Deltas that are based on them are replaced
 * too.
 *
 * <p>The output is a second pack that starts with the expanded blobs. Each base is inflated into a
 * temporary file, and the delta and its result are streamed.
 */
final class LargeDeltaExpander implements Closeable {
  private static final int BUFFER_BYTES = 64 << 10;

  /** Where an entry is in the output. */
  private record OutputEntry(long offset, int checksum) {}

  private final ByteSource data;
  private final ObjectReader repository;
  private final TemporaryStorage temporaryStorage;
  private final ByteCursor cursor;
  private final ByteCursor baseCursor = new ByteCursor();
  private final Set<Long> largeOffsets = new HashSet<>();
  private final Map<Long, OutputEntry> expandedByOffset = new HashMap<>();
  private @Nullable PackSpool output;
  private long inflatedBaseBytes;

  /** {@code data} is the pushed pack without its trailer. */
  LargeDeltaExpander(ByteSource data, ObjectReader repository, TemporaryStorage temporaryStorage) {
    this.data = data;
    this.repository = repository;
    this.cursor = repository.createCursor();
    this.temporaryStorage = temporaryStorage;
  }

  /** Discards the results of an earlier attempt to index the pack. */
  void reset() throws IOException {
    close();
    output = null;
    largeOffsets.clear();
    expandedByOffset.clear();
    inflatedBaseBytes = 0;
  }

  /** Records that the delta at {@code offset}, its base or its result is too large. */
  void markLarge(long offset) {
    largeOffsets.add(offset);
  }

  boolean hasLargeDeltas() {
    return !largeOffsets.isEmpty();
  }

  boolean requiresExpansion(long offset, long baseOffset) {
    return largeOffsets.contains(offset) || isExpanded(baseOffset);
  }

  boolean isExpanded(long offset) {
    return expandedByOffset.containsKey(offset);
  }

  /** Returns the total size of the bases that were inflated, a measure of CPU time. */
  long getInflatedBaseBytes() {
    return inflatedBaseBytes;
  }

  /**
   * Appends the result of a blob's delta to the output, and returns its id.
   *
   * @param baseOffset the offset of the base in {@code pack}, or -1 if the repository has it
   */
  ObjectId expandDelta(PackData pack, EntryHeader header, long baseOffset) throws IOException {
    Path baseFile = temporaryStorage.allocateTemporaryPath();
    try (OutputStream content = temporaryStorage.openChargedOutput(baseFile)) {
      copyBase(pack, header, baseOffset, content);
    }
    ByteSource base = ByteSource.openFile(baseFile);
    inflatedBaseBytes += base.getSizeBytes();
    PackSpool spool = openOutput();
    long offset = spool.getSizeBytes();
    try (PackEncoder encoder = new PackEncoder(spool, offset)) {
      Delta delta = new Delta(new EntryStream(repository, data, header, cursor), data);
      var compressed = encoder.beginWholeObject(OBJ_BLOB, delta.getResultBytes(), BUFFER_BYTES);
      BlobHasher hasher = new BlobHasher(delta.getResultBytes(), compressed, cursor);
      OutputStream result = new BufferedOutputStream(hasher, BUFFER_BYTES);
      delta.applyTo(base, baseCursor, result);
      result.flush();
      compressed.finish();
      expandedByOffset.put(header.offset(), new OutputEntry(offset, encoder.getEntryChecksum()));
      return hasher.computeId();
    } finally {
      base.release();
      Files.delete(baseFile);
    }
  }

  /**
   * Copies the entries that were not expanded, and returns the output, which has no trailer and a
   * header that the caller replaces. {@code entries} get their offsets and checksums in it.
   */
  PackSpool finishOutput(List<ReceivedObjects.Entry> entries) throws IOException {
    List<ReceivedObjects.Entry> ordered = new ArrayList<>(entries);
    ordered.sort(Comparator.comparingLong(ReceivedObjects.Entry::getOffset));
    long[] offsets = ordered.stream().mapToLong(ReceivedObjects.Entry::getOffset).toArray();
    PackSpool spool = openOutput();
    OutputStream buffered = new BufferedOutputStream(spool, BUFFER_BYTES);
    data.retain();
    try (PackEncoder encoder = new PackEncoder(buffered, spool.getSizeBytes())) {
      for (int rank = 0; rank < offsets.length; rank++) {
        OutputEntry written = expandedByOffset.get(offsets[rank]);
        if (written == null) {
          long offset = encoder.getPosition();
          EntryHeader header = EntryHeader.read(cursor, data, offsets[rank]);
          encoder.beginEntry(header.type(), header.sizeBytes());
          if (header.type() == OBJ_OFS_DELTA) {
            // The base precedes the delta, so it already has its new offset.
            int baseRank = Arrays.binarySearch(offsets, header.baseOffset());
            encoder.writeBaseDistance(offset - ordered.get(baseRank).getOffset());
          } else if (header.baseId() != null) {
            header.baseId().copyRawTo(encoder);
          }
          cursor.copyTo(
              encoder, rank + 1 < offsets.length ? offsets[rank + 1] : data.getSizeBytes());
          written = new OutputEntry(offset, encoder.getEntryChecksum());
        }
        ordered.get(rank).setOffset(written.offset());
        ordered.get(rank).setCRC(written.checksum());
      }
    } finally {
      data.release();
    }
    buffered.flush();
    return spool;
  }

  @Override
  public void close() throws IOException {
    if (output != null) {
      output.close();
    }
  }

  private PackSpool openOutput() throws IOException {
    if (output == null) {
      output = new PackSpool(temporaryStorage, 0);
      output.write(PackEncoder.encodePackHeader(0));
    }
    return output;
  }

  private void copyBase(PackData pack, EntryHeader header, long baseOffset, OutputStream target)
      throws IOException {
    OutputEntry expanded = expandedByOffset.get(baseOffset);
    if (expanded != null) {
      ByteSource content = openOutput().getContent();
      content.retain();
      try {
        EntryHeader baseHeader = EntryHeader.read(cursor, content, expanded.offset());
        new EntryStream(repository, content, baseHeader, cursor).transferTo(target);
      } finally {
        content.release();
      }
    } else if (baseOffset >= 0) {
      copyObject(pack, baseOffset, target);
    } else {
      ObjectLocation location = repository.locateObject(Objects.requireNonNull(header.baseId()));
      copyObject(location.pack(), repository.getOffset(location), target);
    }
  }

  /** An entry that remains a delta is small enough to be decoded in memory. */
  private void copyObject(PackData pack, long offset, OutputStream target) throws IOException {
    EntryHeader header = EntryHeader.read(cursor, pack.getData(), offset);
    if (header.isDelta()) {
      target.write(repository.readEntry(pack, offset).content());
    } else {
      new EntryStream(repository, pack.getData(), header, cursor).transferTo(target);
    }
  }
}
