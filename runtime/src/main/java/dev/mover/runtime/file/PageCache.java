package dev.mover.runtime.file;

import java.io.IOException;
import java.nio.file.Path;

/** Makes a verification see what the device stores, instead of what was written to the cache. */
public final class PageCache {
  private PageCache() {}

  /**
   * Drops the clean pages of {@code file} and starts to read them again. Unlike direct I/O, this
   * shows damage to every later reader, and the reads of several files overlap. A file that cannot
   * be opened is left to the caller's own read, which reports the error.
   */
  public static void reloadFile(Path file) {
    int descriptor = SystemCalls.open(file, SystemCalls.O_RDONLY);
    if (descriptor >= 0) {
      var _ = reloadRange(descriptor, 0, 0);
      SystemCalls.close(descriptor);
    }
  }

  /**
   * Drops the clean pages of {@code file}, if it exists. Linux reports a failed writeback once and
   * keeps its pages as clean, so a restarted process would read them as if they were durable.
   */
  public static void evictFile(Path file) throws IOException {
    int descriptor = SystemCalls.open(file, SystemCalls.O_RDONLY);
    long result = descriptor;
    if (descriptor >= 0) {
      result = SystemCalls.fadvise(descriptor, 0, 0, SystemCalls.POSIX_FADV_DONTNEED);
      SystemCalls.close(descriptor);
    }
    if (result != -SystemCalls.ENOENT) {
      SystemCalls.checkResult(result, file);
    }
  }

  /** Reloads whole pages, up to the end for a {@code length} of 0. Returns 0 or {@code -errno}. */
  public static long reloadRange(int descriptor, long offset, long length) {
    long result = SystemCalls.fadvise(descriptor, offset, length, SystemCalls.POSIX_FADV_DONTNEED);
    return result < 0
        ? result
        : SystemCalls.fadvise(descriptor, offset, length, SystemCalls.POSIX_FADV_WILLNEED);
  }
}
