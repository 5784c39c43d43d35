package dev.mover.runtime.background;

import dev.mover.runtime.BulkOutputStream;
import dev.mover.runtime.file.DurableFiles;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.LongConsumer;

/**
 * Writes a file that may be large, and syncs it in metered steps. The log's syncs would otherwise
 * wait behind the writeback of the whole file. The caller syncs the remainder.
 */
public final class IncrementalSyncOutput extends BulkOutputStream {
  private final FileOutputStream file;
  private final int stepBytes;
  private final LongConsumer diskWaiter;
  private long unsyncedBytes;

  /**
   * {@code diskWaiter} takes the size of each step, and waits for the {@link BackgroundScheduler}.
   */
  public IncrementalSyncOutput(Path path, int stepBytes, LongConsumer diskWaiter)
      throws IOException {
    this.file = new FileOutputStream(path.toFile());
    this.stepBytes = stepBytes;
    this.diskWaiter = diskWaiter;
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    file.write(bytes, offset, length);
    unsyncedBytes += length;
    if (unsyncedBytes >= stepBytes) {
      diskWaiter.accept(unsyncedBytes);
      DurableFiles.syncFile(file.getChannel());
      unsyncedBytes = 0;
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
