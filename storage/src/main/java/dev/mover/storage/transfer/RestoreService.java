package dev.mover.storage.transfer;

import com.google.protobuf.BoolValue;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.RestoreProgress;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.replica.ReplicaState;
import dev.mover.rpc.server.HandlerPool;
import dev.mover.rpc.server.RpcServer;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.failure.Failpoints;
import dev.mover.runtime.time.Conditions;
import dev.mover.storage.peer.BandwidthLimit;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.peer.PeerMethods;
import dev.mover.storage.peer.RestoreRequest;
import dev.mover.storage.replica.DiskSpace;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaHandle;
import dev.mover.storage.replica.ReplicaSet;
import dev.mover.storage.replica.ReplicaUnavailableException;
import dev.mover.storage.replica.SpacePriority;
import dev.mover.storage.spi.VersionedDigest;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the bulk copy of a move on each member of the destination. */
public final class RestoreService {
  private static final Logger LOG = LoggerFactory.getLogger(RestoreService.class);

  /** After a group's restart, its leader would otherwise fetch a large copy alone, and in vain. */
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(3);

  private static final long MIN_AWAITED_COPY_BYTES = 32 << 20;

  /** A call holds its thread until the restore has been synced, or for a second. */
  private static final HandlerPool.Limits HANDLER_LIMITS =
      new HandlerPool.Limits(1_024, 16, 32_768);

  private final NamespaceGroup group;
  private final ReplicaSet replicas;
  private final RelayService relays;
  private final DiskSpace diskSpace;
  private final SharedJobs<RestoreJob> jobs = new SharedJobs<>();

  public RestoreService(
      NamespaceGroup group, ReplicaSet replicas, RelayService relays, DiskSpace diskSpace) {
    this.relays = relays;
    this.group = group;
    this.replicas = replicas;
    this.diskSpace = diskSpace;
  }

  public void registerMethods(RpcServer server) {
    HandlerPool pool = new HandlerPool(HANDLER_LIMITS);
    server.registerPooled(
        PeerMethods.RESTORE_REPLICA,
        _ -> pool,
        request -> request.getCopy().getResourceId(),
        this::handleRestore);
    server.register(
        PeerMethods.IS_DISK_FULL,
        _ -> BoolValue.of(!diskSpace.measureSpace(SpacePriority.CONTENT, 0)));
  }

  private RestoreProgress handleRestore(RestoreRequest request)
      throws IOException, InterruptedException {
    if (request.getSizeBytes() >= MIN_AWAITED_COPY_BYTES) {
      Conditions.waitUntil(group::isReady, RECOVERY_TIMEOUT);
    }
    group.checkReady();
    group.getLog().awaitApplied(request.getMinimumIndex(), NamespaceGroup.CALL_TIMEOUT);
    Replica replica = replicas.getReplica(request.getCopy());
    relays.getBandwidth().updateLimit(request.getPlan().getBandwidthLimit());
    SharedJobs.Poll<RestoreJob> poll =
        jobs.pollJob(request.getCopy(), () -> new RestoreJob(replica, request));
    return poll.job().getProgress(poll.finished());
  }

  private final class RestoreJob implements Runnable, TransferObserver {
    private final Replica replica;
    private final RestoreRequest request;
    private final RestoreProgress.Builder progress =
        RestoreProgress.newBuilder().setFailure("the restore ended unexpectedly");
    private final AtomicLong transferredBytes = new AtomicLong();

    RestoreJob(Replica replica, RestoreRequest request) {
      this.replica = replica;
      this.request = request;
    }

    @Override
    public void run() {
      if (reportExistingReplica()) {
        return;
      }
      CopyRecord record = replica.getRecord();
      if (record.getState() != CopyState.STAGING) {
        recordFailure("the copy is " + record.getState(), false);
      } else if (!diskSpace.measureSpace(SpacePriority.CONTENT, request.getSizeBytes())
          && Files.notExists(replica.getPath())) {
        recordFailure(
            "node %s has %d bytes of free disk space, but the copy needs %d"
                .formatted(group.getNodeId(), diskSpace.getFreeBytes(), request.getSizeBytes()),
            true);
      } else {
        BackgroundScheduler.PROCESS.awaitMetadataWrite();
        restoreFromSource(record);
      }
    }

