package dev.mover.cli.exporter;

import dev.mover.runtime.RandomIds;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** The directory of a run's incomplete files. The next run deletes what a killed one has left. */
record TemporaryFiles(Path directory) {
  Path allocatePath() {
    return directory.resolve(RandomIds.generateId());
  }

  /** Atomically and durably creates or replaces {@code file}. */
  void replaceFile(Path file, byte[] content) throws IOException {
    commitFile(Files.write(allocatePath(), content), file);
  }

  /** Flushes {@code temporaryPath} and durably renames it to {@code target}. */
  void commitFile(Path temporaryPath, Path target) throws IOException {
    DurableFiles.syncFile(temporaryPath);
    Files.move(temporaryPath, target, StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.syncDirectory(DurableFiles.getParent(target));
  }
}
