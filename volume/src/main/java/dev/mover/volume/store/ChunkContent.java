package dev.mover.volume.store;

import static dev.mover.volume.VolumeGeometry.CHUNK_BYTES;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.volume.ByteStrings;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;

/** The data of a range of chunks, and the hashes that the data is expected to have. */
final class ChunkContent {
  private static final ByteString ZERO_GROUP = UnsafeByteOperations.unsafeWrap(ChunkHasher.ZEROS);

  @FunctionalInterface
  interface RunReader {
    ByteString readRun(ChunkRange run) throws IOException;
  }

  private final ChunkRange range;
  private final byte[] hashes;
  private final ByteString data;

  ChunkContent(ChunkRange range, byte[] hashes, ByteString data) {
    this.range = range;
    this.hashes = hashes;
    this.data = data;
  }

  /** Hashes {@code data}, whose length is a multiple of the chunk size. */
  static ChunkContent ofData(ChunkHasher hasher, long startChunk, ByteString data) {
    ChunkRange range = new ChunkRange(startChunk, startChunk + data.size() / CHUNK_BYTES);
    return new ChunkContent(range, hasher.computeHashes(startChunk, data), data);
  }

  /** Parses the output of {@link #writeTo}. */
  static ChunkContent readFrom(DataInputStream input, ChunkRange range) throws IOException {
    byte[] hashes = new byte[(int) range.getCount() * ChunkHashes.HASH_BYTES];
    input.readFully(hashes);
    return new ChunkContent(
        range,
        hashes,
        readSparseData(
            range,
            findAllocated(range, hashes),
            run -> ByteStrings.readExactly(input, (int) run.getLengthBytes())));
  }

  /**
   * Reads the ascending {@code runs} of a range within one group. The rest is zeros, which take no
   * memory.
   */
  static ByteString readSparseData(ChunkRange range, List<ChunkRange> runs, RunReader reader)
      throws IOException {
    ByteString data = ByteString.EMPTY;
    for (ChunkRange run : runs) {
      data =
          padWithZeros(data, run.getOffsetBytes() - range.getOffsetBytes())
              .concat(reader.readRun(run));
    }
    return padWithZeros(data, range.getLengthBytes());
  }

  /** Returns zeros that take no memory, up to the size of a group. */
  static ByteString getZeros(int lengthBytes) {
    return ZERO_GROUP.substring(0, lengthBytes);
  }

  /** Returns the data that {@code run} writes to {@code chunk}, which it covers. */
  static ByteString getChunkData(ChunkRun run, long chunk) {
    if (run.getData().isEmpty()) {
      return getZeros(CHUNK_BYTES);
    }
    int offset = (int) (chunk - run.getStartChunk()) * CHUNK_BYTES;
    return run.getData().substring(offset, offset + CHUNK_BYTES);
  }

  /** Writes every hash, then the data of the non-zero chunks. */
  void writeTo(OutputStream output) throws IOException {
    output.write(hashes);
    for (ChunkRange run : findAllocated(range, hashes)) {
      ByteStrings.writeWithoutCopy(getSlice(data, run, CHUNK_BYTES), output);
    }
  }

  byte[] getHashes() {
    return hashes;
  }

  ByteString getData() {
    return data;
  }

  /** Returns the content of {@code part}, which lies within this range. */
  ChunkContent getSlice(ChunkRange part) {
    return new ChunkContent(
        part,
        getSlice(UnsafeByteOperations.unsafeWrap(hashes), part, ChunkHashes.HASH_BYTES)
            .toByteArray(),
        getSlice(data, part, CHUNK_BYTES));
  }

  /** Returns the chunks whose data has the expected hash. */
  List<ChunkRange> findMatches(ChunkHasher hasher) {
    byte[] actualHashes = hasher.computeHashes(range.start(), data);
    return range.selectChunks(index -> !ChunkHashes.differsAt(hashes, actualHashes, index));
  }

  /** Returns content that expects the same hashes of {@code otherData}. */
  ChunkContent withData(ByteString otherData) {
    return new ChunkContent(range, hashes, otherData);
  }

  /** Returns the chunks whose data does not have the expected hash. */
  List<ChunkRange> findMismatches(ChunkHasher hasher) {
    byte[] actualHashes = hasher.computeHashes(range.start(), data);
    return range.selectChunks(index -> ChunkHashes.differsAt(hashes, actualHashes, index));
  }

  /** Returns the data if it has the expected hashes; {@code origin} is for the error message. */
  ByteString getVerifiedData(ChunkHasher hasher, Object origin) throws CorruptCopyException {
    List<ChunkRange> mismatches = findMismatches(hasher);
    if (!mismatches.isEmpty()) {
      throw new CorruptCopyException(
          "%s: data does not match its hash at %s".formatted(origin, mismatches.getFirst()));
    }
    return data;
  }

  /** Returns disjoint runs that cover the range. */
  List<ChunkRun> toRuns() {
    List<ChunkRun> runs = new ArrayList<>();
    for (ChunkRange hole : range.selectChunks(index -> !ChunkHashes.isAllocated(hashes, index))) {
      runs.add(hole.toZeroRun());
    }
    for (ChunkRange run : findAllocated(range, hashes)) {
      runs.add(
          ChunkRun.newBuilder()
              .setStartChunk(run.start())
              .setChunkCount(run.getCount())
              .setHashes(
                  getSlice(UnsafeByteOperations.unsafeWrap(hashes), run, ChunkHashes.HASH_BYTES))
              .setData(getSlice(data, run, CHUNK_BYTES))
              .build());
    }
    return runs;
  }

  private ByteString getSlice(ByteString bytes, ChunkRange run, int bytesPerChunk) {
    return bytes.substring(
        (int) (run.start() - range.start()) * bytesPerChunk,
        (int) (run.end() - range.start()) * bytesPerChunk);
  }

  private static List<ChunkRange> findAllocated(ChunkRange range, byte[] hashes) {
    return range.selectChunks(index -> ChunkHashes.isAllocated(hashes, index));
  }

  private static ByteString padWithZeros(ByteString data, long lengthBytes) {
    return data.concat(ZERO_GROUP.substring(data.size(), (int) lengthBytes));
  }
}
