package dev.mover.replication.recovery;

import com.google.protobuf.Empty;
import dev.mover.protocol.GroupStatus;
import dev.mover.protocol.NodeAddress;
import dev.mover.replication.RaftOptions;
import dev.mover.replication.context.Memberships;
import dev.mover.replication.proto.LogPosition;
import dev.mover.replication.proto.Member;
import dev.mover.replication.proto.Membership;
import dev.mover.replication.proto.MembershipChange;
import dev.mover.replication.proto.SnapshotMarker;
import dev.mover.replication.proto.WireEntry;
import dev.mover.replication.store.LogStore;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.service.GroupMethods;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;

/**
 * Makes a stopped member the only voter of its group, after the others are permanently lost.
 *
 * <p>Every entry of its log becomes committed, since any may have been acknowledged. The group gets
 * a new id, so a lost member that returns exchanges no message with it and never passes its {@link
 * RecoveryBarrier}. The lost nodes stay as learners under unused disk ids, so the ordinary join and
 * replacement restore the group's size. An interrupted rebuild can be repeated.
 */
public final class GroupRebuilder {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);

  /** The last index that the member held, and the nodes that no longer vote. */
  public record Result(long lastIndex, List<String> lostNodeIds) {}

  private GroupRebuilder() {}

  /**
   * The caller holds the lock on the data directory. Refuses if another member is running.
   *
   * @param durableIndex the index of the state machine's checkpoint. It exceeds the log's last
   *     index if the member stopped just after a state transfer
   */
  public static Result rebuildGroup(RaftOptions options, long durableIndex, RpcClient client)
      throws IOException {
    String nodeId = options.localNode().getNodeId();
    try (LogStore store = LogStore.open(options.directory())) {
      Membership membership = store.getLatestMembership();
      String diskId = store.getState().getDiskId();
      if (!Memberships.isVoter(membership, diskId)) {
        throw new IOException(
            "the log in %s does not list node %s as a voter of %s, so it cannot be the survivor"
                .formatted(options.directory(), nodeId, options.groupName()));
      }
      List<NodeAddress> lostNodes =
          Memberships.streamMembers(membership)
              .map(Memberships::toNodeAddress)
              .filter(node -> !node.getNodeId().equals(nodeId))
              .distinct()
              .toList();
      for (NodeAddress node : lostNodes) {
        checkStopped(client, node, options.groupName());
      }
      startNewGroup(store, durableIndex);
      long lastIndex = store.getLastIndex();
      // Without the recorded count, the group would take the size of the survivor's peer list.
      Member survivor =
          Memberships.createMember(options.localNode(), diskId).toBuilder()
              .setConfiguredReplicaCount(
                  Memberships.streamMembers(membership)
                      .mapToInt(Member::getConfiguredReplicaCount)
                      .reduce(0, Math::max))
              .build();
      commitSoleVoter(store, survivor, lostNodes);
      return new Result(lastIndex, lostNodes.stream().map(NodeAddress::getNodeId).toList());
    }
  }

  /** The group id changes first, so that the old group never sees the new base's term. */
  private static void startNewGroup(LogStore store, long durableIndex) throws IOException {
    int term = store.getState().getTerm() + 1;
    store.updateState(
        state ->
            state
                .addFormerGroupIds(state.getGroupId())
                .clearSuperseded()
                .setGroupId(UUID.randomUUID().toString())
                .setTerm(term)
                .setVotedDiskId(state.getDiskId()));
    if (durableIndex > store.getLastIndex()) {
      store.resetTo(
          SnapshotMarker.newBuilder()
              .setPosition(LogPosition.newBuilder().setIndex(durableIndex).setTerm(term))
              .setMembership(store.getLatestMembership())
              .build());
    }
  }

  private static void commitSoleVoter(LogStore store, Member survivor, List<NodeAddress> lostNodes)
      throws IOException {
    long index = store.getLastIndex() + 1;
    int term = store.getState().getTerm();
    Membership.Builder membership = Membership.newBuilder().setIndex(index).addVoters(survivor);
    for (NodeAddress node : lostNodes) {
      membership.addLearners(Memberships.createMember(node, UUID.randomUUID().toString()));
    }
    MembershipChange change =
        MembershipChange.newBuilder().setMembership(membership).setSubject(survivor).build();

    store.appendEntry(
        index,
        WireEntry.newBuilder()
            .setTerm(term)
            .setMembershipChange(true)
            .setBody(change.toByteString())
            .build());
    // The next entry stores the commit index.
    store.advanceCommitIndex(index);
    store.appendEntry(index + 1, WireEntry.newBuilder().setTerm(term).build());
    store.flush();
  }

  private static void checkStopped(RpcClient client, NodeAddress node, String groupName)
      throws IOException {
    GroupStatus status;
    try {
      status =
          client.call(
              node.getAddress(),
              GroupMethods.GET_STATUS,
              Empty.getDefaultInstance(),
              STATUS_TIMEOUT);
    } catch (RpcException e) {
      if (e.isUnregisteredMethod() || client.isListening(node.getAddress())) {
        throw new IOException(
            "node %s of %s may be running: %s accepts connections, but reports no status (%s). Correct that, or stop the process"
                .formatted(node.getNodeId(), groupName, node.getAddress(), e.getMessage()),
            e);
      }
      return;
    }
    if (status.getNode().getNodeId().equals(node.getNodeId())) {
      throw new IOException(
          "node %s of %s is running. If it has its data, no rebuild is needed; if not, stop it and move its data directory away"
              .formatted(node.getNodeId(), groupName));
    }
  }
}
