package dev.mover.git.refs;

import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;

/**
 * Syncs a growing file as background disk operations. The log's syncs would otherwise wait behind
 * the writeback of the whole file.
 */
final class IncrementalSync {
  private long syncedBytes;

  void syncIfDue(FileChannel file, long writtenBytes) throws IOException {
    if (writtenBytes - syncedBytes >= BackgroundScheduler.MAX_OPERATION_BYTES) {
      syncedBytes =
          BackgroundScheduler.PROCESS.runDiskOperation(
              writtenBytes - syncedBytes,
              () -> {
                DurableFiles.syncFile(file);
                return writtenBytes;
              });
    }
  }
}
