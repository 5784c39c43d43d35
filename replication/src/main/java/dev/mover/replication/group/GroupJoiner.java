package dev.mover.replication.group;

import com.google.protobuf.Empty;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.NodeAddress;
import dev.mover.replication.context.MemberContext;
import dev.mover.replication.member.StatusTracker;
import dev.mover.replication.proto.JoinRequest;
import dev.mover.rpc.RpcMethod;
import dev.mover.rpc.client.GroupClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Asks the leader to add this node's new disk as a learner, until it has been a member once. */
final class GroupJoiner {
  static final RpcMethod<JoinRequest, Empty> JOIN =
      new RpcMethod<>("raft.join", JoinRequest.parser(), Empty.parser());
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final MemberContext context;
  private final StatusTracker status;
  private final GroupClient group;
  private boolean joined;

  GroupJoiner(MemberContext context, StatusTracker status) {
    this.context = context;
    this.status = status;
    group = new GroupClient(context.client(), this::getPeerAddresses);
  }

  void joinIfNeeded() throws IOException {
    joined |= status.isMember();
    if (!joined) {
      var _ =
          group.call(
              JOIN,
              JoinRequest.newBuilder()
                  .setGroupId(context.getGroupId())
                  .setMember(context.getLocalMember())
                  .setSupportedFeatureLevel(FeatureLevel.CURRENT)
                  .build(),
              TIMEOUT);
    }
  }

  private List<String> getPeerAddresses() {
    return Stream.concat(status.getStatus().members().stream(), context.options().peers().stream())
        .filter(node -> !node.getNodeId().equals(context.getNodeId()))
        .map(NodeAddress::getAddress)
        .distinct()
        .toList();
  }
}
