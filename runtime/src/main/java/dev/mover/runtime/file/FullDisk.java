package dev.mover.runtime.file;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Recognizes ENOSPC and EDQUOT, and waits until a write that failed with either succeeds. */
public final class FullDisk {
  private static final Logger LOG = LoggerFactory.getLogger(FullDisk.class);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

  /** An idempotent write. */
  @FunctionalInterface
  public interface Write {
    void run() throws IOException;
  }

  private FullDisk() {}

  public static boolean isNoSpaceError(Throwable failure) {
    return SystemError.ENOSPC.isReportedBy(failure) || SystemError.EDQUOT.isReportedBy(failure);
  }

  /**
   * Repeats {@code write} while it fails for lack of space or {@linkplain FileDescriptors
   * descriptors}. It must not throw the failure of an fsync, after which a second fsync of the same
   * file would prove nothing.
   */
  public static void retryWrite(Path path, Write write) throws IOException {
    retryWrite(path, write, new AtomicInteger());
  }

  /** Like {@link #retryWrite(Path, Write)}, and counts in {@code waiterCount} while it waits. */
  public static void retryWrite(Path path, Write write, AtomicInteger waiterCount)
      throws IOException {
    Optional<IOException> failure = attemptWrite(path, write);
    if (failure.isEmpty()) {
      return;
    }
    waiterCount.incrementAndGet();
    try {
      LOG.warn("Waiting for disk space to write {}: {}", path, failure.get().getMessage());
      do {
        Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL);
      } while (attemptWrite(path, write).isPresent());
    } finally {
      waiterCount.decrementAndGet();
    }
  }

  /** Returns a failure for lack of space, and throws any other. */
  private static Optional<IOException> attemptWrite(Path path, Write write) throws IOException {
    try {
      return FileDescriptors.retryOpen(
          path,
          () -> {
            write.run();
            return Optional.empty();
          });
    } catch (IOException e) {
      if (!isNoSpaceError(e)) {
        throw e;
      }
      return Optional.of(e);
    }
  }
}
