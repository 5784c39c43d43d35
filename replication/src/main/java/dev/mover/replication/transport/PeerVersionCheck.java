package dev.mover.replication.transport;

import com.google.protobuf.Empty;
import dev.mover.protocol.FeatureLevel;
import dev.mover.replication.context.MemberContext;
import dev.mover.replication.proto.Member;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.service.GroupMethods;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Refuses Raft streams to and from a member below {@link FeatureLevel#MINIMUM}, which would ignore
 * fields of the entries that it applies. Thread-safe.
 */
final class PeerVersionCheck {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final MemberContext context;
  private final Set<String> supportedDiskIds = ConcurrentHashMap.newKeySet();

  PeerVersionCheck(MemberContext context) {
    this.context = context;
  }

  void checkPeer(Member peer) throws RpcException {
    // A group exceeds the minimum only after every member has reported its level.
    if (context.getFeatureLevel() > FeatureLevel.MINIMUM
        || supportedDiskIds.contains(peer.getDiskId())) {
      return;
    }
    int level =
        context
            .client()
            .call(peer.getAddress(), GroupMethods.GET_STATUS, Empty.getDefaultInstance(), TIMEOUT)
            .getSupportedFeatureLevel();
    if (level < FeatureLevel.MINIMUM) {
      throw new RpcException(
          RpcException.Status.INVALID,
          FeatureLevel.describeUnsupportedPeer("node " + peer.getNodeId(), level));
    }
    supportedDiskIds.add(peer.getDiskId());
  }
}
