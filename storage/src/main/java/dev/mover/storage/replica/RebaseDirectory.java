package dev.mover.storage.replica;

import com.google.common.io.MoreFiles;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.namespace.Copies;
import dev.mover.runtime.failure.Failpoints;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Holds a replica while it is built beside the damaged one that it will replace.
 *
 * <p>The damaged replica leaves its path only once the new one is durable. So after a crash, an
 * entry here is complete if that path is free, and is not needed otherwise.
 */
final class RebaseDirectory {
  private final ReplicaLayout layout;
  private final Path directory;

  /** Completes or undoes what a crash interrupted. */
  RebaseDirectory(ReplicaLayout layout) throws IOException {
    this.layout = layout;
    directory = layout.getRebaseDirectory();
    if (DurableFiles.isDirectory(directory)) {
      for (Path entry : MoreFiles.listFiles(directory)) {
        Optional<CopyId> id = ReplicaLayout.parseName(String.valueOf(entry.getFileName()));
        if (id.isPresent() && Files.notExists(layout.locateReplica(id.get()))) {
          DurableFiles.rename(entry, layout.locateReplica(id.get()));
        } else if (id.isPresent()) {
          layout.moveToTrash(entry);
        }
      }
    }
  }

  /** Returns the path at which the new replica is built. */
  Path preparePath(CopyId id) throws IOException {
    DurableFiles.createDirectories(directory);
    return getPath(id);
  }

  /** Replaces the damaged replica with the new one, which must be durable. */
  void installReplica(CopyId id) throws IOException {
    Path target = layout.locateReplica(id);
    layout.moveToTrash(target);
    Failpoints.reach("storage.installRebase");
    DurableFiles.rename(getPath(id), target);
  }

  void discardReplica(CopyId id) throws IOException {
    DurableFiles.deleteRecursively(getPath(id));
  }

  private Path getPath(CopyId id) {
    return directory.resolve(Copies.formatId(id));
  }
}
