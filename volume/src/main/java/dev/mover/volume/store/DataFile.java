package dev.mover.volume.store;

import static dev.mover.volume.VolumeGeometry.CHUNK_BYTES;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.volume.file.SparseFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The raw image of a replica, opened with and without the page cache. */
record DataFile(SparseFile buffered, SparseFile direct) {
  /** Short runs have less than 128 KiB, so a batch is within the scheduler's largest operation. */
  private static final int MAX_BATCH_RUN_COUNT = 8;

  @FunctionalInterface
  private interface FileWrite {
    void writeTo(SparseFile file) throws IOException;
  }

  @FunctionalInterface
  private interface FileRead {
    byte[] readFrom(SparseFile file) throws IOException;
  }

  ByteString readRange(ChunkRange range, Caching caching) throws IOException {
    return UnsafeByteOperations.unsafeWrap(
        runRead(
            range,
            caching,
            file ->
                VolumeFiles.readBytes(file, range.getOffsetBytes(), (int) range.getLengthBytes())));
  }

  /** Hashes a range without a copy on the heap. */
  byte[] computeHashes(ChunkRange range, Caching caching, ChunkHasher hasher) throws IOException {
    ByteBuffer hashes = ByteBuffer.allocate((int) range.getCount() * ChunkHashes.HASH_BYTES);
    return runRead(
        range,
        caching,
        file -> {
          file.readParts(
              range.getOffsetBytes(),
              (int) range.getLengthBytes(),
              (index, part) ->
                  hashes.put(hasher.computeHashes(range.start() + index / CHUNK_BYTES, part)));
          return hashes.array();
        });
  }

  void writeRun(ChunkRun run, Caching caching) throws IOException {
    ChunkRange range = ChunkRange.ofRun(run);
    if (run.getData().isEmpty()) {
      buffered.clearRange(range.getOffsetBytes(), range.getLengthBytes());
      return;
    }
    runWrite(range, caching, file -> file.write(range.getOffsetBytes(), run.getData()));
  }

  /** The scheduler costs more than a short buffered write, so those pass it in batches. */
  void writeReceivedRuns(List<ReceivedRun> runs) throws IOException {
    List<ReceivedRun> shortRuns = new ArrayList<>();
    for (List<ReceivedRun> adjacent : groupAdjacentRuns(runs)) {
      ChunkRange range =
          new ChunkRange(adjacent.getFirst().range().start(), adjacent.getLast().range().end());
      if (Caching.forBulkTransfer(range).isDirect()) {
        List<ByteBuffer> parts = Lists.transform(adjacent, ReceivedRun::data);
        runWrite(range, Caching.BULK, file -> file.write(range.getOffsetBytes(), parts));
      } else {
        shortRuns.addAll(adjacent);
      }
    }
    for (List<ReceivedRun> batch : Lists.partition(shortRuns, MAX_BATCH_RUN_COUNT)) {
      writeBatch(batch);
    }
  }

  /** A run ends with its group, which is half of the scheduler's largest operation. */
  private static List<List<ReceivedRun>> groupAdjacentRuns(List<ReceivedRun> runs) {
    List<List<ReceivedRun>> lists = new ArrayList<>();
    for (ReceivedRun run : runs) {
      if (lists.isEmpty()
          || lists.getLast().getLast().range().end() != run.range().start()
          || (run.range().end() - lists.getLast().getFirst().range().start()) * CHUNK_BYTES
              > BackgroundScheduler.MAX_OPERATION_BYTES) {
        lists.add(new ArrayList<>());
      }
      lists.getLast().add(run);
    }
    return lists;
  }

  private void writeBatch(List<ReceivedRun> batch) throws IOException {
    var _ =
        BackgroundScheduler.PROCESS.runDiskWrite(
            batch.stream().mapToLong(run -> run.range().getLengthBytes()).sum(),
            () -> {
              for (ReceivedRun run : batch) {
                buffered.write(run.range().getOffsetBytes(), run.data());
              }
              return batch;
            });
  }

  private byte[] runRead(ChunkRange range, Caching caching, FileRead action) throws IOException {
    if (caching == Caching.CACHED_OR_BULK
        && buffered.isRangeCached(range.getOffsetBytes(), range.getLengthBytes())) {
      BackgroundScheduler.PROCESS.awaitCachedRead(range.getLengthBytes());
      return action.readFrom(buffered);
    }
    SparseFile file = getFile(caching);
    return caching.isBackground()
        ? BackgroundScheduler.PROCESS.runDiskRead(
            range.getLengthBytes(), () -> action.readFrom(file))
        : action.readFrom(file);
  }

  private void runWrite(ChunkRange range, Caching caching, FileWrite action) throws IOException {
    BackgroundScheduler.DiskOperation<ChunkRange> write =
        () -> {
          action.writeTo(getFile(caching));
          return range;
        };
    var _ =
        caching.isBackground()
            ? BackgroundScheduler.PROCESS.runDiskWrite(range.getLengthBytes(), write)
            : write.runOperation();
  }

  private SparseFile getFile(Caching caching) {
    return caching.isDirect() ? direct : buffered;
  }
}
