package dev.mover.volume.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.volume.file.SparseFile;
import java.io.IOException;

/** The raw image of a replica, opened with and without the page cache. */
record DataFile(SparseFile buffered, SparseFile direct) {
  ByteString readRange(ChunkRange range, Caching caching) throws IOException {
    BackgroundScheduler.DiskOperation<byte[]> read =
        () ->
            VolumeFiles.readBytes(
                getFile(caching), range.getOffsetBytes(), (int) range.getLengthBytes());
    return UnsafeByteOperations.unsafeWrap(
        caching == Caching.BULK
            ? BackgroundScheduler.PROCESS.runDiskRead(range.getLengthBytes(), read)
            : read.runOperation());
  }

  void writeRun(ChunkRun run, Caching caching) throws IOException {
    ChunkRange range = ChunkRange.ofRun(run);
    if (run.getData().isEmpty()) {
      buffered.clearRange(range.getOffsetBytes(), range.getLengthBytes());
      return;
    }
    BackgroundScheduler.DiskOperation<ChunkRange> write =
        () -> {
          getFile(caching).write(range.getOffsetBytes(), run.getData());
          return range;
        };
    var _ =
        caching == Caching.BULK
            ? BackgroundScheduler.PROCESS.runDiskWrite(range.getLengthBytes(), write)
            : write.runOperation();
  }

  private SparseFile getFile(Caching caching) {
    return caching == Caching.BUFFERED ? buffered : direct;
  }
}
