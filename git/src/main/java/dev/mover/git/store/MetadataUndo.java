package dev.mover.git.store;

import com.google.common.io.MoreFiles;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the state file, the refs and HEAD of a replica while a restore writes new ones, so that a
 * crash leaves one of the two versions. The older packs must stay until {@link #discardSavedFiles}.
 *
 * <p>The state file leaves first and returns last. Whenever the replica has a state record, the
 * saved files are therefore obsolete.
 */
final class MetadataUndo {
  private final RepositoryFiles files;
  private final Path directory;
  private final Path undoDirectory;

  /** Once this exists, every older file is saved, and those in the replica are the restore's. */
  private final Path completionMarker;

  MetadataUndo(RepositoryFiles files) {
    this.files = files;
    directory = files.getDirectory();
    undoDirectory = directory.resolve("mover-undo");
    completionMarker = undoDirectory.resolve("mover-complete");
  }

  /** Moves everything but the objects and {@code retainedFile} out of the replica. */
  void saveFilesExcept(@Nullable Path retainedFile) throws IOException {
    discardSavedFiles();
    DurableFiles.createDirectories(undoDirectory);
    moveFiles(List.of(directory.resolve(StateFile.FILE_NAME)), undoDirectory);
    moveFiles(
        listMetadata().stream().filter(path -> !path.equals(retainedFile)).toList(), undoDirectory);
    Files.createFile(completionMarker);
    DurableFiles.syncDirectory(undoDirectory);
  }

  void discardSavedFiles() throws IOException {
    if (DurableFiles.exists(undoDirectory)) {
      DurableFiles.deleteRecursively(undoDirectory);
      DurableFiles.syncDirectory(directory);
    }
  }

  /** Rolls back a restore that a crash interrupted before its state record. Can be repeated. */
  void recoverFiles() throws IOException {
    if (!DurableFiles.isDirectory(undoDirectory)) {
      return;
    }
    Path savedStateFile = undoDirectory.resolve(StateFile.FILE_NAME);
    if (files.recoverManifest() == null && DurableFiles.exists(savedStateFile)) {
      if (DurableFiles.exists(completionMarker)) {
        for (Path path : listMetadata()) {
          DurableFiles.deleteRecursively(path);
        }
        DurableFiles.syncDirectory(directory);
        Files.delete(completionMarker);
        DurableFiles.syncDirectory(undoDirectory);
      }
      moveFiles(
          MoreFiles.listFiles(undoDirectory).stream()
              .filter(path -> !path.equals(savedStateFile))
              .toList(),
          directory);
      moveFiles(List.of(savedStateFile), directory);
    }
    discardSavedFiles();
  }

  private List<Path> listMetadata() throws IOException {
    return MoreFiles.listFiles(directory).stream()
        .filter(path -> !path.equals(undoDirectory))
        .filter(path -> !files.getPacks().getDirectory().startsWith(path))
        .toList();
  }

  private void moveFiles(List<Path> paths, Path targetDirectory) throws IOException {
    for (Path path : paths) {
      Files.move(path, targetDirectory.resolve(path.getFileName()), StandardCopyOption.ATOMIC_MOVE);
    }
    DurableFiles.sync(List.of(undoDirectory, directory));
  }
}
