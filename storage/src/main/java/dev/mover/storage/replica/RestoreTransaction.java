package dev.mover.storage.replica;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.google.common.base.Preconditions;
import com.google.common.io.MoreFiles;
import dev.mover.protocol.ResourceSpec;
import dev.mover.protocol.namespace.Copies;
import dev.mover.runtime.failure.Failpoints;
import dev.mover.runtime.failure.Fatal;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.storage.spi.SnapshotSource;
import dev.mover.storage.spi.UnsyncedReplica;
import dev.mover.storage.spi.VersionedDigest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates the replicas of many STAGING copies with one sync of their files.
 *
 * <p>Each is written in {@code incoming}, and renamed to its path once all are durable. A crash
 * therefore leaves a complete replica or none, and the next start deletes what {@code incoming}
 * holds. A replica's lock is held until its rename is durable, so nothing else reports it earlier.
 * The failure of one replica affects no other.
 */
public final class RestoreTransaction implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RestoreTransaction.class);

  private final ReplicaContext context;
  private final Path directory;
  private final Set<Replica> lockedReplicas = ConcurrentHashMap.newKeySet();
  private final Map<Replica, UnsyncedReplica> writtenReplicas = new ConcurrentHashMap<>();

  /** The locked replicas that may have an entry in {@link #directory}. */
  private final Set<Replica> unrenamedReplicas = ConcurrentHashMap.newKeySet();

  RestoreTransaction(ReplicaContext context) {
    this.context = context;
    directory = context.layout().getIncomingDirectory();
  }

  /** Moves what a crash has left to the trash. Precedes the first transaction. */
  static void recoverDirectory(ReplicaLayout layout) throws IOException {
    DurableFiles.createDirectories(layout.getIncomingDirectory());
    for (Path entry : MoreFiles.listFiles(layout.getIncomingDirectory())) {
      layout.moveToTrash(entry);
    }
  }

  /**
   * Locks {@code replica} until {@link #close}. A member that the move then leaves behind still
   * completes it, instead of repairing it later.
   *
   * @throws ReplicaUnavailableException if it is in use, has files or a fault, or is not STAGING
   */
  public void addReplica(Replica replica) throws ReplicaUnavailableException {
    replica.getRewriter().lockAbsentReplica();
    lockedReplicas.add(replica);
    context.rewrittenReplicas().add(replica);
  }

  /** Writes and verifies the files of a replica that has been added. Thread-safe. */
  public void writeReplica(Replica replica, SnapshotSource source) throws IOException {
    Preconditions.checkArgument(lockedReplicas.contains(replica), "the replica was not added");

    unrenamedReplicas.add(replica);
    ResourceSpec spec = replica.getRecord().getSpec();
    writtenReplicas.put(
        replica, context.getStore(spec).writeReplica(getIncomingPath(replica), spec, source));
  }

  /** Makes the written replicas durable at their paths, and returns the state of each. */
  public Map<Replica, VersionedDigest> commitReplicas() throws IOException {
    DurableFiles.sync(
        writtenReplicas.values().stream().flatMap(written -> written.paths().stream()).toList());
    Failpoints.reach("storage.restoreTransaction.synced");
    Path copiesDirectory = context.layout().getCopiesDirectory();
    Map<Replica, VersionedDigest> states = new HashMap<>();
    writtenReplicas.forEach(
        (replica, written) -> {
          Path path = getIncomingPath(replica);
          try {
            Files.move(path, copiesDirectory.resolve(path.getFileName()), ATOMIC_MOVE);
            unrenamedReplicas.remove(replica);
            states.put(replica, written.state());
          } catch (IOException e) {
            LOG.warn("Cannot rename {}: {}", path, e.toString());
          }
        });
    if (!states.isEmpty()) {
      syncRenames(copiesDirectory);
    }
    writtenReplicas.forEach(
        (replica, written) -> {
          if (states.containsKey(replica)) {
            replica.getRewriter().recordNewFiles(written.state().version(), written.sizeBytes());
          }
        });
    return states;
  }

  /** Discards what was not committed, and releases the replicas. */
  @Override
  public void close() {
    for (Replica replica : unrenamedReplicas) {
      try {
        DurableFiles.deleteRecursively(getIncomingPath(replica));
      } catch (IOException e) {
        LOG.warn("Cannot delete {}: {}", getIncomingPath(replica), e.toString());
      }
    }
    for (Replica replica : lockedReplicas) {
      context.rewrittenReplicas().remove(replica);
      replica.getRewriter().unlockReplica();
    }
  }

  /** After a failure, the next open would take a replica for durable although its name is not. */
  private void syncRenames(Path copiesDirectory) {
    try {
      DurableFiles.syncDirectory(copiesDirectory);
      DurableFiles.syncDirectory(directory);
    } catch (IOException e) {
      throw Fatal.halt("cannot flush " + copiesDirectory, e);
    }
  }

  private Path getIncomingPath(Replica replica) {
    return directory.resolve(Copies.formatId(replica.getId()));
  }
}
