package dev.mover.storage.reclaim;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;

/**
 * A hash of the names in a directory tree and of each file's inode, size and change time. Every
 * write sets the change time, and no system call sets it back, so two equal stamps prove that the
 * files did not change between them.
 *
 * @param isSettled every change time was older than the file system's clock. Otherwise a write in
 *     the same clock tick could leave it unchanged, so the files must be read again
 */
record FileStamp(HashCode hash, boolean isSettled) {
  /** The stamp of a directory that is absent or cannot be listed. It matches no files. */
  private static final FileStamp UNKNOWN = new FileStamp(HashCode.fromInt(0), false);

  /** The longest tick of the kernel's coarse clock. */
  private static final Duration CLOCK_TICK = Duration.ofMillis(10);

  /** Stamps {@code directory}. If a file was just written, waits one clock tick. */
  static FileStamp take(Path directory) {
    FileStamp stamp = tryReadTree(directory);
    if (stamp.isSettled() || Files.notExists(directory, LinkOption.NOFOLLOW_LINKS)) {
      return stamp;
    }
    Uninterruptibles.sleepUninterruptibly(CLOCK_TICK);
    return tryReadTree(directory);
  }

  /** Returns whether {@code directory}, which may have been renamed, has the stamped files. */
  boolean matches(Path directory) throws IOException {
    return hash.equals(readTree(directory, FileTime.fromMillis(0)).hash());
  }

  private static FileStamp tryReadTree(Path directory) {
    try {
      return readTree(directory, readClock(directory));
    } catch (IOException e) {
      return UNKNOWN;
    }
  }

  /** Setting any attribute sets the change time, with the granularity of this file system. */
  private static FileTime readClock(Path directory) throws IOException {
    Files.setLastModifiedTime(directory, Files.getLastModifiedTime(directory));
    return (FileTime) Files.getAttribute(directory, "unix:ctime");
  }

  private static FileStamp readTree(Path directory, FileTime clock) throws IOException {
    Hasher hasher = Hashing.sha256().newHasher();
    boolean isSettled = true;
    for (Path path : DivergenceService.listPaths(directory)) {
      hasher.putString(directory.relativize(path) + "\0", UTF_8);
      Map<String, Object> attributes =
          Files.readAttributes(path, "unix:isDirectory,ino,size,ctime", LinkOption.NOFOLLOW_LINKS);
      if (Boolean.FALSE.equals(attributes.get("isDirectory"))) {
        hasher.putString(new TreeMap<>(attributes).toString(), UTF_8);
        isSettled &= attributes.get("ctime") instanceof FileTime time && time.compareTo(clock) < 0;
      }
    }
    return new FileStamp(hasher.hash(), isSettled);
  }
}
