package dev.mover.coordinator;

import dev.mover.protocol.CountSentPiecesRequest;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.SentPieces;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.service.StorageMethods;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows the pieces that the members of a drain's source send. No member delays another. */
final class SourceLoadMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(SourceLoadMonitor.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  private final ClusterAccess cluster;
  private final String namespace;
  private final Set<String> pendingAddresses = ConcurrentHashMap.newKeySet();
  private final Map<String, SentPieces> totalsByAddress = new ConcurrentHashMap<>();

  /** Guarded by this object's monitor. */
  private final SentPieces.Builder increase = SentPieces.newBuilder();

  SourceLoadMonitor(ClusterAccess cluster, String namespace) {
    this.cluster = cluster;
    this.namespace = namespace;
  }

  /**
   * Asks each member that has answered its previous call, and tells it which pieces to send first.
   * Does not wait for the answers.
   */
  void startPoll(List<String> criticalResourceIds) {
    if (!cluster.storage().isUpgraded(namespace)) {
      return;
    }
    CountSentPiecesRequest request =
        CountSentPiecesRequest.newBuilder().addAllCriticalResourceIds(criticalResourceIds).build();
    for (NodeAddress member : cluster.topology().getMembers(namespace)) {
      if (pendingAddresses.add(member.getAddress())) {
        Thread.startVirtualThread(() -> pollMember(member.getAddress(), request));
      }
    }
  }

  /** Returns the pieces that were reported since the previous call. */
  synchronized SentPieces takeIncrease() {
    SentPieces result = increase.build();
    increase.clear();
    return result;
  }

  private void pollMember(String address, CountSentPiecesRequest request) {
    try {
      SentPieces total =
          cluster
              .topology()
              .getClient(namespace)
              .getRpcClient()
              .call(address, StorageMethods.COUNT_SENT_PIECES, request, CALL_TIMEOUT);
      SentPieces previous = totalsByAddress.put(address, total);
      if (previous != null) {
        addIncrease(previous, total);
      }
    } catch (RpcException e) {
      LOG.debug("Cannot count the pieces that {} has sent", address, e);
    } finally {
      pendingAddresses.remove(address);
    }
  }

  /** A member that has restarted counts from 0. */
  private synchronized void addIncrease(SentPieces previous, SentPieces total) {
    increase
        .setPromptCount(
            increase.getPromptCount()
                + Math.max(0, total.getPromptCount() - previous.getPromptCount()))
        .setDelayedCount(
            increase.getDelayedCount()
                + Math.max(0, total.getDelayedCount() - previous.getDelayedCount()));
  }
}
