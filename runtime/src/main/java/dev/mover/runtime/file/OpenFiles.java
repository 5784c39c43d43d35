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

  private OpenFiles() {}

  /**
   * Returns whether any process has a writable descriptor or shared mapping of the regular file
   * {@code file}, in which case Linux refuses a read lease. Returns false if this process may not
   * take leases on it, or its file system has none.
   *
   * @throws IOException after any other failure, which says nothing about writers
   */
  public static boolean isOpenForWriting(Path file) throws IOException {
    int descriptor = SystemCalls.open(file, SystemCalls.O_RDONLY);
    if (descriptor == -SystemCalls.ENOENT) {
      return false;
    }
    SystemCalls.checkResult(descriptor, file);
    try {
      // An open during the lease signals its holder. SIGIO would end the process; SIGURG is
      // ignored.
      SystemCalls.checkResult(SystemCalls.fcntl(descriptor, F_SETSIG, SIGURG), file);
      long result = SystemCalls.fcntl(descriptor, F_SETLEASE, F_RDLCK);
      if (result != -SystemCalls.EAGAIN && result != -EACCES && result != -EINVAL) {
        SystemCalls.checkResult(result, file);
      }
      return result == -SystemCalls.EAGAIN;
    } finally {
      SystemCalls.close(descriptor);
    }
  }
}
