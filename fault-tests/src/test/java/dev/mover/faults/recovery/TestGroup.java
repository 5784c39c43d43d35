package dev.mover.faults.recovery;

import static dev.mover.faults.recovery.RecoveryTestBase.waitUntil;

import dev.mover.cli.cluster.LocalNode;
import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.protocol.GroupMember;
import dev.mover.protocol.GroupStatus;
import dev.mover.runtime.concurrent.ParallelTasks;
import java.io.IOException;
import java.util.List;

/** Observes and controls the members of one namespace, or of the directory. */
record TestGroup(FaultCluster cluster, String name) {
  List<String> getMemberIds() {
    return cluster.getMemberIds(name);
  }

  List<String> getPeerIds(String nodeId) {
    return getMemberIds().stream().filter(id -> !id.equals(nodeId)).toList();
  }

  String awaitLeader() throws IOException {
    return cluster.awaitLeader(name);
  }

  String awaitFollower() throws IOException {
    return getPeerIds(awaitLeader()).getFirst();
  }

  /** Runs {@code action} for all members concurrently. */
  void forEachMember(ParallelTasks.Action<String> action) throws IOException {
    ParallelTasks.runAll(getMemberIds(), getMemberIds().size(), action);
  }

  /** Starts the stopped members and waits until every member is a ready voter. */
  void startMembers() throws IOException {
    forEachMember(cluster::startNode);
    forEachMember(id -> waitUntil(id + " is a ready voter", () -> isReadyVoter(id)));
  }

  /** Restarts every member with an empty data directory. */
  void eraseMembers() throws IOException {
    forEachMember(cluster::killNode);
    forEachMember(nodeId -> cluster.getDisk(nodeId).wipeData());
    startMembers();
  }

  void restartWithSetting(String key, String value) throws IOException {
    forEachMember(
        id -> {
          cluster.killNode(id);
          LocalNode node = cluster.getCluster().getNode(id);
          node.updateConfig(
              config -> config.setSettings(node.getConfig().settings().with(key, value)));
        });
    startMembers();
  }

  void setFailpoint(String failpoint, Action action) throws IOException {
    forEachMember(id -> cluster.getFailpoints(id).setAction(failpoint, action));
  }

  void clearFailpoint(String failpoint) throws IOException {
    forEachMember(id -> cluster.getFailpoints(id).clearAction(failpoint));
  }

  long getCommitIndex() throws IOException {
    return cluster.getGroupStatus(awaitLeader()).getCommitIndex();
  }

  /** Waits until the peers of the stopped {@code nodeId} have discarded every committed entry. */
  void awaitTruncation(String nodeId) throws IOException {
    awaitTruncation(getPeerIds(nodeId));
  }

  /** Waits until every member has discarded every committed entry. */
  void awaitTruncation() throws IOException {
    awaitTruncation(getMemberIds());
  }

  private void awaitTruncation(List<String> nodeIds) throws IOException {
    long index = getCommitIndex();
    for (String peerId : nodeIds) {
      waitUntil(
          peerId + " has discarded entry " + index,
          () -> cluster.getGroupStatus(peerId).getFirstRetainedIndex() > index);
    }
  }

  /**
   * Makes {@code nodeId} the leader, so that reads come from its state: it gets a longer log than
   * the other follower, and then both lose the leader. The group must be receiving writes.
   */
  void electLeader(String nodeId) throws IOException {
    waitUntil(
        nodeId + " is the leader",
        () -> {
          String leaderId = awaitLeader();
          if (!leaderId.equals(nodeId)) {
            deposeLeader(leaderId, nodeId);
          }
          return leaderId.equals(nodeId);
        });
  }

  private void deposeLeader(String leaderId, String successorId) throws IOException {
    List<String> thirdIds =
        getPeerIds(leaderId).stream().filter(id -> !id.equals(successorId)).toList();
    try {
      cluster.getNetwork().partitionNodes(List.of(leaderId), thirdIds);
      long lastIndex = cluster.getGroupStatus(leaderId).getLastIndex();
      waitUntil(
          successorId + " has appended an entry above " + lastIndex,
          () -> cluster.getGroupStatus(successorId).getLastIndex() > lastIndex);
      cluster.getNetwork().partitionNodes(List.of(leaderId), List.of(successorId));
      waitUntil(leaderId + " is deposed", () -> !awaitLeader().equals(leaderId));
    } finally {
      cluster.getNetwork().healAllLinks();
    }
  }

  private boolean isReadyVoter(String nodeId) throws IOException {
    GroupStatus status = cluster.getGroupStatus(nodeId);
    return status.getPhase() == GroupStatus.Phase.READY
        && status.getMembersCount() == getMemberIds().size()
        && status.getMembersList().stream().allMatch(GroupMember::getVoter);
  }
}
