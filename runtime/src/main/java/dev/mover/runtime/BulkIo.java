package dev.mover.runtime;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The direct reads and writes of copies and verification. A process has one in flight, of at most
 * {@link #MAX_TRANSFER_BYTES}, because the log's writes wait behind whatever the device has queued.
 */
public final class BulkIo {
  public static final int MAX_TRANSFER_BYTES = 1 << 20;

  /** The priority of this process's log over transfers and unlinks. */
  public static final SyncPriority LOG_PRIORITY = new SyncPriority();

  static final int TRUNCATION_STEP_BYTES = 16 << 20;
  private static final int MAX_TRUNCATION_STEP_COUNT = 32;

  private static final ReentrantLock DEVICE_LOCK = new ReentrantLock(/* fair= */ true);

  @FunctionalInterface
  private interface Transfer {
    int transferBytes(ByteBuffer buffer, long position) throws IOException;
  }

  /** One direct read or write of at most {@link #MAX_TRANSFER_BYTES}. */
  @FunctionalInterface
  public interface Operation<T> {
    T runOperation() throws IOException;
  }

  private BulkIo() {}

  /** Runs {@code operation} as the transfer that this process has in flight. */
  public static <T> T runExclusively(Operation<T> operation) throws IOException {
    DEVICE_LOCK.lock();
    try {
      LOG_PRIORITY.yieldToSync();
      return operation.runOperation();
    } finally {
      DEVICE_LOCK.unlock();
    }
  }

  /** Has the contract of {@link FileChannel#read(ByteBuffer, long)}. */
  public static int read(FileChannel channel, ByteBuffer target, long position) throws IOException {
    return runTransfer(channel::read, target, position);
  }

  /** Has the contract of {@link FileChannel#write(ByteBuffer, long)}. */
  public static int write(FileChannel channel, ByteBuffer source, long position)
      throws IOException {
    return runTransfer(channel::write, source, position);
  }

  /**
   * Empties a file that is about to be unlinked, in steps. Where the file system discards freed
   * blocks, freeing a gigabyte at once stalls the device for hundreds of milliseconds.
   */
  static void truncateGradually(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      // A sparse file's size says nothing about its blocks, so the number of steps is bounded.
      long stepBytes = Math.max(TRUNCATION_STEP_BYTES, channel.size() / MAX_TRUNCATION_STEP_COUNT);
      while (channel.size() > stepBytes) {
        var _ = runExclusively(() -> channel.truncate(channel.size() - stepBytes));
      }
    }
  }

  private static int runTransfer(Transfer transfer, ByteBuffer buffer, long position)
      throws IOException {
    int limit = buffer.limit();
    buffer.limit(buffer.position() + Math.min(buffer.remaining(), MAX_TRANSFER_BYTES));
    try {
      return runExclusively(() -> transfer.transferBytes(buffer, position));
    } finally {
      buffer.limit(limit);
    }
  }
}
