package dev.mover.volume.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.volume.file.SparseFile;
import java.io.IOException;

/** The raw image of a replica, opened with and without the page cache. */
record DataFile(SparseFile buffered, SparseFile direct) {
  ByteString readRange(ChunkRange range, Caching caching) throws IOException {
    return UnsafeByteOperations.unsafeWrap(
        runTransfer(
            range,
            caching,
            () ->
                VolumeFiles.readBytes(
                    getFile(caching), range.getOffsetBytes(), (int) range.getLengthBytes())));
  }

  void writeRun(ChunkRun run, Caching caching) throws IOException {
    ChunkRange range = ChunkRange.ofRun(run);
    if (run.getData().isEmpty()) {
      buffered.clearRange(range.getOffsetBytes(), range.getLengthBytes());
      return;
    }
    var _ =
        runTransfer(
            range,
            caching,
            () -> {
              getFile(caching).write(range.getOffsetBytes(), run.getData());
              return range;
            });
  }

  private SparseFile getFile(Caching caching) {
    return caching == Caching.BUFFERED ? buffered : direct;
  }

  private static <T> T runTransfer(
      ChunkRange range, Caching caching, BackgroundScheduler.DiskOperation<T> operation)
      throws IOException {
    return caching == Caching.BULK
        ? BackgroundScheduler.PROCESS.runDiskOperation(range.getLengthBytes(), operation)
        : operation.runOperation();
  }
}
