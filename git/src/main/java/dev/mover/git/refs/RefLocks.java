package dev.mover.git.refs;

import dev.mover.runtime.file.DurableFiles;
import dev.mover.runtime.time.Conditions;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotLinkException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.eclipse.jgit.lib.Constants;

/**
 * The lock files that one write of refs holds, so that {@code git pack-refs} can run beside it.
 *
 * <p>The store's locks are symbolic links with a fixed target, which identifies those that a crash
 * left. A lock of git is never removed, because its process may only be suspended, and never waited
 * for without a limit, because that process may be dead:
 *
 * <ul>
 *   <li>A ref that git has locked is written to packed-refs instead of its file.
 *   <li>If git keeps packed-refs locked, it is <em>fenced</em>: packed-refs.new, which git writes
 *       and then renames over packed-refs, becomes a directory. Git can then neither create nor
 *       rename it, and fails before it unlinks any loose ref. The fence stays until that lock is
 *       gone.
 * </ul>
 */
final class RefLocks implements Closeable {
  private static final Path OWNER_TARGET = Path.of("locked-by-mover");

  /** The default of git's core.packedRefsTimeout. */
  private static final Duration PACKED_REFS_TIMEOUT = Duration.ofSeconds(1);

  private final Path packedRefs;
  private final Path packedRefsLock;
  private final Path fence;
  private final List<Path> heldLocks = new ArrayList<>();
  private boolean excludesPackedRefsWriters;

  RefLocks(Path repositoryDirectory) {
    this.packedRefs = repositoryDirectory.resolve(Constants.PACKED_REFS);
    this.packedRefsLock = getLockPath(packedRefs);
    this.fence = repositoryDirectory.resolve(Constants.PACKED_REFS + ".new");
  }

  /** Removes the lock of {@code file} if a crashed store left it. */
  static void removeAbandonedLock(Path file) throws IOException {
    if (isOwnLock(getLockPath(file))) {
      Files.deleteIfExists(getLockPath(file));
    }
  }

  /** Returns false if git holds the lock of {@code file}, or has removed its empty directory. */
  boolean tryLockRef(Path file) throws IOException {
    try {
      return tryCreateLock(getLockPath(file));
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  /** Ensures that git does not replace packed-refs until {@link #close}. */
  void lockPackedRefs() throws IOException {
    if (excludesPackedRefsWriters) {
      return;
    }
    boolean locked = tryCreateLock(packedRefsLock);
    if (!locked && !Files.isDirectory(fence)) {
      Conditions.waitUntil(
          () -> !Files.exists(packedRefsLock, LinkOption.NOFOLLOW_LINKS), PACKED_REFS_TIMEOUT);
      locked = tryCreateLock(packedRefsLock);
    }
    if (locked) {
      Files.deleteIfExists(fence);
    } else {
      createFence();
    }
    excludesPackedRefsWriters = true;
  }

  /** Removes a lock of packed-refs that a crashed store left, and a fence that has no lock. */
  void removePackedRefsLeftovers() throws IOException {
    if ((isOwnLock(packedRefsLock) || Files.isDirectory(fence)) && tryCreateLock(packedRefsLock)) {
      Files.deleteIfExists(fence);
    }
  }

  @Override
  public void close() throws IOException {
    while (!heldLocks.isEmpty()) {
      Files.deleteIfExists(heldLocks.removeLast());
    }
  }

  private void createFence() throws IOException {
    // A directory can be renamed to an unused name, but not over a file.
    Files.write(packedRefs, new byte[0], StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    while (!Files.isDirectory(fence)) {
      Files.deleteIfExists(fence);
      try {
        Files.createDirectory(fence);
      } catch (FileAlreadyExistsException e) {
        // Git has just created the file.
      }
    }
  }

  private boolean tryCreateLock(Path lock) throws IOException {
    try {
      Files.createSymbolicLink(lock, OWNER_TARGET);
    } catch (FileAlreadyExistsException e) {
      if (!isOwnLock(lock)) {
        return false;
      }
    }
    heldLocks.add(lock);
    return true;
  }

  private static boolean isOwnLock(Path lock) throws IOException {
    try {
      return !DurableFiles.isAbsent(lock)
          && Files.isSymbolicLink(lock)
          && Files.readSymbolicLink(lock).equals(OWNER_TARGET);
    } catch (NoSuchFileException | NotLinkException e) {
      return false;
    }
  }

  private static Path getLockPath(Path file) {
    return file.resolveSibling(file.getFileName() + Constants.LOCK_SUFFIX);
  }
}