    @Override
    public void recordReceivedBytes(int byteCount) throws IOException {
      transferredBytes.addAndGet(byteCount);
      if (replica.getRecord().getState() == CopyState.DELETED) {
        throw new IOException("the move was aborted");
      }
      // The session has closed, and without it the last pass of a volume would fail.
      if (isLeftOut()
          && replica.getRecord().getSpec().getKind() == ResourceKind.VOLUME
          && !request.getSnapshot().getInline().getIsComplete()) {
        throw new IOException("the move has continued, so a repair takes over");
      }
      if (diskSpace.getFreeBytes() == 0) {
        throw new IOException("node " + group.getNodeId() + " is out of disk space");
      }
    }

    @Override
    public BandwidthLimit getBandwidthLimit() {
      return request.getPlan().getBandwidthLimit();
    }

    @Override
    public synchronized void recordRemainder(long remainingBytes) {
      progress.setPassCount(progress.getPassCount() + 1).setRemainingBytes(remainingBytes);
    }

    synchronized RestoreProgress getProgress(boolean finished) {
      return progress.setFinished(finished).setTransferredBytes(transferredBytes.get()).build();
    }

    private void restoreFromSource(CopyRecord record) {
      try {
        if (request.hasPeer()) {
          RemoteSnapshot.restoreReplica(
              relays,
              replica,
              List.of(request.getPeer()),
              record.getId(),
              record.getVersion(),
              this::isRetained,
              this);
        } else {
          relays.runRestore(
              request.getPlan(),
              relay ->
                  RemoteSnapshot.restoreReplica(
                      replica,
                      new RelayedSnapshot(request.getPlan(), request.getSnapshot(), relay, this),
                      this::isRetained));
        }
        Failpoints.reach("storage.afterRestore");
        if (!reportExistingReplica()) {
          recordFailure("the restored replica is unavailable or outdated", false);
        }
      } catch (IOException e) {
        LOG.info("Cannot copy {}: {}", Copies.formatId(record.getId()), e.getMessage());
        synchronized (this) {
          progress.setSourceIsCorrupt(RemoteSnapshot.isCorruption(e));
        }
        recordFailure(
            request.hasPeer() || record.hasForkPoint()
                ? String.valueOf(e.getMessage())
                : "cannot copy from namespace %s: %s"
                    .formatted(record.getPredecessor().getNamespace(), e.getMessage()),
            diskSpace.getFreeBytes() == 0 || !diskSpace.measureSpace(SpacePriority.CONTENT, 0));
        if (isLeftOut()) {
          // Verify could not reach the files during the restore. This finds them incomplete.
          replica.applyPendingChanges();
        }
      }
    }

    /** Returns whether the move has been verified without this restore. */
    private boolean isLeftOut() {
      return (!request.hasPeer() || replica.getRecord().hasForkPoint())
          && ReplicaState.needsData(replica.getRecord(), /* hasDirectory= */ false);
    }

    /** Records success if the replica is complete, durable and recent enough. */
    private boolean reportExistingReplica() {
      if (replica.getFault().isPresent() || Files.notExists(replica.getPath())) {
        return false;
      }
      try (ReplicaHandle handle = replica.acquireHandle()) {
        VersionedDigest state = handle.getStore().getVersionedDigest();
        if (!isRetained(state.version())) {
          return false;
        }
        replica.flush();
        synchronized (this) {
          progress
              .clearFailure()
              .setVersion(state.version())
              .setDigest(state.digest().toBytes())
              .setVolumeSizeBytes(handle.getStore().getVolumeSizeBytes());
        }
        return true;
      } catch (ReplicaUnavailableException e) {
        return false;
      }
    }

    private boolean isRetained(long replicaVersion) {
      // A delayed request for a peer's replica must not rewrite a copy that has been recovered.
      CopyRecord record = replica.getRecord();
      return (request.hasPeer() && !record.hasForkPoint())
          ? (replicaVersion >= request.getMinimumVersion() || !Copies.isVerified(record))
          : Copies.retainsReplica(record, replicaVersion);
    }

    private synchronized void recordFailure(String failure, boolean isPermanent) {
      progress.setFailure(failure).setFailureIsPermanent(isPermanent);
    }
  }
}
