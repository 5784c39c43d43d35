package dev.mover.runtime.file;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;

/**
 * The result of statvfs(3). The JDK's {@code FileStore} omits the inodes.
 *
 * @param totalInodeCount 0 if the file system has no limit, as Btrfs
 */
public record FileSystemUsage(
    long usableBytes, long totalBytes, long usableInodeCount, long totalInodeCount) {
  // On 64-bit Linux, struct statvfs has the size of 14 longs; these are indexes into them.
  private static final int FIELD_COUNT = 14;
  private static final int F_FRSIZE = 1;
  private static final int F_BLOCKS = 2;
  private static final int F_BAVAIL = 4;
  private static final int F_FILES = 5;
  private static final int F_FAVAIL = 7;

  public static FileSystemUsage measurePath(Path path) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment result = arena.allocate(ValueLayout.JAVA_LONG, FIELD_COUNT);
      int status = SystemCalls.statvfs(path, result);
      if (status < 0) {
        throw new IOException(
            "statvfs failed for " + path + ": " + SystemCalls.describeError(-status));
      }
      long[] fields = result.toArray(ValueLayout.JAVA_LONG);
      return new FileSystemUsage(
          fields[F_BAVAIL] * fields[F_FRSIZE],
          fields[F_BLOCKS] * fields[F_FRSIZE],
          fields[F_FAVAIL],
          fields[F_FILES]);
    }
  }
}
