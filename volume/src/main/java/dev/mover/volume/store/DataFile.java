package dev.mover.volume.store;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.volume.file.SparseFile;
import java.io.IOException;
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

  ByteString readRange(ChunkRange range, Caching caching) throws IOException {
    BackgroundScheduler.DiskOperation<byte[]> read =
        () ->
            VolumeFiles.readBytes(
                getFile(caching), range.getOffsetBytes(), (int) range.getLengthBytes());
    return UnsafeByteOperations.unsafeWrap(
        caching.isBackground()
            ? BackgroundScheduler.PROCESS.runDiskRead(range.getLengthBytes(), read)
            : read.runOperation());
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
    for (ReceivedRun run : runs) {
      ChunkRange range = run.range();
      if (Caching.forBulkTransfer(range).isDirect()) {
        runWrite(range, Caching.BULK, file -> file.write(range.getOffsetBytes(), run.data()));
      } else {
        shortRuns.add(run);
      }
    }
    for (List<ReceivedRun> batch : Lists.partition(shortRuns, MAX_BATCH_RUN_COUNT)) {
      writeBatch(batch);
    }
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
