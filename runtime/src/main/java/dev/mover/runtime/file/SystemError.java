package dev.mover.runtime.file;

import java.nio.file.FileSystemException;

/**
 * The error numbers of Linux that callers distinguish. The JDK and RocksDB report a number only as
 * its strerror text, which depends on the locale, so this process's strerror identifies it.
 */
public enum SystemError {
  ESRCH(3),
  EIO(5),
  ENOMEM(12),
  EISDIR(21),
  ENFILE(23),
  EMFILE(24),
  ENOSPC(28),
  EROFS(30),
  EDQUOT(122);

  /** An error that the caller has predicted, with a message of its own. */
  private static final class PredictedException extends FileSystemException {
    private static final long serialVersionUID = 1;
    private final SystemError error;

    PredictedException(SystemError error, String message) {
      super(null, null, message);
      this.error = error;
    }
  }

  private final String text;

  SystemError(int number) {
    text = SystemCalls.describeError(number);
  }

  /**
   * Loads the texts and classes, which needs file descriptors, before the process can lack them.
   */
  public static void preloadClasses() {
    var _ = EMFILE.isReportedBy(EMFILE.createException(""));
  }

  public FileSystemException createException(String message) {
    return new PredictedException(this, message);
  }

  /** Returns whether {@code failure} itself, not one of its causes, reports this error. */
  public boolean isReportedBy(Throwable failure) {
    if (failure instanceof PredictedException predicted) {
      return predicted.error == this;
    }
    String message =
        String.valueOf(
            failure instanceof FileSystemException fileFailure
                ? fileFailure.getReason()
                : failure.getMessage());
    // java.io puts the text in parentheses after the path.
    return message.endsWith(text) || message.endsWith("(" + text + ")");
  }
}
