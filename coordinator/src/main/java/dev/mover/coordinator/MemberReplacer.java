package dev.mover.coordinator;

import com.google.common.util.concurrent.RateLimiter;
import com.google.protobuf.Empty;
import dev.mover.directory.SpareNode;
import dev.mover.protocol.ClusterView;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.RemoveMemberRequest;
import dev.mover.protocol.ReplaceMemberRequest;
import dev.mover.protocol.directory.Namespaces;
import dev.mover.protocol.plan.ReplacementPlanner;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.RpcMethod;
import dev.mover.rpc.client.GroupClient;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.service.GroupMethods;
import dev.mover.rpc.service.GroupStatuses;
import dev.mover.runtime.config.Settings;
import dev.mover.runtime.failure.Failpoints;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces dead storage members from the spares. Every coordinator times the silent nodes, and one
 * acts. It only adds the spare as a learner: as in {@code node replace}, the group removes the old
 * member once the spare holds every copy.
 */
final class MemberReplacer {
  static final Duration ROUND_INTERVAL = Duration.ofSeconds(2);

  private static final Logger LOG = LoggerFactory.getLogger(MemberReplacer.class);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration CHANGE_TIMEOUT = Duration.ofSeconds(10);
  private static final String OWNERSHIP_KEY = "replacements";

  private final String nodeId;
  private final ClusterAccess cluster;
  private final RpcClient client;
  private final ReplacementPlanner planner;
  private final RateLimiter warningRate = RateLimiter.create(1.0 / 60);

  MemberReplacer(String nodeId, ClusterAccess cluster, RpcClient client, Settings settings) {
    this.nodeId = nodeId;
    this.cluster = cluster;
    this.client = client;
    planner =
        new ReplacementPlanner(
            settings.get(Settings.REPAIR_REPLACE_AFTER),
            settings.get(Settings.REPAIR_MAX_REPLACEMENTS));
  }

  /** One thread calls this periodically. */
  void runRound() throws IOException {
    ClusterView view = cluster.directory().getCompleteClusterView();
    planner.acceptView(view, TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
    if (!cluster.isDirectoryUpgraded() || !cluster.getOwnership(nodeId).ownsKey(OWNERSHIP_KEY)) {
      return;
    }
    for (NamespaceStatus status : view.getNamespacesList()) {
      if (status.getRecord().hasReplacement() && status.getAvailable()) {
        try {
          advanceReplacement(status.getRecord());
        } catch (RpcException e) {
          logWarning(
              "The replacement in " + status.getRecord().getName() + " waits: " + e.getMessage());
        }
      }
    }
    for (ReplacementPlanner.Failure failure : planner.listFailures()) {
      String memberId = failure.member().getNodeId();
      if (planner.isOutageWidespread()) {
        logWarning("Node " + memberId + " is not replaced: too many nodes are silent at once");
      } else if (failure.spare().isEmpty()) {
        logWarning(
            "Node "
                + memberId
                + " is not replaced: no spare has a suitable host, zone, labels and size");
      } else {
        beginReplacement(failure);
      }
    }
  }

  /** A member that answers is only cut off from the directory. */
  private void beginReplacement(ReplacementPlanner.Failure failure) throws IOException {
    Optional<DirectoryCommand.BeginReplacement> begin = planner.createCommand(failure);
    if (begin.isPresent()
        && !answersCall(failure.member(), GroupMethods.GET_STATUS)
        && answersCall(failure.spare().orElseThrow(), SpareNode.PING)
        && executeCommand(DirectoryCommand.newBuilder().setBeginReplacement(begin.get()))) {
      LOG.warn(
          "Replacing the dead node {} with the spare {}",
          failure.member().getNodeId(),
          failure.spare().orElseThrow().getNodeId());
    }
  }

  private void advanceReplacement(NamespaceRecord namespace) throws IOException {
    NodeAddress spare = namespace.getReplacement().getSpare();
    String oldNodeId = namespace.getReplacement().getOldNodeId();
    GroupClient group = cluster.topology().getClient(namespace.getName());
    boolean hasJoined = Namespaces.hasMember(namespace, spare.getNodeId());
    boolean hasOldLeft = !Namespaces.hasMember(namespace, oldNodeId);
    if (hasOldLeft && (!hasJoined || planner.isDead(spare) || isVoter(spare))) {
      endReplacement(
          namespace, hasJoined ? "replaced by " + spare.getNodeId() : "an operator removed it");
    } else if (planner.isDead(spare)) {
      if (hasJoined) {
        group.call(
            GroupMethods.REMOVE_MEMBER,
            RemoveMemberRequest.newBuilder().setNodeId(spare.getNodeId()).build(),
            CHANGE_TIMEOUT);
      }
      endReplacement(namespace, "abandoned, because the spare " + spare.getNodeId() + " is dead");
    } else if (!hasJoined && namespace.getMembersCount() > ReplacementPlanner.GROUP_SIZE) {
      endReplacement(namespace, "an operator is replacing a member");
    } else if (!hasJoined) {
      Failpoints.reach("coordinator.addSpare");
      group.call(
          GroupMethods.REPLACE_MEMBER,
          ReplaceMemberRequest.newBuilder().setOldNodeId(oldNodeId).setNewNode(spare).build(),
          CHANGE_TIMEOUT);
    }
  }

  private boolean isVoter(NodeAddress node) throws RpcException {
    return GroupStatuses.isReadyVoter(
        client.call(
            node.getAddress(), GroupMethods.GET_STATUS, Empty.getDefaultInstance(), PROBE_TIMEOUT));
  }

  private void endReplacement(NamespaceRecord namespace, String outcome) throws IOException {
    DirectoryCommand.Builder command = DirectoryCommand.newBuilder();
    command
        .getEndReplacementBuilder()
        .setNamespace(namespace.getName())
        .setSpareId(namespace.getReplacement().getSpare().getNodeId())
        .setOutcome(outcome);
    if (executeCommand(command)) {
      LOG.info(
          "The replacement of node {} has ended: {}",
          namespace.getReplacement().getOldNodeId(),
          outcome);
    }
  }

  private boolean answersCall(NodeAddress node, RpcMethod<Empty, ?> method) {
    try {
      client.call(node.getAddress(), method, Empty.getDefaultInstance(), PROBE_TIMEOUT);
      return true;
    } catch (RpcException e) {
      LOG.debug("No answer from {}", node.getNodeId(), e);
      return false;
    }
  }

  /** Returns whether the directory has accepted {@code command}. */
  private boolean executeCommand(DirectoryCommand.Builder command) throws IOException {
    return cluster.directory().execute(command.setActor(nodeId).build()).getRejection().isEmpty();
  }

  private void logWarning(String message) {
    if (warningRate.tryAcquire()) {
      LOG.warn("{}", message);
    }
  }
}
