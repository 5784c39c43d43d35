package dev.mover.runtime.file;

import com.google.common.collect.Lists;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.failure.Failpoints;
import dev.mover.runtime.failure.Fatal;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** File operations whose effect survives a power loss once they return. */
public final class DurableFiles {
  private static final int SYNC_CONCURRENCY = 16;
  private static final Semaphore SYNC_THREAD_PERMITS = new Semaphore(SYNC_CONCURRENCY);

  private static final Map<Object, FileSystemSync> GROUP_SYNCS_BY_DEVICE =
      new ConcurrentHashMap<>();

  static final int TRUNCATION_STEP_BYTES = 16 << 20;
  private static final int MAX_TRUNCATION_STEP_COUNT = 32;

  /** Each grant needs a thread switch, which takes longer than an unlink on a busy host. */
  private static final int UNLINKS_PER_GRANT = 16;

  private static final ScopedValue<Boolean> HALT_SUPPRESSED = ScopedValue.newInstance();
  private static volatile boolean haltsOnSyncFailure;

  private DurableFiles() {}

  /**
   * Makes a failed fsync of a path halt this process, whichever operation it belongs to. What is on
   * the device is then unknown, and only recovery at a start finds out.
   */
  public static void enableHaltOnSyncFailure() {
    haltsOnSyncFailure = true;
  }

  /** Like {@link #replace}, for a file that holds no stored data: a failed fsync only throws. */
  public static void replaceWithoutHalt(Path file, byte[] content) throws IOException {
    ScopedValue.where(HALT_SUPPRESSED, true)
        .call(
            () -> {
              replace(file, content);
              return file;
            });
  }

  /** Like {@link #createDirectories}, but a failed fsync throws instead of halting. */
  public static void createDirectoriesWithoutHalt(Path directory) throws IOException {
    ScopedValue.where(HALT_SUPPRESSED, true)
        .call(
            () -> {
              createDirectories(directory);
              return directory;
            });
  }

