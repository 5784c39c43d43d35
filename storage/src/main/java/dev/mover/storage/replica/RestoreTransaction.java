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
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a restore atomic. Every restore of a replica's files runs in one.
 *
 * <pre>
 * the replica        is written in   intent record   commit                    after a crash
 * is new and small   incoming/       none            one sync, then renames    discarded
 * is damaged, and    incoming/       rebase/ID       a rename to rebase/,      completed if the path is free,
 * ahead of a source                                  and then to its path      and discarded otherwise
 * any other          its own path    incomplete/ID   the format's state file   resumed, or undone by the format
 * </pre>
 *
 * <p>A restore in place can resume and relay, and writes only the difference. Each replica's lock
 * is held until its commit is durable, so nothing else reports it earlier. The failure of one
 * replica affects no other.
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

  /** Completes or discards what a crash has left. Precedes the first transaction. */
  static void recoverTransactions(ReplicaLayout layout) throws IOException {
    if (DurableFiles.isDirectory(layout.getRebaseDirectory())) {
      for (Path entry : MoreFiles.listFiles(layout.getRebaseDirectory())) {
        Optional<Path> target =
            ReplicaLayout.parseName(String.valueOf(entry.getFileName())).map(layout::locateReplica);
        if (target.isPresent() && Files.notExists(target.get())) {
          DurableFiles.rename(entry, target.get());
        } else if (target.isPresent()) {
          layout.moveToTrash(entry);
        }
      }
    }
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

    ResourceSpec spec = replica.getRecord().getSpec();
    writtenReplicas.put(
        replica, context.getStore(spec).writeReplica(stageReplica(replica), spec, source));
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

  /** Returns the path of the new files of {@code replica}, which the caller has locked. */
  Path stageReplica(Replica replica) {
    unrenamedReplicas.add(replica);
    return getIncomingPath(replica);
  }

  /** Replaces the files of {@code replica} with the staged ones, which must be durable. */
  void commitReplacement(Replica replica) throws IOException {
    ReplicaLayout layout = context.layout();
    DurableFiles.createDirectories(layout.getRebaseDirectory());
    Path committed = layout.getRebaseDirectory().resolve(Copies.formatId(replica.getId()));
    Path target = layout.locateReplica(replica.getId());
    Files.move(getIncomingPath(replica), committed, ATOMIC_MOVE);
    try {
      DurableFiles.syncDirectory(layout.getRebaseDirectory());
      DurableFiles.syncDirectory(directory);
      layout.moveToTrash(target);
      Failpoints.reach("storage.installRebase");
      DurableFiles.rename(committed, target);
    } catch (IOException e) {
      throw Fatal.halt("cannot replace the replica at " + target, e);
    }
  }

  /**
   * Precedes the first modification of the files of {@code replica}, which the caller has locked.
   */
  void beginInPlace(Replica replica) throws IOException {
    context.incompleteMarkers().addMarker(replica.getId());
  }

  /** Follows the durable state file of {@code replica}. */
  void commitInPlace(Replica replica) {
    context.incompleteMarkers().removeMarker(replica.getId());
  }

  /** Discards what was staged and not committed, and releases the replicas. */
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
