package dev.mover.cli.exporter;

import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemLoopException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Finds exports, also below symbolic links, because an export writes through them. */
public final class ExportFinder extends SimpleFileVisitor<Path> {
  private final ExportFormat format;
  private final Consumer<IOException> failures;
  private final SortedMap<Path, RepositoryIdentity> exports = new TreeMap<>();

  private ExportFinder(ExportFormat format, Consumer<IOException> failures) {
    this.format = format;
    this.failures = failures;
  }

  /**
   * Returns the exports at or below {@code root}, whose parent must be a real path. It reports to
   * {@code failures} each path that it cannot read, and that may hold one.
   */
  public static SortedMap<Path, RepositoryIdentity> findExports(
      Path root, ExportFormat format, Consumer<IOException> failures) throws IOException {
    ExportFinder finder = new ExportFinder(format, failures);
    Files.walkFileTree(root, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, finder);
    return finder.exports;
  }

  @Override
  public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
    if (!directory.toString().endsWith(format.getDirectorySuffix())) {
      return directory.endsWith(ExportDirectory.STATE_DIRECTORY_NAME)
          ? FileVisitResult.SKIP_SUBTREE
          : FileVisitResult.CONTINUE;
    }
    try {
      if (DurableFiles.exists(directory.resolve(ExportMarker.FILE_NAME))) {
        RepositoryIdentity repository = ExportMarker.readFrom(directory).repository();
        if (!isInLinkedBackup(directory, repository)) {
          exports.put(directory, repository);
        }
      } else if (format == ExportFormat.BUNDLE) {
        throw new IOException(directory + " lacks its file " + ExportMarker.FILE_NAME);
      } else {
        return FileVisitResult.CONTINUE;
      }
    } catch (IOException e) {
      failures.accept(e);
    }
    return FileVisitResult.SKIP_SUBTREE;
  }

  /** An export writes only through a link that is part of a repository's name. */
  private boolean isInLinkedBackup(Path directory, RepositoryIdentity repository)
      throws IOException {
    if (directory.toRealPath().equals(directory)
        || DurableFiles.exists(directory.resolve(ExportDirectory.NEXT_MARKER_FILE_NAME))) {
      return false;
    }
    Path relativePath = Path.of(format.formatPath(repository.name()));
    if (!directory.endsWith(relativePath)) {
      return true;
    }
    Path backup = directory.resolve("../".repeat(relativePath.getNameCount())).normalize();
    return !backup.toRealPath().equals(backup);
  }

  /** The attributes are a link's own only if its target cannot be read. */
  @Override
  public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
    if (attributes.isSymbolicLink()) {
      failures.accept(
          new IOException("the target of the symbolic link " + file + " is missing or unreadable"));
    }
    return FileVisitResult.CONTINUE;
  }

  @Override
  public FileVisitResult visitFileFailed(Path file, IOException failure) {
    if (!(failure instanceof FileSystemLoopException
        || (failure instanceof AccessDeniedException && file.endsWith("lost+found")))) {
      failures.accept(failure);
    }
    return FileVisitResult.CONTINUE;
  }
}
