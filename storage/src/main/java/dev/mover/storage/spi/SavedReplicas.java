package dev.mover.storage.spi;

import dev.mover.runtime.RandomIds;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves a replica that another program may have modified, before a repair replaces its files. The
 * result is the sibling directory {@code NAME.saved-RANDOM}. No record explains it, so every sweep
 * reports it and none deletes it.
 */
public final class SavedReplicas {
  private static final Logger LOG = LoggerFactory.getLogger(SavedReplicas.class);

  private SavedReplicas() {}

  /** Renames {@code directory} durably. */
  public static void saveByRename(Path directory, String reason) throws IOException {
    Path target = createTargetPath(directory);
    DurableFiles.rename(directory, target);
    logResult(directory, target, reason);
  }

  /** Durably moves another program's files in {@code directory} into {@code parentDirectory}. */
  public static void saveRemainder(Path directory, Path parentDirectory) throws IOException {
    Path target = createTargetPath(parentDirectory.resolve(directory.getFileName()));
    Files.move(directory, target, StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.sync(List.of(parentDirectory, DurableFiles.getParent(directory)));
    LOG.warn("Saved the files that another program wrote in {} as {}", directory, target);
  }

  /**
   * Hard-links every file of {@code directory} durably. The caller may then unlink or replace the
   * modified files, but must not write to them.
   */
  public static void saveByLinks(Path directory, String reason) throws IOException {
    Path target = createTargetPath(directory);
    List<Path> directories = new ArrayList<>(List.of(DurableFiles.getParent(target)));
    try {
      Files.walkFileTree(
          directory,
          new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(Path path, BasicFileAttributes attributes)
                throws IOException {
              directories.add(Files.createDirectory(target.resolve(directory.relativize(path))));
              return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFile(Path path, BasicFileAttributes attributes)
                throws IOException {
              Files.createLink(target.resolve(directory.relativize(path)), path);
              return FileVisitResult.CONTINUE;
            }
          });
      DurableFiles.sync(directories);
    } catch (IOException e) {
      if (Files.exists(target, LinkOption.NOFOLLOW_LINKS)) {
        DurableFiles.deleteRecursively(target);
      }
      throw e;
    }
    logResult(directory, target, reason);
  }

  private static Path createTargetPath(Path directory) {
    return directory.resolveSibling(
        directory.getFileName() + ".saved-" + RandomIds.generateId().substring(0, 8));
  }

  private static void logResult(Path directory, Path target, String reason) {
    LOG.warn("Saved {} as {} before its repair: {}", directory, target, reason);
  }
}
