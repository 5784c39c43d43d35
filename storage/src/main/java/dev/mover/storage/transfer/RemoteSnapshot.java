package dev.mover.storage.transfer;

import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.NodeAddress;
import dev.mover.rpc.RpcClient;
import dev.mover.rpc.RpcException;
import dev.mover.runtime.Failpoints;
import dev.mover.storage.peer.OpenSnapshotRequest;
import dev.mover.storage.peer.OpenSnapshotResponse;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.spi.CopyStore;
import dev.mover.storage.spi.CorruptCopyException;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Restores or patches a replica from the snapshots of other nodes. */
final class RemoteSnapshot {
  private static final Logger LOG = LoggerFactory.getLogger(RemoteSnapshot.class);

  /** The member answered that it has no complete replica. */
  static final class NoReplicaException extends IOException {
    private static final long serialVersionUID = 1;

    NoReplicaException(String nodeId) {
      super("node " + nodeId + " has no complete replica");
    }
  }

  private RemoteSnapshot() {}

  /**
   * Restores {@code replica} from the replica of {@code sourceCopy} on {@code member}. The local
   * files are not touched unless that member has an undamaged replica at {@code minimumVersion}.
   *
   * @param isSufficient selects the versions at which an undamaged local replica is kept
   */
  static void restoreReplica(
      RpcClient client,
      Replica replica,
      NodeAddress member,
      CopyId sourceCopy,
      long minimumVersion,
      LongPredicate isSufficient,
      TransferObserver observer)
      throws IOException {
    OpenSnapshotRequest.Builder request =
        OpenSnapshotRequest.newBuilder()
            .setCopy(sourceCopy)
            .setMinimumVersion(minimumVersion)
            .setAcceptsInline(!observer.limitsBandwidth() && !Files.exists(replica.getPath()));
    SnapshotSession session = SnapshotSession.open(client, member, request, observer);
    try {
      OpenSnapshotResponse response = session.getResponse();
      boolean isSameCopy = sourceCopy.equals(replica.getId());
      if (detectDivergence(replica, isSameCopy ? response.getRecord() : replica.getRecord())) {
        throw new RpcException(
            RpcException.Status.CORRUPT, "the local replica is a modified old copy");
      }
      Failpoints.reach("storage.beforeRestore");
      replica.restore(
          isSufficient,
          response.getVersion(),
          (format, directory, recheckExisting) ->
              format.restore(directory, replica.getRecord().getSpec(), session, recheckExisting));
    } catch (CorruptCopyException e) {
      session.markSuspect();
      throw e;
    } finally {
      session.close();
    }
  }

  /**
   * Rewrites the damaged parts of {@code store} in place from {@code members}, which may be damaged
   * in other parts. The caller holds the store open and verifies it afterwards.
   *
   * @param isPermitted takes a member's record, which may show that the copy is sealed
   */
  static void patchStore(
      RpcClient client,
      CopyStore store,
      CopyId copy,
      List<NodeAddress> members,
      Predicate<CopyRecord> isPermitted,
      TransferObserver observer)
      throws IOException {
    List<SnapshotSession> sessions = new ArrayList<>();
    try {
      for (NodeAddress member : members) {
        OpenSnapshotRequest.Builder request =
            OpenSnapshotRequest.newBuilder().setCopy(copy).setAcceptsDamage(true);
        try {
          sessions.add(SnapshotSession.open(client, member, request, observer));
        } catch (IOException e) {
          LOG.debug("Node {} cannot supply a patch", member.getNodeId(), e);
        }
      }
      if (!sessions.isEmpty()
          && sessions.stream()
              .allMatch(session -> isPermitted.test(session.getResponse().getRecord()))) {
        store.patchDamage(List.copyOf(sessions));
      }
    } finally {
      sessions.forEach(SnapshotSession::close);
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
      replica.verifyFlushedVersion();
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
