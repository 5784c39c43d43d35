package dev.mover.storage.transfer;

import com.google.common.collect.Lists;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.ResourceSpec;
import dev.mover.protocol.namespace.Copies;
import dev.mover.rpc.RpcException;
import dev.mover.runtime.failure.Failpoints;
import dev.mover.storage.peer.BandwidthLimit;
import dev.mover.storage.peer.OpenSnapshotRequest;
import dev.mover.storage.peer.OpenSnapshotResponse;
import dev.mover.storage.peer.TransferPlan;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaRewriter;
import dev.mover.storage.spi.CopyStore;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.SavedDataTarget;
import dev.mover.storage.spi.SnapshotSource;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Restores or patches a replica from the snapshots of other nodes. */
final class RemoteSnapshot {
  private static final Logger LOG = LoggerFactory.getLogger(RemoteSnapshot.class);

  /** The member answered that it has no complete replica. */
  static final class NoReplicaException extends IOException {
    private static final long serialVersionUID = 1;

    NoReplicaException(String address) {
      super("the node at " + address + " has no complete replica");
    }
  }

  private RemoteSnapshot() {}

  /**
   * Restores {@code replica} from the replicas of {@code sourceCopy} on {@code members}. The local
   * files are not touched unless the first of them has an undamaged replica at {@code
   * minimumVersion}.
   *
   * @param isSufficient selects the versions at which an undamaged local replica is kept
   */
  static void restoreReplica(
      RelayService relays,
      Replica replica,
      List<NodeAddress> members,
      CopyId sourceCopy,
      long minimumVersion,
      LongPredicate isSufficient,
      TransferObserver observer)
      throws IOException {
    BandwidthLimit limit = observer.getBandwidthLimit();
    OpenSnapshotRequest.Builder request =
        OpenSnapshotRequest.newBuilder()
            .setCopy(sourceCopy)
            .setMinimumVersion(minimumVersion)
            .setAcceptsInline(limit.getBytesPerSecond() == 0 && !Files.exists(replica.getPath()));
    try (SnapshotSessions sessions =
        SnapshotSessions.open(
            relays.getClient(), Lists.transform(members, NodeAddress::getAddress), request)) {
      TransferPlan plan = sessions.getPlan().toBuilder().setBandwidthLimit(limit).build();
      restoreReplica(
          replica,
          new RelayedSnapshot(plan, sessions.getSnapshot(), relays.createRelay(plan), observer),
          isSufficient);
    }
  }

  /** Restores {@code replica} from a snapshot that is already open. */
  static void restoreReplica(Replica replica, RelayedSnapshot source, LongPredicate isSufficient)
      throws IOException {
    OpenSnapshotResponse snapshot = source.getSnapshot();
    boolean isSameCopy = snapshot.getRecord().getId().equals(replica.getId());
    if (detectDivergence(replica, isSameCopy ? snapshot.getRecord() : replica.getRecord())) {
      throw new RpcException(
          RpcException.Status.CORRUPT, "the local replica is a modified old copy");
    }
    Failpoints.reach("storage.beforeRestore");
    ResourceSpec spec = replica.getRecord().getSpec();
    SavedDataTarget.SpaceCheck spaceCheck = replica.getRewriter().getUndoSpaceCheck();
    ReplicaRewriter.Restore restore =
        (format, directory, recheckExisting) ->
            Copies.isCurrent(replica.getRecord()) && !recheckExisting
                ? format.restoreReversibly(directory, spec, source, spaceCheck)
                : format.restore(directory, spec, source, recheckExisting);
    boolean isUnconfirmedFork =
        isSameCopy
            ? Copies.isUnfinishedFork(snapshot.getRecord())
            : replica.getRecord().hasForkPoint();
    ReplicaRewriter rewriter = replica.getRewriter();
    try {
      rewriter.restore(
          isSufficient,
          snapshot.getVersion(),
          source,
          isUnconfirmedFork
              ? rewriter.getHistory().trackForkRestore(restore)
              : rewriter.getHistory().trackRestore(isSameCopy, restore));
    } catch (CorruptCopyException e) {
      source.reportCorruption();
      throw e;
    }
  }

  /** {@link CopyStore#patchDamage} or {@link CopyStore#reconstructFiles}. */
  @FunctionalInterface
  interface StorePatch {
    void applyPatch(List<SnapshotSource> peers, SavedDataTarget target) throws IOException;
  }

  /**
   * Rewrites the damaged parts of {@code store} in place from {@code members}, which may be damaged
   * in other parts. The caller holds the store open and verifies it afterwards.
   */
  static void patchStore(
      RelayService relays,
      Replica replica,
      StorePatch patch,
      CopyId copy,
      List<NodeAddress> members,
      TransferObserver observer)
      throws IOException {
    List<SnapshotSessions> peers = new ArrayList<>();
    try {
      for (NodeAddress member : members) {
        OpenSnapshotRequest.Builder request =
            OpenSnapshotRequest.newBuilder().setCopy(copy).setAcceptsDamage(true);
        try {
          peers.add(
              SnapshotSessions.open(relays.getClient(), List.of(member.getAddress()), request));
        } catch (IOException e) {
          LOG.debug("Node {} cannot supply a patch", member.getNodeId(), e);
        }
      }
      List<SnapshotSource> sources = new ArrayList<>();
      CopyRecord record = replica.getRecord();
      for (SnapshotSessions peer : peers) {
        if (copy.equals(replica.getId()) && peer.getSnapshot().getRecord().hasSuccessor()) {
          record = peer.getSnapshot().getRecord();
        }
        sources.add(
            new RelayedSnapshot(
                peer.getPlan(), peer.getSnapshot(), relays.createRelay(peer.getPlan()), observer));
      }
      if (!sources.isEmpty() && !replica.getState().isDiverged(record)) {
        patch.applyPatch(sources, replica.getRewriter().getSavedDataTarget());
      }
    } finally {
      peers.forEach(SnapshotSessions::close);
    }
  }

  /**
   * Returns whether a restore of {@code replica} would overwrite a modified old copy. Either member
   * may be the only one of the two that has applied Seal.
   */
  private static boolean detectDivergence(Replica replica, CopyRecord peerRecord)
      throws IOException {
    CopyRecord record = peerRecord.hasSuccessor() ? peerRecord : replica.getRecord();
    if (record.hasSuccessor()) {
      replica.getRewriter().verifyFlushedVersion();
    }
    return replica.getState().isDiverged(record);
  }

  /** Returns whether {@code failure} says that the source's data is corrupt. */
  static boolean isCorruption(IOException failure) {
    return failure instanceof CorruptCopyException
        || (failure instanceof RpcException error
            && error.getStatus() == RpcException.Status.CORRUPT);
  }
}