  /** Flushes the content and metadata of {@code file}, but not its directory entry. */
  public static void syncFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ)) {
      forceChannel(channel, file, /* includesMetadata= */ true);
    }
  }

  /** Flushes the content of {@code file}, open as {@code channel}, and the metadata to read it. */
  public static void syncFile(FileChannel channel, Path file) throws IOException {
    forceChannel(channel, file, /* includesMetadata= */ false);
  }

  /** Like {@link #syncFile(FileChannel, Path)}, for a caller that halts on a failure by itself. */
  public static void syncFile(FileChannel channel) throws IOException {
    channel.force(false);
  }

  /** Flushes the entries of {@code directory}. */
  public static void syncDirectory(Path directory) throws IOException {
    syncFile(directory);
  }

  /**
   * Flushes files and directories of one file system, in no particular order. It favors throughput:
   * frequent calls wait for one shared {@code syncfs}, so a client's request uses {@link #syncFile}
   * instead.
   */
  public static void sync(Collection<Path> paths) throws IOException {
    if (!paths.isEmpty() && !syncFileSystem(paths)) {
      syncEachPath(paths);
    }
  }

  /**
   * Lets concurrent flushes on the file system of {@code directory} share one {@code syncfs}. It
   * first flushes what a killed process wrote there, which its successor would read as durable.
   */
  public static void enableGroupSync(Path directory) throws IOException {
    FileSystemSync groupSync =
        GROUP_SYNCS_BY_DEVICE.computeIfAbsent(
            getDevice(directory), _ -> new FileSystemSync(directory));
    new StartupSync(
            DurableFiles::syncOrEvict, groupSync::startExclusiveRound, StartupSync.SYNCFS_DELAY)
        .syncTree(directory);
    if (!FileSystemSync.isSupported(
        System.getProperty("os.version"), Files.getFileStore(directory).type())) {
      groupSync.disable();
    }
  }

  /**
   * Atomically replaces {@code file} with an owner-only file. A crash leaves the old or the new
   * content, and possibly a sibling whose name ends in {@code .tmp}.
   */
  public static void replace(Path file, byte[] content) throws IOException {
    replace(file, output -> output.write(content));
  }

  /** Writes a file's content to an unbuffered stream. */
  @FunctionalInterface
  public interface ContentWriter {
    void writeTo(OutputStream output) throws IOException;
  }

  /** Like {@link #replace(Path, byte[])}, for content that need not fit in memory. */
  public static void replace(Path file, ContentWriter content) throws IOException {
    Path temporaryFile = Files.createTempFile(getParent(file), "." + file.getFileName(), ".tmp");
    try {
      try (FileChannel channel = FileChannel.open(temporaryFile, StandardOpenOption.WRITE)) {
        content.writeTo(Channels.newOutputStream(channel));
        syncFile(channel, temporaryFile);
      }
      rename(temporaryFile, file);
    } catch (IOException e) {
      Files.deleteIfExists(temporaryFile);
      throw e;
    }
  }

  /** Flushes {@code source} and atomically renames it within its directory, using {@link #sync}. */
  public static void syncAndRename(Path source, Path target) throws IOException {
    sync(List.of(source));
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    sync(List.of(getParent(target)));
  }

  /** Atomically renames {@code source}, whose content must already be flushed. */
  public static void rename(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    syncDirectory(getParent(target));
    if (!getParent(source).equals(getParent(target))) {
      syncDirectory(getParent(source));
    }
  }

  /**
   * Creates {@code directory} and its missing ancestors. The entry of the deepest existing
   * directory is flushed too, because a concurrent caller may have just created it.
   */
  public static void createDirectories(Path directory) throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent == null) {
      return;
    }
    if (!Files.isDirectory(directory)) {
      createDirectories(parent);
      Files.createDirectories(directory);
      syncDirectory(parent);
    } else if (Files.isWritable(parent)) {
      syncDirectory(parent);
    }
  }

  /**
   * Deletes {@code path} and everything below it, if it exists. Symbolic links are not followed.
   */
  public static void deleteRecursively(Path path) throws IOException {
    if (Files.notExists(path, LinkOption.NOFOLLOW_LINKS)) {
      return;
    }
    Files.walkFileTree(path, new DeletingVisitor());
    syncDirectory(getParent(path));
  }

  /**
   * Deletes a tree that nothing reads, truncating its large files in steps. Part of the tree may
   * reappear after a power loss.
   */
  public static void deleteGradually(Path path) throws IOException {
    if (exists(path, LinkOption.NOFOLLOW_LINKS)) {
      deleteGradually(FileTree.read(path));
    }
  }

  /**
   * Deletes what {@code tree} lists, without another traversal. Keeps the files that were added,
   * replaced or written since, and the directories above them.
   */
  public static void deleteGradually(FileTree tree) throws IOException {
    for (List<FileTree.Entry> entries : Lists.partition(tree.entries(), UNLINKS_PER_GRANT)) {
      var _ =
          BackgroundScheduler.PROCESS.runMetadataWrite(
              () -> {
                for (FileTree.Entry entry : entries) {
                  deleteEntry(tree, entry);
                }
                return entries;
              });
    }
    deleteIfEmpty(tree.directory());
  }

  private static void deleteEntry(FileTree tree, FileTree.Entry entry) throws IOException {
    Path path = tree.getPath(entry);
    if (entry.isDirectory()) {
      deleteIfEmpty(path);
    } else if (tree.isUnchanged(entry)) {
      // A pack shares its inode with a payload for as long as the log refers to that.
      if (entry.isRegularFile()
          && entry.sizeBytes() > TRUNCATION_STEP_BYTES
          && Files.isWritable(path)
          && (int) Files.getAttribute(path, "unix:nlink") == 1) {
        truncateGradually(path);
      }
      long result = SystemCalls.unlink(path);
      if (result != -SystemCalls.ENOENT) {
        SystemCalls.checkResult(result, path);
      }
    }
  }

  /** Keeps {@code directory} if it holds a file, or if a file has replaced it. */
  private static void deleteIfEmpty(Path directory) throws IOException {
    long result = SystemCalls.rmdir(directory);
    if (result != -SystemCalls.ENOENT
        && result != -SystemCalls.ENOTDIR
        && result != -SystemCalls.ENOTEMPTY) {
      SystemCalls.checkResult(result, directory);
    }
  }

  /** Unlike {@link Files#exists}, throws if the file system cannot tell, as after {@code EIO}. */
  public static boolean exists(Path path, LinkOption... options) throws IOException {
    return findAttributes(path, options).isPresent();
  }

  /**
   * Like {@link Files#notExists} without following a link, which creates an exception in native
   * code that costs ten times the system call.
   */
  public static boolean isAbsent(Path path) {
    long result = SystemCalls.probeLink(path);
    return result == -SystemCalls.ENOENT || result == -SystemCalls.ENOTDIR;
  }

  /** Unlike {@link Files#isDirectory}, throws if the file system cannot tell. */
  public static boolean isDirectory(Path path, LinkOption... options) throws IOException {
    return findAttributes(path, options).filter(BasicFileAttributes::isDirectory).isPresent();
  }

  /** Returns empty only if {@code path} does not exist. */
  public static Optional<BasicFileAttributes> findAttributes(Path path, LinkOption... options)
      throws IOException {
    try {
      // Unlike Files.readAttributes, this creates no exception for an absent file.
      return Optional.ofNullable(
          path.getFileSystem()
              .provider()
              .readAttributesIfExists(path, BasicFileAttributes.class, options));
    } catch (FileSystemException e) {
      // An ancestor may be a file.
      if (Files.notExists(path, options)) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /** Returns the absolute parent directory of {@code path}, which must not be the root. */
  public static Path getParent(Path path) {
    return Objects.requireNonNull(path.toAbsolutePath().getParent(), "path has no parent");
  }

  /**
   * Linux reports a predecessor's failed writeback once for each file, so a halt would cost one
   * start for each. Recovery then reads what the device holds, as after a power loss.
   */
  private static void syncOrEvict(Path path) throws IOException {
    try {
      ScopedValue.where(HALT_SUPPRESSED, true)
          .call(
              () -> {
                syncFile(path);
                return path;
              });
    } catch (IOException e) {
      if (e.getClass() != IOException.class) {
        throw e;
      }
      LoggerFactory.getLogger(DurableFiles.class)
          .warn("Cannot flush {}; discarding its cached content: {}", path, e.toString());
      PageCache.evictFile(path);
    }
  }

  private static void forceChannel(FileChannel channel, Path file, boolean includesMetadata)
      throws IOException {
    try {
      Failpoints.reach("file.sync", String.valueOf(file.getFileName()));
      channel.force(includesMetadata);
    } catch (IOException e) {
      // A subclass stands for an interrupt or a closed channel.
      if (haltsOnSyncFailure && !HALT_SUPPRESSED.isBound() && e.getClass() == IOException.class) {
        throw Fatal.halt("cannot flush " + file, e);
      }
      throw e;
    }
  }

  /** Where the file system discards freed blocks, freeing a gigabyte at once stalls the device. */
  private static void truncateGradually(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      // The blocks of a sparse file may be anywhere, so the number of steps is bounded.
      long stepBytes = Math.max(TRUNCATION_STEP_BYTES, channel.size() / MAX_TRUNCATION_STEP_COUNT);
      while (channel.size() > stepBytes
          && SystemCalls.readAllocatedBytes(file) > TRUNCATION_STEP_BYTES) {
        var _ =
            BackgroundScheduler.PROCESS.runMetadataWrite(
                () -> channel.truncate(channel.size() - stepBytes));
      }
    }
  }

  /** Returns false if {@code paths} still need their fsyncs. */
  private static boolean syncFileSystem(Collection<Path> paths) throws IOException {
    FileSystemSync groupSync = GROUP_SYNCS_BY_DEVICE.get(getDevice(paths.iterator().next()));
    return groupSync != null && groupSync.recordDemand(paths.size()) && groupSync.awaitSync();
  }

  /** Uses only the calling thread while concurrent callers hold the process's additional ones. */
  private static void syncEachPath(Collection<Path> paths) throws IOException {
    int requestedCount = Math.min(paths.size(), SYNC_CONCURRENCY) - 1;
    int threadCount = SYNC_THREAD_PERMITS.tryAcquire(requestedCount) ? requestedCount : 0;
    try {
      ParallelTasks.runAll(paths, threadCount + 1, DurableFiles::syncFile);
    } finally {
      SYNC_THREAD_PERMITS.release(threadCount);
    }
  }

  private static Object getDevice(Path path) throws IOException {
    return Files.getAttribute(path, "unix:dev");
  }

  private static class DeletingVisitor extends SimpleFileVisitor<Path> {
    @Override
    public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
      Files.deleteIfExists(file);
      return FileVisitResult.CONTINUE;
    }

    @Override
    public FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
      if (failure instanceof NoSuchFileException) {
        return FileVisitResult.CONTINUE;
      }
      throw failure;
    }

    @Override
    public FileVisitResult postVisitDirectory(Path directory, @Nullable IOException failure)
        throws IOException {
      if (failure != null) {
        throw failure;
      }
      Files.deleteIfExists(directory);
      return FileVisitResult.CONTINUE;
    }
  }
}
