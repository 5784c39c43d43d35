package dev.mover.storage.transfer;

import com.google.common.base.Stopwatch;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.Empty;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.transfer.BulkCopyOutcome;
import dev.mover.protocol.transfer.TransferFailure;
import dev.mover.rpc.RpcException;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.peer.PeerMethods;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Has each voter that a bulk copy has left out measure its disk. A slow member catches up after the
 * move, but a full one cannot, and its restore may report that too late or never. Thread-safe.
 */
final class LeftOutMembers {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final NamespaceGroup group;

  /** These are still asked but not awaited, so that a silent member does not delay every move. */
  private final Cache<String, Boolean> silentNodeIds =
      CacheBuilder.newBuilder().expireAfterWrite(Duration.ofSeconds(10)).build();

  LeftOutMembers(NamespaceGroup group) {
    this.group = group;
  }

  /** Returns {@code outcome}, or a permanent failure if a voter that it lacks is full. */
  BulkCopyOutcome checkDiskSpace(BulkCopyOutcome outcome, List<NodeAddress> voters) {
    if (!(outcome instanceof BulkCopyOutcome.Copied copied)) {
      return outcome;
    }
    List<NodeAddress> members =
        voters.stream().filter(voter -> !copied.members().containsKey(voter.getNodeId())).toList();
    List<CompletableFuture<Boolean>> calls = NamespaceGroup.startCalls(members, this::isFull);
    for (int index = 0; index < members.size(); index++) {
      String nodeId = members.get(index).getNodeId();
      if (silentNodeIds.getIfPresent(nodeId) == null && calls.get(index).join()) {
        return new BulkCopyOutcome.Failed(
            new TransferFailure(
                TransferFailure.Kind.PERMANENT, "node " + nodeId + " is out of disk space"));
      }
    }
    return outcome;
  }

  /** Returns false if the member does not answer. */
  private boolean isFull(NodeAddress member) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    try {
      boolean isFull =
          group
              .getClient()
              .call(
                  member.getAddress(),
                  PeerMethods.IS_DISK_FULL,
                  Empty.getDefaultInstance(),
                  TIMEOUT)
              .getValue();
      silentNodeIds.invalidate(member.getNodeId());
      return isFull;
    } catch (RpcException e) {
      // A member that refuses at once costs no time, and may be back for the next move.
      if (stopwatch.elapsed().compareTo(TIMEOUT.dividedBy(2)) > 0) {
        silentNodeIds.put(member.getNodeId(), true);
      }
      return false;
    }
  }
}
