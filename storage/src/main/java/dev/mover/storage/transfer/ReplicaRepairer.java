package dev.mover.storage.transfer;

import com.google.common.collect.MapMaker;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.InspectRequest;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.ReplicaReport;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.replica.ReplicaState;
import dev.mover.protocol.replica.ReplicaState.RepairSource;
import dev.mover.rpc.service.NamespaceLocator;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.concurrent.WorkerThreads;
import dev.mover.runtime.failure.Failpoints;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.replica.DeviceErrors;
import dev.mover.storage.replica.DiskSpace;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaSet;
import dev.mover.storage.replica.ReplicaUnavailableException;
import dev.mover.storage.replica.SpacePriority;
import dev.mover.storage.spi.CopyStore;
import dev.mover.storage.spi.InsufficientSpaceException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repairs this member's faulty replicas from the sources that {@link ReplicaState} lists. */
public final class ReplicaRepairer {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaRepairer.class);
  private static final int CONCURRENCY = 16;

  /**
   * A repair that may read much data before it fails is tried again only after this multiple of the
   * time that it took.
   */
  private static final int RETRY_DELAY_FACTOR = 4;

  private static final long MAX_RETRY_DELAY_NANOS = Duration.ofMinutes(10).toNanos();

  private interface RepairStep {
    void run() throws IOException;
  }

  private final NamespaceGroup group;
  private final ReplicaSet replicas;
  private final RelayService relays;
  private final NamespaceLocator namespaces;
  private final DiskSpace diskSpace;
  private final Semaphore permits = new Semaphore(CONCURRENCY);
  private final Set<Replica> runningRepairs = ConcurrentHashMap.newKeySet();
  private final Map<Replica, Long> retryNanos = new MapMaker().weakKeys().makeMap();
  private final Set<Replica> reportedShortages =
      Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());
  private final Queue<CopyId> scheduledChecks = new ConcurrentLinkedQueue<>();

  /** Tried first, so that a silent member does not delay the repair of every replica. */
  private volatile NodeAddress lastSource = NodeAddress.getDefaultInstance();

  public ReplicaRepairer(
      NamespaceGroup group,
      ReplicaSet replicas,
      RelayService relays,
      NamespaceLocator namespaces,
      DiskSpace diskSpace) {
    this.relays = relays;
    this.diskSpace = diskSpace;
    this.namespaces = namespaces;
    this.group = group;
    this.replicas = replicas;
    replicas.setTermSuppliers(
        this::getCurrentTerm,
        () -> group.getLog().getApplyingTerm(),
        term -> group.getLog().getHistory(term));
  }

  /** Has the replicas verified once the member is ready, which detects their faults again. */
  public void scheduleChecks(List<CopyId> ids) {
    scheduledChecks.addAll(ids);
  }

  /**
   * Returns the replicas that a restart must check: the faulty ones, those not yet checked, and
   * those that must be open to finish a repack.
   */
  public Set<CopyId> listSuspectReplicas() {
    // A check records its fault before it leaves the queue.
    Set<CopyId> ids = new LinkedHashSet<>(scheduledChecks);
    replicas.getFaultyReplicas().forEach(replica -> ids.add(replica.getId()));
    replicas.getOpenReplicas().stream()
        .filter(Replica::hasReplacedFiles)
        .forEach(replica -> ids.add(replica.getId()));
    return ids;
  }

  /** One caller at a time. */
  public void runScheduledChecks() throws IOException {
    for (CopyId id = scheduledChecks.peek(); id != null; id = scheduledChecks.peek()) {
      try {
        Failpoints.reach("storage.scheduledCheck");
        replicas.findReplica(id).ifPresent(Scrubber::verifyReplica);
      } finally {
        scheduledChecks.remove();
      }
    }
  }

  public long getBacklogCount() {
    return replicas.getFaultyReplicas().stream().filter(Replica::needsRepair).count();
  }

  /** Starts a repair of each replica that needs one and has none running. */
  public void startRepairs() {
    if (!group.getStatus().ready() || !diskSpace.hasSpace(SpacePriority.REPLICATION)) {
      return;
    }
    List<Replica> faultyReplicas = new ArrayList<>(replicas.getFaultyReplicas());
    Collections.shuffle(faultyReplicas);
    for (Replica replica : faultyReplicas) {
      if (replica.needsRepair() && runningRepairs.add(replica)) {
        permits.acquireUninterruptibly();
        WorkerThreads.startTask(() -> repairReplica(replica));
      }
    }
  }

  /**
   * Makes each replica durable at the version of its record in {@code records} or a later one,
   * copying from {@code peer} only those that are behind. A replica that the peer cannot supply
   * either, or whose files cannot be saved or overwritten, is returned for a later repair.
   */
  public List<CopyId> catchUpReplicas(List<CopyRecord> records, NodeAddress peer)
      throws IOException {
    Queue<CopyId> skippedIds = new ConcurrentLinkedQueue<>();
    diskSpace.checkSpace(SpacePriority.REPLICATION, 0);
    ParallelTasks.runAll(
        records.stream().filter(record -> record.getState() != CopyState.DELETED).toList(),
        CONCURRENCY,
        record -> {
          Replica replica = replicas.getOrAddReplica(record);
          replica.getRewriter().getHistory().invalidateLostWrites(getCurrentTerm());
          if (record.getVersion() > 0
              && ReplicaState.needsData(record, replica.hasDirectory())
              && !flushUpTo(replica, record.getVersion())) {
            try {
              RemoteSnapshot.restoreReplica(
                  relays,
                  replica,
                  preferMember(peer, group.getPeers()),
                  record.getId(),
                  record.getVersion(),
                  version -> version >= record.getVersion(),
                  byteCount -> diskSpace.checkSpace(SpacePriority.REPLICATION, byteCount));
            } catch (IOException e) {
              if (DeviceErrors.isUnusableFile(e)) {
                replica.reportUnusableFiles(e);
              } else if (!isSourceUnusable(e) && !(e instanceof InsufficientSpaceException)) {
                throw e;
              }
              skippedIds.add(record.getId());
            }
          }
        });
    return List.copyOf(skippedIds);
  }

  private int getCurrentTerm() {
    return Math.toIntExact(group.getStatus().term());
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
      if (!confirmBeforeSeal(replica)) {
        return;
      }
      long nowNanos = System.nanoTime();
      boolean isRetryDue = nowNanos - retryNanos.getOrDefault(replica, nowNanos) >= 0;
      long costNanos = 0;
      List<IOException> peerFailures = new ArrayList<>();
      for (RepairSource source : replica.getState().listRepairSources(replica.hasDirectory())) {
        boolean isCostly = source != RepairSource.PEERS || replica.getState().needsVerifiedSource();
        long startNanos = System.nanoTime();
        if ((isRetryDue || !isCostly) && tryRepair(replica, source, peerFailures::add)) {
          retryNanos.remove(replica);
          reportedShortages.remove(replica);
          return;
        }
        costNanos += isCostly ? System.nanoTime() - startNanos : 0;
      }
      if (isRetryDue) {
        long startNanos = System.nanoTime();
        if (tryReconstruction(replica, peerFailures)) {
          retryNanos.remove(replica);
          reportedShortages.remove(replica);
          return;
        }
        costNanos += System.nanoTime() - startNanos;
        replica.recordFailedRepair();
        reportSpaceShortage(replica, peerFailures);
        retryNanos.put(
            replica,
            System.nanoTime() + Math.min(RETRY_DELAY_FACTOR * costNanos, MAX_RETRY_DELAY_NANOS));
        if (isUnrepairable(replica, peerFailures)) {
          replica.abandonRepair();
        }
      }
    } finally {
      runningRepairs.remove(replica);
      permits.release();
    }
  }

  private void reportSpaceShortage(Replica replica, List<IOException> failures) {
    for (IOException failure : failures) {
      if (failure instanceof InsufficientSpaceException && reportedShortages.add(replica)) {
        LOG.error(
            "Cannot repair {}: {}. Free that space, or move the directory to another file system",
            replica.getPath(),
            failure.getMessage());
      }
    }
  }

  /** Returns false if the fault may be a modification of an old copy, which must stay on disk. */
  private boolean confirmBeforeSeal(Replica replica) {
    ReplicaState state = replica.getState();
    if (state.needsSealCheck() && SealCheck.isUnsealedAtLeader(group, replica.getId())) {
      replica.confirmBeforeSeal(Objects.requireNonNull(state.fault()));
    }
    return !replica.getState().needsSealCheck();
  }

  /**
   * Returns whether every other member has answered that it cannot supply the copy, or the local
   * files cannot take it, and some replica is corrupt. If none is, the others may only have
   * unlinked theirs.
   */
  private boolean isUnrepairable(Replica replica, List<IOException> peerFailures) {
    return peerFailures.size() == group.getPeers().size()
        && peerFailures.stream()
            .allMatch(e -> isSourceUnusable(e) || DeviceErrors.isUnusableFile(e))
        && (replica.getState().isCorrupt()
            || peerFailures.stream().anyMatch(RemoteSnapshot::isCorruption));
  }

  private static boolean isSourceUnusable(IOException failure) {
    return failure instanceof RemoteSnapshot.NoReplicaException
        || RemoteSnapshot.isCorruption(failure);
  }

  /** Returns false if {@code source} did not help. */
  private boolean tryRepair(
      Replica replica, RepairSource source, Consumer<IOException> peerFailureListener) {
    CopyRecord record = replica.getRecord();
    return switch (source) {
      case PEER_PATCHES ->
          runRepair(
              replica,
              "the other members",
              () -> patchReplica(replica, group.getPeers(), record.getId()));
      case PEERS -> restoreFromAny(replica, group.getPeers(), record.getId(), peerFailureListener);
      case LOG -> runRepair(replica, "the log", replica.getRewriter()::redoFromLog);
      case OLD_COPY -> repairFromOldCopy(replica, record);
    };
  }

  /** A restore cannot leave the damage behind if a later write shares its pack. A patch can. */
  private boolean repairFromOldCopy(Replica replica, CopyRecord record) {
    List<NodeAddress> members = namespaces.getMembers(record.getPredecessor().getNamespace());
    CopyId oldCopy = Copies.getPredecessorId(record);
    return restoreFromAny(replica, members, oldCopy, _ -> {})
        || (replica.getState().isUsable()
            && runRepair(
                replica, "parts of the old copy", () -> patchReplica(replica, members, oldCopy)));
  }

  private static boolean runRepair(Replica replica, String source, RepairStep step) {
    try {
      step.run();
    } catch (IOException e) {
      LOG.debug("Cannot repair {} from {}", replica.getPath(), source, e);
      return false;
    }
    if (replica.getFault().isPresent()) {
      return false;
    }
    LOG.info("Repaired {} from {}", replica.getPath(), source);
    return true;
  }

  private void patchReplica(Replica replica, List<NodeAddress> members, CopyId sourceCopy)
      throws IOException {
    patchReplica(replica, members, sourceCopy, store -> store::patchDamage);
  }

  /** Runs only after every other source has failed, and no peer's failure may be transient. */
  private boolean tryReconstruction(Replica replica, List<IOException> peerFailures) {
    ReplicaState state = replica.getState();
    return state.record().getSpec().getKind() == ResourceKind.REPOSITORY
        && Copies.isCurrent(state.record())
        && state.isUsable()
        && state.isCorrupt()
        && peerFailures.stream().allMatch(ReplicaRepairer::isSourceUnusable)
        && runRepair(
            replica,
            "the intact objects of all members",
            () ->
                patchReplica(
                    replica, group.getPeers(), replica.getId(), store -> store::reconstructFiles));
  }

  private void patchReplica(
      Replica replica,
      List<NodeAddress> members,
      CopyId sourceCopy,
      Function<CopyStore, RemoteSnapshot.StorePatch> patchFactory)
      throws IOException {
    replica
        .getRewriter()
        .patchStore(
            store ->
                RemoteSnapshot.patchStore(
                    relays,
                    replica,
                    patchFactory.apply(store),
                    sourceCopy,
                    members,
                    byteCount -> diskSpace.checkSpace(SpacePriority.REPLICATION, byteCount)));
  }

  private boolean restoreFromAny(
      Replica replica,
      List<NodeAddress> members,
      CopyId sourceCopy,
      Consumer<IOException> failureListener) {
    TransferObserver observer =
        byteCount -> diskSpace.checkSpace(SpacePriority.REPLICATION, byteCount);
    NodeAddress previousSource = lastSource;
    for (NodeAddress member :
        members.contains(previousSource) ? preferMember(previousSource, members) : members) {
      try {
        if (replica.needsRepair()) {
          boolean isPeer = sourceCopy.equals(replica.getId());
          if (isPeer
              && replica.getState().needsVerifiedSource()
              && verifySource(member, sourceCopy).getCondition()
                  != ReplicaReport.Condition.INTACT) {
            continue;
          }
          long requiredVersion = replica.getRecord().getVersion();
          RemoteSnapshot.restoreReplica(
              relays,
              replica,
              preferMember(member, members),
              sourceCopy,
              isPeer ? requiredVersion : 0,
              version -> version >= requiredVersion,
              observer);
          lastSource = member;
          LOG.info("Repaired {} from node {}", replica.getPath(), member.getNodeId());
        }
        return true;
      } catch (IOException e) {
        LOG.debug("Cannot repair {} from node {}", replica.getPath(), member.getNodeId(), e);
        failureListener.accept(e);
        if (DeviceErrors.isUnusableFile(e)) {
          discardIfIntactElsewhere(replica, member, sourceCopy);
        }
      }
    }
    return false;
  }

  /** The first member is the primary, and the others share its load. */
  private static List<NodeAddress> preferMember(NodeAddress primary, List<NodeAddress> members) {
    return Stream.concat(Stream.of(primary), members.stream()).distinct().toList();
  }

  /** A restore reuses files, so it cannot repair an unreadable sector or a path of another type. */
  private void discardIfIntactElsewhere(Replica replica, NodeAddress member, CopyId sourceCopy) {
    try {
      replica.getRewriter().discardFiles(verifySource(member, sourceCopy));
    } catch (IOException e) {
      LOG.warn("Cannot discard {}: {}", replica.getPath(), e.getMessage());
    }
  }

  private ReplicaReport verifySource(NodeAddress member, CopyId sourceCopy) throws IOException {
    InspectRequest.Builder inspection =
        InspectRequest.newBuilder().setCopy(sourceCopy).setDepth(InspectRequest.Depth.CONTENT);
    return group.inspectReplica(member, inspection.build(), NamespaceGroup.BULK_CALL_TIMEOUT);
  }
}
