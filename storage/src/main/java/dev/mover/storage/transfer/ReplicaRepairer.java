package dev.mover.storage.transfer;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.InspectRequest;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.ReplicaReport;
import dev.mover.protocol.namespace.Copies;
import dev.mover.rpc.NamespaceLocator;
import dev.mover.runtime.ParallelTasks;
import dev.mover.runtime.WorkerThreads;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.replica.DeviceErrors;
import dev.mover.storage.replica.DiskSpace;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaSet;
import dev.mover.storage.replica.ReplicaUnavailableException;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores this member's incomplete and damaged replicas from the other members. Damage that is
 * found in a sealed copy is evidence of divergence and is left as it is.
 */
public final class ReplicaRepairer {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaRepairer.class);
  private static final int CONCURRENCY = 16;
  private static final Duration LEADERSHIP_TRANSFER_DELAY = Duration.ofSeconds(2);

  private final NamespaceGroup group;
  private final ReplicaSet replicas;
  private final NamespaceLocator namespaces;
  private final DiskSpace diskSpace;
  private final Semaphore permits = new Semaphore(CONCURRENCY);
  private final Set<Replica> runningRepairs = ConcurrentHashMap.newKeySet();
  private final Queue<CopyId> scheduledChecks = new ConcurrentLinkedQueue<>();

  public ReplicaRepairer(
      NamespaceGroup group, ReplicaSet replicas, NamespaceLocator namespaces, DiskSpace diskSpace) {
    this.diskSpace = diskSpace;
    this.namespaces = namespaces;
    this.group = group;
    this.replicas = replicas;
  }

  /** Returns whether {@code replica} has a fault that a restore should remove. */
  public static boolean needsRepair(Replica replica) {
    CopyRecord record = replica.getRecord();
    return replica.getFault().filter(fault -> !fault.isDivergence(record)).isPresent()
        && needsData(record, replica);
  }

  /** Has the replicas verified once the member is ready, which detects their faults again. */
  public void scheduleChecks(List<CopyId> ids) {
    scheduledChecks.addAll(ids);
  }

  public void runScheduledChecks() {
    for (CopyId id = scheduledChecks.poll(); id != null; id = scheduledChecks.poll()) {
      replicas.findReplica(id).ifPresent(Scrubber::verifyReplica);
    }
  }

  public long getBacklogCount() {
    return replicas.getFaultyReplicas().stream().filter(ReplicaRepairer::needsRepair).count();
  }

  /** Starts a repair of each replica that needs one and has none running. */
  public void startRepairs() {
    if (!group.getStatus().ready() || diskSpace.isCritical()) {
      return;
    }
    List<Replica> faultyReplicas = new ArrayList<>(replicas.getFaultyReplicas());
    Collections.shuffle(faultyReplicas);
    for (Replica replica : faultyReplicas) {
      if (needsRepair(replica) && runningRepairs.add(replica)) {
        permits.acquireUninterruptibly();
        WorkerThreads.startTask(() -> repairReplica(replica));
      }
    }
  }

  /**
   * Makes each replica durable at the version of its record in {@code records} or a later one,
   * copying from {@code peer} only those that are behind. A replica that the peer cannot supply
   * either is repaired later.
   */
  public void catchUpReplicas(List<CopyRecord> records, NodeAddress peer) throws IOException {
    diskSpace.checkSpaceForReplication(0);
    ParallelTasks.runAll(
        records.stream().filter(record -> record.getState() != CopyState.DELETED).toList(),
        CONCURRENCY,
        record -> {
          Replica replica = replicas.getOrAddReplica(record);
          if (record.getVersion() > 0
              && needsData(record, replica)
              && !flushUpTo(replica, record.getVersion())) {
            try {
              RemoteSnapshot.restoreReplica(
                  group.getClient(),
                  replica,
                  peer,
                  record.getId(),
                  record.getVersion(),
                  version -> version >= record.getVersion(),
                  diskSpace::checkSpaceForReplication);
            } catch (IOException e) {
              if (!(e instanceof RemoteSnapshot.NoReplicaException
                  || RemoteSnapshot.isCorruption(e))) {
                throw e;
              }
              scheduledChecks.add(record.getId());
            }
          }
        });
  }

  /**
   * An old copy is brought up to its sealed version, but is not copied to a member that lacks it.
   */
  private static boolean needsData(CopyRecord record, Replica replica) {
    return switch (record.getState()) {
      case ACTIVE, PAUSED -> true;
      case STAGING -> Copies.isVerified(record);
      case SEALED, RETIRED, QUARANTINED -> Files.exists(replica.getPath());
      case ABSENT, DIVERGED, DELETED, UNRECOGNIZED -> false;
    };
  }

  /** Returns whether the replica is durable at {@code version} or a later one. */
  private static boolean flushUpTo(Replica replica, long version) {
    if (replica.getFlushedVersion() >= version) {
      return true;
    }
    try {
      replica.flush();
      return replica.getFlushedVersion() >= version;
    } catch (ReplicaUnavailableException e) {
      return false;
    }
  }

  private void repairReplica(Replica replica) {
    try {
      CopyRecord record = replica.getRecord();
      if (!restoreFromAny(replica, group.getPeers(), record.getId())
          && Copies.isCurrent(record)
          && record.hasPredecessor()) {
        // The sweep keeps the old copy meanwhile, and the unapplied changes bring it up to date.
        restoreFromAny(
            replica,
            namespaces.getMembers(record.getPredecessor().getNamespace()),
            Copies.getPredecessorId(record));
      }
    } finally {
      runningRepairs.remove(replica);
      permits.release();
    }
  }

  /** Returns false if the replica still needs a repair. */
  @CanIgnoreReturnValue
  private boolean restoreFromAny(Replica replica, List<NodeAddress> members, CopyId sourceCopy) {
    TransferObserver observer = new LeadershipHandover(replica);
    for (NodeAddress member : members) {
      try {
        if (needsRepair(replica)) {
          long requiredVersion = replica.getRecord().getVersion();
          RemoteSnapshot.restoreReplica(
              group.getClient(),
              replica,
              member,
              sourceCopy,
              sourceCopy.equals(replica.getId()) ? requiredVersion : replica.getRedoBaseVersion(),
              version -> version >= requiredVersion,
              observer);
          LOG.info("Repaired {} from node {}", replica.getPath(), member.getNodeId());
        }
        return true;
      } catch (IOException e) {
        LOG.debug("Cannot repair {} from node {}", replica.getPath(), member.getNodeId(), e);
        if (DeviceErrors.isDeviceError(e)) {
          discardIfIntactElsewhere(replica, member, sourceCopy);
        }
      }
    }
    return false;
  }

  /** A restore reads the files that it reuses, so it cannot repair an unreadable sector. */
  private void discardIfIntactElsewhere(Replica replica, NodeAddress member, CopyId sourceCopy) {
    InspectRequest.Builder inspection =
        InspectRequest.newBuilder().setCopy(sourceCopy).setDepth(InspectRequest.Depth.CONTENT);
    try {
      ReplicaReport report =
          group.inspectReplica(member, inspection.build(), NamespaceGroup.BULK_CALL_TIMEOUT);
      if (report.getCondition() == ReplicaReport.Condition.INTACT) {
        LOG.warn(
            "Discarding {} after EIO; node {} has an intact replica",
            replica.getPath(),
            member.getNodeId());
        replica.discardDamagedFiles();
      }
    } catch (IOException e) {
      LOG.warn("Cannot discard {}: {}", replica.getPath(), e.getMessage());
    }
  }

  /**
   * Only the leader serves a copy, so a leader whose repair takes long lets another member lead.
   */
  private final class LeadershipHandover implements TransferObserver {
    private final Replica replica;
    private final long deadlineNanos = System.nanoTime() + LEADERSHIP_TRANSFER_DELAY.toNanos();
    private final AtomicBoolean isAttempted = new AtomicBoolean();

    LeadershipHandover(Replica replica) {
      this.replica = replica;
    }

    @Override
    public void recordReceivedBytes(int byteCount) throws IOException {
      diskSpace.checkSpaceForReplication(byteCount);
      if (System.nanoTime() - deadlineNanos > 0
          && Copies.isCurrent(replica.getRecord())
          && group.getStatus().leader()
          && !isAttempted.getAndSet(true)) {
        for (NodeAddress peer : group.getPeers()) {
          try {
            group.getLog().transferLeadership(peer.getNodeId());
            return;
          } catch (IOException e) {
            LOG.info("Cannot transfer leadership to node {}: {}", peer.getNodeId(), e.getMessage());
          }
        }
      }
    }
  }
}
