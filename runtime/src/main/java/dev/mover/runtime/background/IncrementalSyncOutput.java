package dev.mover.runtime.background;

import dev.mover.runtime.BulkOutputStream;
import dev.mover.runtime.file.DurableFiles;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Writes a file that may be large, and syncs it in metered steps. The log's syncs would otherwise
 * wait behind the writeback of the whole file. The caller syncs the remainder.
 */
public final class IncrementalSyncOutput extends BulkOutputStream {
  /** Runs the sync of one step when the {@link BackgroundScheduler} admits its bytes. */
  @FunctionalInterface
  public interface SyncRunner {
    void runSync(long byteCount, BackgroundScheduler.DiskOperation<?> sync) throws IOException;
  }

  private final Path path;
  private final FileOutputStream file;
  private final int stepBytes;
  private final SyncRunner syncRunner;
  private long unsyncedBytes;

  public IncrementalSyncOutput(Path path, int stepBytes, SyncRunner syncRunner) throws IOException {
    this.path = path;
    this.file = new FileOutputStream(path.toFile());
    this.stepBytes = stepBytes;
    this.syncRunner = syncRunner;
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    file.write(bytes, offset, length);
    unsyncedBytes += length;
    if (unsyncedBytes >= stepBytes) {
      syncRunner.runSync(
          unsyncedBytes,
          () -> {
            DurableFiles.syncFile(file.getChannel(), path);
            return file;
          });
      unsyncedBytes = 0;
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
