package dev.mover.volume.store;

import static dev.mover.volume.VolumeGeometry.CHUNK_BYTES;

import com.google.protobuf.ByteString;
import dev.mover.protocol.ImportCondition;
import dev.mover.protocol.Payload;
import dev.mover.storage.spi.PreparedWrite;
import dev.mover.volume.BlockWrite;
import dev.mover.volume.BulkTasks;
import dev.mover.volume.VolumeGeometry;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;

/** A batch of block writes whose whole chunks are hashed, so that little remains to be decided. */
record PreparedBatch(List<PreparedBatch.Step> steps, int maxBodyBytes, boolean needsSpace)
    implements PreparedWrite {
  private static final int HASHED_PART_BYTES = 256 << 10;

  sealed interface Step {}

  record WholeChunks(ChunkRun run) implements Step {}

  /** A write within one chunk, to be merged with the chunk's current data. */
  record PartialChunk(BlockWrite write) implements Step {}

  static PreparedBatch readFrom(InputStream body, VolumeGeometry geometry, ChunkHasher hasher)
      throws IOException {
    BlockWrite.BatchSize size = new BlockWrite.BatchSize();
    List<Step> steps = new ArrayList<>();
    boolean needsSpace = false;
    for (BlockWrite write : BlockWrite.readBatch(body, geometry, size)) {
      needsSpace |= write.needsSpace();
      addSteps(write, hasher, steps);
    }
    return new PreparedBatch(steps, size.getMaxChangeBytes(), needsSpace);
  }

  @Override
  public int getMaxBodyBytes() {
    return maxBodyBytes;
  }

  @Override
  public List<Payload> getPayloads() {
    return List.of();
  }

  @Override
  public boolean supportsPipelining() {
    return true;
  }

  @Override
  public void close() {}

  private static void addSteps(BlockWrite write, ChunkHasher hasher, List<Step> steps)
      throws IOException {
    long end = write.getEndOffset();
    long alignedStart = Math.min(end, Math.ceilDiv(write.offset(), CHUNK_BYTES) * CHUNK_BYTES);
    long alignedEnd = Math.max(alignedStart, end - end % CHUNK_BYTES);
    if (write.offset() < alignedStart) {
      steps.add(new PartialChunk(write.getSlice(write.offset(), alignedStart)));
    }
    if (alignedStart < alignedEnd) {
      ChunkRange range = new ChunkRange(alignedStart / CHUNK_BYTES, alignedEnd / CHUNK_BYTES);
      List<ChunkRun> runs =
          write.isZeroing()
              ? List.of(range.toZeroRun())
              : hashChunks(hasher, range, write.getSlice(alignedStart, alignedEnd).data()).toRuns();
      runs.forEach(run -> steps.add(new WholeChunks(run)));
    }
    if (alignedEnd < end) {
      steps.add(new PartialChunk(write.getSlice(alignedEnd, end)));
    }
  }

  private static ChunkContent hashChunks(ChunkHasher hasher, ChunkRange range, ByteString data)
      throws IOException {
    byte[] hashes = new byte[(int) range.getCount() * ChunkHashes.HASH_BYTES];
    BulkTasks.runForRequest(
        Math.ceilDiv(data.size(), HASHED_PART_BYTES),
        index -> {
          int offset = index * HASHED_PART_BYTES;
          ByteString part =
              data.substring(offset, Math.min(data.size(), offset + HASHED_PART_BYTES));
          byte[] partHashes = hasher.computeHashes(range.start() + offset / CHUNK_BYTES, part);
          System.arraycopy(
              partHashes,
              0,
              hashes,
              offset / CHUNK_BYTES * ChunkHashes.HASH_BYTES,
              partHashes.length);
        });
    return new ChunkContent(range, hashes, data);
  }

  @Override
  public void setContext(int groupFeatureLevel, ImportCondition importCondition) {}
}
