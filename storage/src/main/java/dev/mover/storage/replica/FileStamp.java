package dev.mover.storage.replica;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.ImmutableSet;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.runtime.file.FileTree;
import dev.mover.runtime.file.SparseFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A hash of the names in a directory tree and of each file's inode, size and change time. Every
 * write sets the change time, and no system call sets it back, so two equal stamps prove that the
 * files did not change between them.
 *
 * @param isSettled every change time was older than the file system's clock. Otherwise a write in
 *     the same clock tick could leave it unchanged, so the files must be read again
 * @param coversContent the hash also includes every byte, because a write may set no change time
 */
public record FileStamp(HashCode hash, boolean isSettled, boolean coversContent) {
  /** The stamp of a directory that is absent or cannot be listed. It matches no files. */
  public static final FileStamp UNKNOWN = new FileStamp(HashCode.fromInt(0), false, false);

  /**
   * Without writeback, a read maps a page as writable, so a write to it sets no change time. An
   * overlay may hide such a file system.
   */
  private static final ImmutableSet<String> MEMORY_FILE_SYSTEMS =
      ImmutableSet.of("tmpfs", "ramfs", "overlay");

  private static final Map<Object, String> FILE_SYSTEMS_BY_DEVICE = new ConcurrentHashMap<>();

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
    boolean coversContent = MEMORY_FILE_SYSTEMS.contains(getFileSystemType(tree.directory()));
    return new FileStamp(hashTree(tree, coversContent), isSettled, coversContent);
  }

  /** Returns whether {@code tree}, whose directory may have been renamed, has the stamped files. */
  public boolean matches(FileTree tree) throws IOException {
    return hash.equals(hashTree(tree, coversContent));
  }

  /** Reads the mount table once for each device. */
  static String getFileSystemType(Path path) throws IOException {
    Object device = Files.getAttribute(path, "unix:dev");
    String type = FILE_SYSTEMS_BY_DEVICE.get(device);
    if (type == null) {
      type = Files.getFileStore(path).type();
      FILE_SYSTEMS_BY_DEVICE.put(device, type);
    }
    return type;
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

  private static HashCode hashTree(FileTree tree, boolean coversContent) throws IOException {
    Hasher hasher = Hashing.sha256().newHasher();
    for (FileTree.Entry entry : tree.entries()) {
      hasher.putString(entry.path() + "\0", UTF_8).putBoolean(entry.isDirectory());
      if (entry.isRootLink()) {
        // Each rename of the replica sets this link's change time.
        hasher.putString(Files.readSymbolicLink(tree.directory()).toString(), UTF_8);
      } else if (!entry.isDirectory()) {
        hasher
            .putLong(entry.inode())
            .putLong(entry.sizeBytes())
            .putLong(entry.changeTime().to(NANOSECONDS));
      }
      if (coversContent && entry.isRegularFile()) {
        SparseFiles.hashContent(tree.getPath(entry), hasher);
      }
    }
    return hasher.hash();
  }
}
