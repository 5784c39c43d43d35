package dev.mover.runtime.file;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.runtime.time.Deadline;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Waits out EMFILE and ENFILE in an operation whose failure would halt the node. */
public final class FileDescriptors {
  private static final Logger LOG = LoggerFactory.getLogger(FileDescriptors.class);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(50);

  /** A burst of requests ends within this time. Only a restart ends a longer shortage. */
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** An idempotent operation that opens files. */
  @FunctionalInterface
  public interface Operation<T> {
    T runOperation() throws IOException;
  }

  private FileDescriptors() {}

  public static boolean isShortageError(Throwable failure) {
    return SystemError.EMFILE.isReportedBy(failure) || SystemError.ENFILE.isReportedBy(failure);
  }

  /** Repeats {@code operation} on {@code path} while it fails for lack of a descriptor. */
  @CanIgnoreReturnValue
  public static <T> T retryOpen(Path path, Operation<T> operation) throws IOException {
    Deadline deadline = Deadline.after(TIMEOUT);
    for (boolean isFirstAttempt = true; ; isFirstAttempt = false) {
      try {
        return operation.runOperation();
      } catch (IOException e) {
        if (!isShortageError(e) || deadline.isExpired()) {
          throw e;
        }
        if (isFirstAttempt) {
          LOG.warn("Waiting for a file descriptor to write {}: {}", path, e.getMessage());
        }
      }
      Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL);
    }
  }
}
