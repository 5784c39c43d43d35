package dev.mover.volume.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.volume.file.SparseFile;
import java.io.IOException;
import java.nio.ByteBuffer;

/** The raw image of a replica, opened with and without the page cache. */
record DataFile(SparseFile buffered, SparseFile direct) {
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

  void writeRange(ChunkRange range, ByteBuffer data, Caching caching) throws IOException {
    runWrite(range, caching, file -> file.write(range.getOffsetBytes(), data));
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
