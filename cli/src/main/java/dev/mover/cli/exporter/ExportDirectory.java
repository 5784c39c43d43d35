package dev.mover.cli.exporter;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.runtime.RandomIds;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.runtime.file.JsonFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * An output directory, locked for one run. Outside its state directory it modifies only directories
 * that have an {@link ExportMarker}, and it deletes no export. Threads may work on different
 * repositories.
 */
public final class ExportDirectory implements Closeable {
  /** Holds the lock, the temporary files and the archive. No repository can have this name. */
  public static final String STATE_DIRECTORY_NAME = "@mover-export";

  /** The marker that an export has after its rename. */
  static final String NEXT_MARKER_FILE_NAME = "mover-export.next.json";

  private static final String REFS_FILE_PREFIX = "mover-export.refs-";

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
    DurableFiles.createDirectories(path.resolve(STATE_DIRECTORY_NAME, "archive"));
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

  /** Leaves out an export that a user has copied, linked or moved to another path. */
  List<RepositoryIdentity> listExports(Consumer<IOException> failures) throws IOException {
    List<RepositoryIdentity> exports = new ArrayList<>();
    for (Map.Entry<Path, RepositoryIdentity> export :
        ExportFinder.findExports(root, format, failures).entrySet()) {
      Path path = export.getKey();
      try {
        RepositoryIdentity owner =
            path.equals(getPath(export.getValue())) ? export.getValue() : recoverOwner(path);
        if (path.equals(getPath(owner)) && !Files.isSymbolicLink(path)) {
          exports.add(owner);
        }
      } catch (IOException e) {
        failures.accept(e);
      }
    }
    return exports;
  }

  Path getPath(RepositoryIdentity repository) {
    return root.resolve(format.formatPath(repository.name()));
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
    if (!DurableFiles.exists(path, LinkOption.NOFOLLOW_LINKS)) {
      return Optional.empty();
    }
    if (ExportMarker.isPresent(path)) {
      RepositoryIdentity owner = recoverOwner(path);
      if (owner.name().equals(repository.name())) {
        return Optional.of(owner);
      }
    }
    throw new IOException(path + " exists and was not written by an export, so it is not modified");
  }

  /**
   * Moves an export to the free path of {@code renamed}. A restore finds it at every moment. After
   * a crash between the two renames, {@link #recoverOwner} repeats the second.
   */
  void renameExport(RepositoryIdentity exported, RepositoryIdentity renamed) throws IOException {
    Path source = getPath(exported);
    Path target = getPath(renamed);
    // On a file system that ignores case, the target may be the source.
    if (DurableFiles.exists(target, LinkOption.NOFOLLOW_LINKS)
        && (Files.isSymbolicLink(target) || !Files.isSameFile(source, target))) {
      throw new IOException(target + " exists, so the export stays in " + source);
    }
    temporaryFiles.replaceFile(
        source.resolve(NEXT_MARKER_FILE_NAME),
        ExportMarker.readFrom(source).withRepository(renamed).encodeJson());
    moveDirectory(source, target);
    DurableFiles.rename(
        target.resolve(NEXT_MARKER_FILE_NAME), target.resolve(ExportMarker.FILE_NAME));
  }

  /**
   * Moves an export to the archive, from which {@link #unarchiveExport} takes it back. One that was
   * archived earlier gets a random suffix.
   */
  ExportResult archiveExport(RepositoryIdentity repository) throws IOException {
    Path archivePath = getArchivePath(repository.id());
    if (DurableFiles.exists(archivePath)) {
      moveDirectory(archivePath, getArchivePath(repository.id() + "-" + RandomIds.generateId()));
    }
    moveDirectory(getPath(repository), archivePath);
    return ExportResult.create(repository, archivePath, ExportResult.Status.ARCHIVED);
  }

  /**
   * Returns a path that keeps {@code snapshot}, the current version of the export in {@code
   * directory}, through later updates. A repeat finds the same path.
   */
  Path preserveVersion(RepositoryIdentity repository, Path directory, RefSnapshot snapshot)
      throws IOException {
    return switch (format) {
      case BUNDLE -> new BundleChain(directory, temporaryFiles).getLastBundle();
      case BARE -> {
        Path archivePath = getArchivePath(repository.id() + "-" + snapshot.hashRefs());
        if (!DurableFiles.exists(archivePath)) {
          copyDirectory(directory, archivePath);
        }
        yield archivePath;
      }
    };
  }

  /** Keeps HEAD and the refs of {@code snapshot} in a file. A bundle already has them. */
  void preserveRefs(Path directory, RefSnapshot snapshot) throws IOException {
    if (format == ExportFormat.BARE) {
      byte[] content =
          Bytes.concat(
              ("ref: " + snapshot.headTarget() + "\n").getBytes(StandardCharsets.ISO_8859_1),
              snapshot.encodeRefs());
      temporaryFiles.replaceFile(
          directory.resolve(REFS_FILE_PREFIX + Hashing.sha256().hashBytes(content)), content);
    }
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
    ExportMarker.readFrom(archivePath)
        .withRepository(repository)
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

  /** Returns the repository in the marker of {@code path}, after completing a rename to it. */
  private RepositoryIdentity recoverOwner(Path path) throws IOException {
    RepositoryIdentity owner = ExportMarker.readFrom(path).repository();
    Path nextFile = path.resolve(NEXT_MARKER_FILE_NAME);
    if (path.equals(getPath(owner)) || !DurableFiles.exists(nextFile)) {
      return owner;
    }
    RepositoryIdentity nextOwner = JsonFiles.read(nextFile, ExportMarker.class).repository();
    if (!path.equals(getPath(nextOwner)) || Files.isSymbolicLink(path)) {
      return owner;
    }
    DurableFiles.rename(nextFile, path.resolve(ExportMarker.FILE_NAME));
    return nextOwner;
  }

  private Path getArchivePath(String key) {
    return root.resolve(STATE_DIRECTORY_NAME, "archive", key + format.getDirectorySuffix());
  }

  /** Atomically and durably creates {@code target}. */
  private void copyDirectory(Path source, Path target) throws IOException {
    Path temporaryPath = temporaryFiles.allocatePath();
    try (Stream<Path> paths = Files.walk(source, FileVisitOption.FOLLOW_LINKS)) {
      List<Path> copies = new ArrayList<>();
      for (Path path : paths.toList()) {
        copies.add(Files.copy(path, temporaryPath.resolve(source.relativize(path))));
      }
      DurableFiles.sync(copies);
      moveDirectory(temporaryPath, target);
    } finally {
      DurableFiles.deleteRecursively(temporaryPath);
    }
  }

  private static void moveDirectory(Path source, Path target) throws IOException {
    DurableFiles.createDirectories(DurableFiles.getParent(target));
    DurableFiles.rename(source, target);
  }
}
