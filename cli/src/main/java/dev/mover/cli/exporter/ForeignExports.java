package dev.mover.cli.exporter;

import dev.mover.runtime.file.DurableFiles;
import dev.mover.runtime.file.JsonFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * The exports that another cluster wrote. The absence of their ids from this cluster does not show
 * a deletion, because a restore assigns new ids and may be unfinished.
 */
public record ForeignExports(Set<String> ids) {
  public ForeignExports {
    Objects.requireNonNull(ids, "ids is required");
  }

  static ForeignExports readFrom(Path file) throws IOException {
    return DurableFiles.exists(file)
        ? JsonFiles.read(file, ForeignExports.class)
        : new ForeignExports(Set.of());
  }

  /** Stores {@code newIds} in {@code file}, unless they equal {@link #ids}. */
  void replaceIds(Path file, Set<String> newIds) throws IOException {
    if (!newIds.equals(ids)) {
      JsonFiles.write(file, new ForeignExports(new TreeSet<>(newIds)));
    }
  }
}
