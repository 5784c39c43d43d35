package dev.mover.runtime.file;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Lets a verification choose between what the device stores and what the kernel has cached. */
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

  /** Returns whether every page of a range is cached now. It reads nothing; see mincore(2). */
  public static boolean isRangeCached(Path file, long offset, long length) {
    try (Arena arena = Arena.ofConfined();
        FileChannel channel = FileChannel.open(file)) {
      return channel.map(FileChannel.MapMode.READ_ONLY, offset, length, arena).isLoaded();
    } catch (IOException e) {
      // The caller's own read reports the error.
      return false;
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
