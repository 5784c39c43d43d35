package dev.mover.storage.state;

import com.google.protobuf.Empty;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.StorageReport;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.client.RpcCall;
import dev.mover.runtime.failure.Fatal;
import dev.mover.storage.peer.CheckpointHeader;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.peer.PeerMethods;
import java.io.IOException;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repairs this member's {@link TombstoneStore} from the checkpoints of the other members. */
public final class TombstoneRepairer {
  private static final Logger LOG = LoggerFactory.getLogger(TombstoneRepairer.class);

  private final NamespaceGroup group;
  private final CheckpointStore checkpoints;
  private final TombstoneStore tombstones;
  private final LongSupplier durableIndex;

  /** Chosen once, so that a peer's checkpoint reaches it although the log grows. */
  private long minimumIndex = -1;

  TombstoneRepairer(NamespaceGroup group, CheckpointStore checkpoints, LongSupplier durableIndex) {
    this.group = group;
    this.checkpoints = checkpoints;
    this.tombstones = checkpoints.getTombstones();
    this.durableIndex = durableIndex;
  }

  static RpcCall<Empty> fetchCheckpoint(NamespaceGroup group, NodeAddress peer, long minimumIndex)
      throws RpcException {
    CheckpointHeader request = CheckpointHeader.newBuilder().setIndex(minimumIndex).build();
    return group
        .getClient()
        .open(
            peer.getAddress(), PeerMethods.FETCH_CHECKPOINT, request, NamespaceGroup.CALL_TIMEOUT);
  }

  /** Rewrites the entries that were damaged after the start. */
  public void scrubTombstones() {
    try {
      if (tombstones.isComplete() && !tombstones.isIntact()) {
        repairEntries();
      }
    } catch (IOException e) {
      LOG.error("Cannot read the tombstones: {}", e.toString());
    }
  }

  /**
   * Tries once to complete a store that the start found damaged. The log runs meanwhile, because
   * restarted peers wait for its answer. One thread calls this periodically.
   */
  public void completeTombstones() {
    if (tombstones.isComplete()) {
      return;
    }
    if (group.getStatus().members().size() == 1 && group.getPeers().isEmpty()) {
      throw Fatal.halt(
          "cannot repair the tombstones", new IOException("the group has no other member"));
    }
    for (NodeAddress peer : group.getPeers()) {
      try {
        if (copyTombstones(peer)) {
          LOG.info("Repaired the tombstones from node {}", peer.getNodeId());
          return;
        }
      } catch (IOException e) {
        logFailure(peer, e);
      }
    }
  }

  /** A ready peer has applied every deletion that the damaged file may have held. */
  private boolean copyTombstones(NodeAddress peer) throws IOException {
    StorageReport report = group.fetchReport(peer, NamespaceGroup.CALL_TIMEOUT);
    if (!report.getReady()
        || !report.getIncarnationId().equals(group.getStatus().incarnationId())) {
      return false;
    }
    if (minimumIndex < 0) {
      minimumIndex = Math.max(report.getLeadership().getAppliedIndex(), durableIndex.getAsLong());
    }
    try (RpcCall<Empty> call = fetchCheckpoint(group, peer, minimumIndex)) {
      call.awaitResponse();
      checkpoints.completeTombstones(call.getResponseBody(), peer.getNodeId());
      return true;
    }
  }

  private void repairEntries() throws IOException {
    for (NodeAddress peer : group.getPeers()) {
      try (RpcCall<Empty> call = fetchCheckpoint(group, peer, 0)) {
        call.awaitResponse();
        checkpoints.repairTombstones(call.getResponseBody(), peer.getNodeId());
      } catch (IOException e) {
        logFailure(peer, e);
      }
      if (tombstones.isIntact()) {
        LOG.info("Repaired the tombstones from node {}", peer.getNodeId());
        return;
      }
    }
    LOG.error("The tombstones are damaged, and no other member can supply them");
  }

  private static void logFailure(NodeAddress peer, IOException failure) {
    LOG.warn("Cannot repair the tombstones from node {}: {}", peer.getNodeId(), failure.toString());
  }
}
