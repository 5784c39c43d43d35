package dev.mover.storage.health;

import com.google.protobuf.Empty;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.HandoverRequest;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.StorageReport;
import dev.mover.protocol.leader.LeaderTracker;
import dev.mover.rpc.RpcException;
import dev.mover.runtime.time.Conditions;
import dev.mover.runtime.time.Deadline;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.state.NamespaceState;
import java.io.IOException;
import java.time.Duration;

/**
 * Hands leadership over at a coordinator's request. The coordinator's reports are seconds old and
 * writes wait during the transfer, so the target is checked again before that begins.
 */
public final class HandoverService {
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration CATCH_UP_POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration PAUSE_TIMEOUT = Duration.ofSeconds(1);

  private final NamespaceGroup group;
  private final NamespaceState state;

  public HandoverService(NamespaceGroup group, NamespaceState state) {
    this.group = group;
    this.state = state;
  }

  public synchronized Empty handleHandover(HandoverRequest request)
      throws IOException, InterruptedException {
    group.checkLeader();
    awaitTarget(request.getTargetNodeId());
    // A new leader resumes every paused copy, whose move would have to pause it again.
    Conditions.waitUntil(() -> !hasPausedCopy(), PAUSE_TIMEOUT);
    if (hasPausedCopy() && !request.getLeaderIsSlow()) {
      throw createRefusal("a cutover is in progress");
    }
    if (group.getStatus().term() != request.getTerm()) {
      throw createRefusal("term " + request.getTerm() + " has ended");
    }
    group.getLog().transferLeadership(request.getTargetNodeId());
    return Empty.getDefaultInstance();
  }

  private void awaitTarget(String nodeId) throws IOException, InterruptedException {
    NodeAddress target =
        group.getPeers().stream()
            .filter(peer -> peer.getNodeId().equals(nodeId))
            .findFirst()
            .orElseThrow(() -> createRefusal("node " + nodeId + " is not another member"));
    long appliedIndex = group.getStatus().appliedIndex();
    Deadline deadline = Deadline.after(CATCH_UP_TIMEOUT);
    while (true) {
      StorageReport report = group.fetchReport(target, CATCH_UP_TIMEOUT);
      if (!LeaderTracker.isHealthy(report)) {
        throw createRefusal("node " + nodeId + " is recovering, stopping, full or damaged");
      } else if (report.getLeadership().getAppliedIndex() >= appliedIndex) {
        return;
      } else if (deadline.isExpired()) {
        throw createRefusal("node " + nodeId + " has not applied index " + appliedIndex);
      }
      Thread.sleep(CATCH_UP_POLL_INTERVAL);
    }
  }

  private boolean hasPausedCopy() {
    return state.getCutovers().stream()
        .anyMatch(cutover -> cutover.record().getState() == CopyState.PAUSED);
  }

  private static RpcException createRefusal(String reason) {
    return new RpcException(RpcException.Status.INVALID, reason);
  }
}
