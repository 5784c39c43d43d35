package dev.mover.cli.importer;

import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Mutual exclusion between importers. A killed process releases its locks; a paused one does not.
 */
final class FileLocks {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  /** Closing any descriptor of a file releases the process's POSIX lock, so only one is opened. */
  private static final Set<Path> openFiles = ConcurrentHashMap.newKeySet();

  private FileLocks() {}

  /** Locks the file {@code fileName} in {@code directory}, creating it if it is absent. */
  static Closeable acquireLock(Path directory, String fileName) throws IOException {
    Path file = directory.toRealPath().resolve(fileName);
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (true) {
      Closeable lock = tryLock(file);
      if (lock != null) {
        return lock;
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException(
            "another import has held the lock " + file + " for " + TIMEOUT.toSeconds() + " s");
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  private static @Nullable Closeable tryLock(Path file) throws IOException {
    if (!openFiles.add(file)) {
      return null;
    }
    Closer lock = Closer.create();
    lock.register(() -> openFiles.remove(file));
    boolean isLocked = false;
    try {
      FileChannel channel =
          lock.register(
              FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE));
      isLocked = channel.tryLock() != null;
      return isLocked ? lock : null;
    } finally {
      if (!isLocked) {
        lock.close();
      }
    }
  }
}
