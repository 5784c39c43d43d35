package dev.mover.runtime;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The direct reads and writes of copies and verification. A process has one in flight, of at most
 * {@link #MAX_TRANSFER_BYTES}, because the log's writes wait behind whatever the device has queued.
 */
public final class BulkIo {
  public static final int MAX_TRANSFER_BYTES = 1 << 20;

  private static final ReentrantLock DEVICE_LOCK = new ReentrantLock(/* fair= */ true);

  @FunctionalInterface
  private interface Transfer {
    int transferBytes(ByteBuffer buffer, long position) throws IOException;
  }

  private BulkIo() {}

  /** Has the contract of {@link FileChannel#read(ByteBuffer, long)}. */
  public static int read(FileChannel channel, ByteBuffer target, long position) throws IOException {
    return runTransfer(channel::read, target, position);
  }

  /** Has the contract of {@link FileChannel#write(ByteBuffer, long)}. */
  public static int write(FileChannel channel, ByteBuffer source, long position)
      throws IOException {
    return runTransfer(channel::write, source, position);
  }

  private static int runTransfer(Transfer transfer, ByteBuffer buffer, long position)
      throws IOException {
    int limit = buffer.limit();
    buffer.limit(buffer.position() + Math.min(buffer.remaining(), MAX_TRANSFER_BYTES));
    DEVICE_LOCK.lock();
    try {
      return transfer.transferBytes(buffer, position);
    } finally {
      DEVICE_LOCK.unlock();
      buffer.limit(limit);
    }
  }
}
