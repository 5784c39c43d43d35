package dev.mover.volume.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.mover.runtime.BulkIo;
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

  /** A short transfer does not occupy the device, so it need not wait for long ones. */
  private static <T> T runTransfer(ChunkRange range, Caching caching, BulkIo.Operation<T> operation)
      throws IOException {
    return caching == Caching.BULK && Caching.forBulkTransfer(range) == Caching.BULK
        ? BulkIo.runExclusively(operation)
        : operation.runOperation();
  }
}
