package dev.mover.storage.replica;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.runtime.file.FileTree;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;

/**
 * A hash of the names in a directory tree and of each file's inode, size and change time. Every
 * write sets the change time, and no system call sets it back, so two equal stamps prove that the
 * files did not change between them.
 *
 * @param isSettled every change time was older than the file system's clock. Otherwise a write in
 *     the same clock tick could leave it unchanged, so the files must be read again
 */
public record FileStamp(HashCode hash, boolean isSettled) {
  /** The stamp of a directory that is absent or cannot be listed. It matches no files. */
  public static final FileStamp UNKNOWN = new FileStamp(HashCode.fromInt(0), false);

  /** The longest tick of the kernel's coarse clock. */
  private static final Duration CLOCK_TICK = Duration.ofMillis(10);

  /** No file system's clock trails the process's by as much. */
  private static final Duration MAX_CLOCK_LAG = Duration.ofSeconds(3);

  /**
   * Stamps {@code tree}, which was just read. If a file was just written, waits one clock tick. The
   * stamp covers the reads that begin after this call.
   */
  public static FileStamp take(FileTree tree) throws IOException {
    boolean isSettled =
        isOlder(tree, FileTime.from(Instant.now().minus(MAX_CLOCK_LAG)))
            || isOlder(tree, readClock(tree.directory()));
    if (!isSettled) {
      Uninterruptibles.sleepUninterruptibly(CLOCK_TICK);
      isSettled = isOlder(tree, readClock(tree.directory()));
    }
    return new FileStamp(hashTree(tree), isSettled);
  }

  /** Returns whether {@code tree}, whose directory may have been renamed, has the stamped files. */
  public boolean matches(FileTree tree) {
    return hash.equals(hashTree(tree));
  }

  private static boolean isOlder(FileTree tree, FileTime clock) {
    return tree.entries().stream()
        .allMatch(entry -> entry.isDirectory() || entry.changeTime().compareTo(clock) < 0);
  }

  /** Setting any attribute sets the change time, with the granularity of this file system. */
  private static FileTime readClock(Path directory) throws IOException {
    Files.setLastModifiedTime(directory, Files.getLastModifiedTime(directory));
    return (FileTime) Files.getAttribute(directory, "unix:ctime");
  }

  private static HashCode hashTree(FileTree tree) {
    Hasher hasher = Hashing.sha256().newHasher();
    for (FileTree.Entry entry : tree.entries()) {
      hasher.putString(entry.path() + "\0", UTF_8).putBoolean(entry.isDirectory());
      if (!entry.isDirectory()) {
        hasher
            .putLong(entry.inode())
            .putLong(entry.sizeBytes())
            .putLong(entry.changeTime().to(NANOSECONDS));
      }
    }
    return hasher.hash();
  }
}
