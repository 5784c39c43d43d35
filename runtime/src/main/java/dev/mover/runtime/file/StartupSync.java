package dev.mover.runtime.file;

import com.google.common.base.Stopwatch;
import dev.mover.runtime.config.DataDirectory;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Flushes what a killed process left in a data directory, which its successor would read as
 * durable.
 *
 * <p>An fsync of each path is slow for many files, and {@code syncfs} is slow if other programs
 * have unflushed data. So {@code syncfs} starts if the fsyncs take long, and the first to finish
 * wins.
 */
final class StartupSync extends SimpleFileVisitor<Path> {
  static final Duration SYNCFS_DELAY = Duration.ofMillis(500);
  private static final Logger LOG = LoggerFactory.getLogger(StartupSync.class);

  /** The fsync of one path. */
  @FunctionalInterface
  interface PathSync {
    void syncPath(Path path) throws IOException;
  }

  private final PathSync pathSync;
  private final Supplier<CompletableFuture<Boolean>> syncfs;
  private final Duration syncfsDelay;
  private final Stopwatch sinceStart = Stopwatch.createStarted();
  private @Nullable CompletableFuture<Boolean> round;

  StartupSync(
      PathSync pathSync, Supplier<CompletableFuture<Boolean>> syncfs, Duration syncfsDelay) {
    this.pathSync = pathSync;
    this.syncfs = syncfs;
    this.syncfsDelay = syncfsDelay;
  }

  void syncTree(Path directory) throws IOException {
    Files.walkFileTree(directory.toRealPath(), this);
  }

  @Override
  public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
    return syncPath(directory);
  }

  @Override
  public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
    // Closing a descriptor of the lock file would release the lock.
    return attributes.isRegularFile() && !file.endsWith(DataDirectory.LOCK_FILE_NAME)
        ? syncPath(file)
        : FileVisitResult.CONTINUE;
  }

  /** A path that cannot be opened faults only its replica, later. */
  @Override
  public FileVisitResult visitFileFailed(Path file, IOException failure) {
    if (failure instanceof NoSuchFileException || failure instanceof AccessDeniedException) {
      return FileVisitResult.CONTINUE;
    }
    LOG.warn("Cannot flush {}; waiting for the whole file system: {}", file, failure.toString());
    return startRound().join() ? FileVisitResult.TERMINATE : FileVisitResult.CONTINUE;
  }

  @Override
  public FileVisitResult postVisitDirectory(Path directory, @Nullable IOException failure) {
    return failure == null ? FileVisitResult.CONTINUE : visitFileFailed(directory, failure);
  }

  private FileVisitResult syncPath(Path path) {
    if (sinceStart.elapsed().compareTo(syncfsDelay) >= 0 && startRound().getNow(false)) {
      return FileVisitResult.TERMINATE;
    }
    try {
      pathSync.syncPath(path);
      return FileVisitResult.CONTINUE;
    } catch (IOException e) {
      return visitFileFailed(path, e);
    }
  }

  private CompletableFuture<Boolean> startRound() {
    if (round == null) {
      round = syncfs.get();
    }
    return round;
  }
}
