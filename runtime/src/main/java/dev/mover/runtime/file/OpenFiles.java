package dev.mover.runtime.file;

import java.io.IOException;
import java.nio.file.Path;

/** Asks the kernel which files are in use. */
public final class OpenFiles {
  private static final int F_SETSIG = 10;
  private static final int F_SETLEASE = 1024;
  private static final int F_RDLCK = 0;
  private static final int SIGURG = 23;
  private static final int EACCES = 13;
  private static final int EINVAL = 22;

  /** Whether some process has a writable descriptor or shared mapping of a file. */
  public enum Writers {
    NONE,
    /** This process may not take leases on the file, or its file system has none. */
    UNKNOWN,
    SOME
  }

  private OpenFiles() {}

  /**
   * Requests a read lease on the regular file {@code file}, which Linux refuses while it has
   * writers.
   *
   * @throws IOException after any other failure, which says nothing about writers
   */
  public static Writers findWriters(Path file) throws IOException {
    int descriptor = SystemCalls.open(file, SystemCalls.O_RDONLY);
    if (descriptor == -SystemCalls.ENOENT) {
      return Writers.NONE;
    }
    SystemCalls.checkResult(descriptor, file);
    try {
      // An open during the lease signals its holder. SIGIO would end the process; SIGURG is
      // ignored.
      SystemCalls.checkResult(SystemCalls.fcntl(descriptor, F_SETSIG, SIGURG), file);
      long result = SystemCalls.fcntl(descriptor, F_SETLEASE, F_RDLCK);
      if (result == -SystemCalls.EAGAIN) {
        return Writers.SOME;
      } else if (result == -EACCES || result == -EINVAL) {
        return Writers.UNKNOWN;
      }
      SystemCalls.checkResult(result, file);
      return Writers.NONE;
    } finally {
      SystemCalls.close(descriptor);
    }
  }
}
