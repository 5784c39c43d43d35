package dev.mover.runtime.file;

import java.nio.file.Path;

/** Asks the kernel which files are in use. */
public final class OpenFiles {
  private static final int F_SETSIG = 10;
  private static final int F_SETLEASE = 1024;
  private static final int F_RDLCK = 0;
  private static final int SIGURG = 23;

  private OpenFiles() {}

  /**
   * Returns whether any process has a writable descriptor or shared mapping of the regular file
   * {@code file}, in which case Linux refuses a read lease. Returns false if this process may not
   * take leases on it.
   */
  public static boolean isOpenForWriting(Path file) {
    int descriptor = SystemCalls.open(file, SystemCalls.O_RDONLY);
    if (descriptor < 0) {
      return false;
    }
    try {
      // An open during the lease signals its holder. SIGIO would end the process; SIGURG is
      // ignored.
      return SystemCalls.fcntl(descriptor, F_SETSIG, SIGURG) == 0
          && SystemCalls.fcntl(descriptor, F_SETLEASE, F_RDLCK) == -SystemCalls.EAGAIN;
    } finally {
      SystemCalls.close(descriptor);
    }
  }
}
