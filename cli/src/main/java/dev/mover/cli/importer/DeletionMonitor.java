package dev.mover.cli.importer;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/**
 * Detects the recursive deletion of a git directory. At one instant, ref files that rm has unlinked
 * look like refs that git has deleted, but rm continues with other files.
 */
final class DeletionMonitor {
  private static final Duration OBSERVATION_INTERVAL = Duration.ofMillis(500);

  private DeletionMonitor() {}

  /** Returns after an interval in which {@code directory} has lost no entry, or gained one. */
  static void waitWhileShrinking(Path directory) throws IOException {
    waitWhileShrinking(
        directory, () -> Uninterruptibles.sleepUninterruptibly(OBSERVATION_INTERVAL));
  }

  /** {@code intervalWait} returns after one interval. */
  static void waitWhileShrinking(Path directory, Runnable intervalWait) throws IOException {
    Set<Path> current = listEntries(directory);
    Set<Path> previous;
    do {
      intervalWait.run();
      previous = current;
      current = listEntries(directory);
    } while (current.size() < previous.size() && previous.containsAll(current));
  }

  private static Set<Path> listEntries(Path directory) throws IOException {
    Set<Path> entries = new HashSet<>();
    Files.walkFileTree(
        directory.resolve("."),
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path child, BasicFileAttributes attributes) {
            return visitFile(child, attributes);
          }

          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            entries.add(file);
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException failure)
              throws IOException {
            if (failure instanceof NoSuchFileException
                || failure instanceof AccessDeniedException) {
              return FileVisitResult.CONTINUE;
            }
            throw failure;
          }
        });
    return entries;
  }
}
