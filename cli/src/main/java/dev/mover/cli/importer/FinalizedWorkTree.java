package dev.mover.cli.importer;

import dev.mover.runtime.file.DurableFiles;
import dev.mover.runtime.file.JsonFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The destination of a linked work tree that shares the {@link SourceFence} of another work tree.
 *
 * @param refsFingerprint of the work tree's refs and HEAD, which the destination has received
 */
public record FinalizedWorkTree(String url, String resourceId, String refsFingerprint) {
  public FinalizedWorkTree {
    Objects.requireNonNull(url, "url is required");
    Objects.requireNonNull(resourceId, "resourceId is required");
    Objects.requireNonNull(refsFingerprint, "refsFingerprint is required");
  }

  /** Returns null if {@code file} is absent. */
  static @Nullable FinalizedWorkTree readFrom(Path file) throws IOException {
    return DurableFiles.exists(file) ? JsonFiles.read(file, FinalizedWorkTree.class) : null;
  }

  void writeTo(Path file) throws IOException {
    if (!equals(readFrom(file))) {
      DurableFiles.createDirectories(DurableFiles.getParent(file));
      JsonFiles.write(file, this);
    }
  }
}
