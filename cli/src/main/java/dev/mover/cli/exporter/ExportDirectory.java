package dev.mover.cli.exporter;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.runtime.RandomIds;
import dev.mover.runtime.file.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * An output directory, locked for one run. Outside its state directory it modifies only directories
 * that have an {@link ExportMarker}, and it deletes no export. Threads may work on different
 * repositories.
 */
public final class ExportDirectory implements Closeable {
  /** Holds the lock, the temporary files and the archive. No repository can have this name. */
  public static final String STATE_DIRECTORY_NAME = "@mover-export";

  /** Writes the files of one export. */
  @FunctionalInterface
  interface Update {
    ExportResult writeFiles(Path directory) throws IOException;
  }

  private final Path root;
  private final ExportFormat format;
  private final FileChannel lockChannel;
  private final TemporaryFiles temporaryFiles;

  private ExportDirectory(Path root, ExportFormat format, FileChannel lockChannel) {
    this.root = root;
    this.format = format;
    this.lockChannel = lockChannel;
    temporaryFiles = new TemporaryFiles(root.resolve(STATE_DIRECTORY_NAME, "temporary"));
  }

  /** Creates {@code path} if it is absent. Fails if another run has locked it. */
  public static ExportDirectory open(Path path, ExportFormat format) throws IOException {
    if (Files.exists(path) && !Files.isDirectory(path)) {
      throw new NotDirectoryException(path.toString());
    }
    DurableFiles.createDirectories(path.resolve(STATE_DIRECTORY_NAME));
    Path root = path.toRealPath();
    FileChannel lockChannel =
        FileChannel.open(
            root.resolve(STATE_DIRECTORY_NAME, "lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE);
    try {
      if (lockChannel.tryLock() == null) {
        throw new IOException("another export is writing to " + root);
      }
      ExportDirectory directory = new ExportDirectory(root, format, lockChannel);
      DurableFiles.deleteRecursively(directory.temporaryFiles.directory());
      Files.createDirectory(directory.temporaryFiles.directory());
      return directory;
    } catch (IOException | RuntimeException e) {
      lockChannel.close();
      throw e;
    }
  }

  /**
   * Returns the exports at or below {@code root} by path. It reports each directory that it cannot
   * read to {@code failures}.
   */
  static SortedMap<Path, RepositoryIdentity> findExports(
      Path root, ExportFormat format, Consumer<IOException> failures) throws IOException {
    SortedMap<Path, RepositoryIdentity> exports = new TreeMap<>();
    Files.walkFileTree(
        root,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
            if (!directory.toString().endsWith(format.getDirectorySuffix())
                || !ExportMarker.isPresent(directory)) {
              return directory.endsWith(STATE_DIRECTORY_NAME)
                  ? FileVisitResult.SKIP_SUBTREE
                  : FileVisitResult.CONTINUE;
            }
            try {
              exports.put(directory, ExportMarker.readFrom(directory).repository());
            } catch (IOException e) {
              failures.accept(e);
            }
            return FileVisitResult.SKIP_SUBTREE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException failure) {
            failures.accept(failure);
            return FileVisitResult.CONTINUE;
          }
        });
    return exports;
  }

  /** Leaves out an export that a user has copied or moved to another path. */
  List<RepositoryIdentity> listExports(Consumer<IOException> failures) throws IOException {
    return findExports(root, format, failures).entrySet().stream()
        .filter(export -> export.getKey().equals(getPath(export.getValue())))
        .map(Map.Entry::getValue)
        .toList();
  }

  Path getPath(RepositoryIdentity repository) {
    return root.resolve(repository.name() + format.getDirectorySuffix());
  }

  Path getPendingExportsFile() {
    return root.resolve(STATE_DIRECTORY_NAME, "pending" + format.getDirectorySuffix() + ".json");
  }

  TemporaryFiles getTemporaryFiles() {
    return temporaryFiles;
  }

  ExportTarget openTarget(Path directory) {
    return format.openTarget(directory, temporaryFiles);
  }

  /**
   * Returns the repository whose export has the path of {@code repository}.
   *
   * @throws IOException if anything else has that path
   */
  Optional<RepositoryIdentity> findPathOwner(RepositoryIdentity repository) throws IOException {
    Path path = getPath(repository);
    if (!Files.exists(path, LinkOption.NOFOLLOW_LINKS)) {
      return Optional.empty();
    }
    if (ExportMarker.isPresent(path)) {
      RepositoryIdentity owner = ExportMarker.readFrom(path).repository();
      if (owner.name().equals(repository.name())) {
        return Optional.of(owner);
      }
    }
    throw new IOException(path + " exists and was not written by an export, so it is not modified");
  }

  /** Moves an export to the archive, from which {@link #unarchiveExport} takes it back. */
  ExportResult archiveExport(RepositoryIdentity repository) throws IOException {
    Path archivePath = getArchivePath(repository.id());
    if (Files.exists(archivePath)) {
      archivePath = getArchivePath(repository.id() + "-" + RandomIds.generateId());
    }
    moveDirectory(getPath(repository), archivePath);
    return ExportResult.create(repository, archivePath, ExportResult.Status.ARCHIVED);
  }

  /** Moves the repository's archived export to its free path. Returns false if there is none. */
  @CanIgnoreReturnValue
  boolean unarchiveExport(RepositoryIdentity repository) throws IOException {
    Path archivePath = getArchivePath(repository.id());
    if (!ExportMarker.isPresent(archivePath)
        || !Files.notExists(getPath(repository), LinkOption.NOFOLLOW_LINKS)) {
      return false;
    }
    // The file does not say whether an archived export is outdated.
    if (Files.deleteIfExists(getPendingExportsFile())) {
      DurableFiles.syncDirectory(root.resolve(STATE_DIRECTORY_NAME));
    }
    ExportMarker archived = ExportMarker.readFrom(archivePath);
    new ExportMarker(archived.formatVersion(), repository, archived.refsHashes())
        .writeTo(archivePath, temporaryFiles);
    moveDirectory(archivePath, getPath(repository));
    return true;
  }

  /**
   * Runs {@code update} in a temporary directory, so that an incomplete export is never visible.
   */
  ExportResult createExport(RepositoryIdentity repository, Update update) throws IOException {
    Path directory = Files.createDirectory(temporaryFiles.allocatePath());
    try {
      ExportMarker.create(repository).writeTo(directory, temporaryFiles);
      ExportResult result = update.writeFiles(directory);
      moveDirectory(directory, getPath(repository));
      return result;
    } finally {
      DurableFiles.deleteRecursively(directory);
    }
  }

  @Override
  public void close() throws IOException {
    try (lockChannel) {
      DurableFiles.deleteRecursively(temporaryFiles.directory());
    }
  }

  private Path getArchivePath(String key) {
    return root.resolve(STATE_DIRECTORY_NAME, "archive", key + format.getDirectorySuffix());
  }

  private static void moveDirectory(Path source, Path target) throws IOException {
    DurableFiles.createDirectories(DurableFiles.getParent(target));
    DurableFiles.rename(source, target);
  }
}
