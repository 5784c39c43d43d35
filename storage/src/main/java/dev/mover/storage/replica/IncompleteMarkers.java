package dev.mover.storage.replica;

import dev.mover.protocol.CopyId;
import dev.mover.protocol.namespace.Copies;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds an empty file for each replica that this member is creating or restoring, from before its
 * first modification until its state file is durable. A marker explains a directory that does not
 * open. Without one, another program or a disk fault has removed the state.
 */
final class IncompleteMarkers {
  private static final Logger LOG = LoggerFactory.getLogger(IncompleteMarkers.class);

  private final ReplicaLayout layout;
  private final Path directory;

  IncompleteMarkers(ReplicaLayout layout) throws IOException {
    this.layout = layout;
    directory = layout.getMarkerDirectory();
    if (!DurableFiles.exists(directory)) {
      markEarlierReplicas();
    }
  }

  /**
   * A new replica's marker is not synced: a journaling file system commits it before the replica's
   * directory, and if it were lost, the directory would only be kept needlessly.
   */
  void addMarker(CopyId id) throws IOException {
    if (!hasMarker(id)) {
      Files.createFile(getPath(id));
      if (DurableFiles.exists(layout.locateReplica(id))) {
        DurableFiles.syncDirectory(directory);
      }
    }
  }

  boolean hasMarker(CopyId id) throws IOException {
    return DurableFiles.exists(getPath(id));
  }

  /** A marker that survives a failure or a crash is removed when the replica is next opened. */
  void removeMarker(CopyId id) {
    try {
      if (!DurableFiles.isAbsent(getPath(id))) {
        Files.deleteIfExists(getPath(id));
      }
    } catch (IOException e) {
      LOG.warn("Cannot delete {}: {}", getPath(id), e.toString());
    }
  }

  /** Releases before 0.3.0 wrote no markers. The rename makes this migration atomic. */
  private void markEarlierReplicas() throws IOException {
    Path temporaryDirectory = directory.resolveSibling(directory.getFileName() + ".tmp");
    DurableFiles.createDirectories(temporaryDirectory);
    for (Path entry : layout.listEntries()) {
      Optional<CopyId> id = ReplicaLayout.parseEntry(entry);
      if (id.isPresent() && isUnfinishedEarlierReplica(entry)) {
        Files.write(temporaryDirectory.resolve(Copies.formatId(id.get())), new byte[0]);
      }
    }
    DurableFiles.syncDirectory(temporaryDirectory);
    DurableFiles.rename(temporaryDirectory, directory);
  }

  /**
   * Those releases wrote a volume's {@code state} last. A repository had only objects, until its
   * {@code HEAD} and an empty {@code mover-state} were written together. An unreadable entry gets
   * no marker.
   */
  private static boolean isUnfinishedEarlierReplica(Path entry) {
    try {
      Optional<BasicFileAttributes> repositoryState =
          DurableFiles.findAttributes(entry.resolve("mover-state"));
      return repositoryState.isPresent()
          ? repositoryState.get().size() == 0
          : !DurableFiles.exists(entry.resolve("state"))
              && !DurableFiles.exists(entry.resolve("HEAD"));
    } catch (IOException e) {
      LOG.warn("Cannot examine {}: {}", entry, e.toString());
      return false;
    }
  }

  private Path getPath(CopyId id) {
    return directory.resolve(Copies.formatId(id));
  }
}
