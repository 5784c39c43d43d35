package dev.mover.replication.recovery;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.mover.protocol.NodeAddress;
import dev.mover.replication.context.MemberContext;
import dev.mover.replication.context.Memberships;
import dev.mover.replication.proto.MemberState;
import dev.mover.replication.proto.Membership;
import dev.mover.replication.proto.ProbeResponse;
import dev.mover.replication.proto.SnapshotMarker;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives an empty disk its group. It adopts the group of any configured peer. Only if every peer
 * answers that it has none does the peer with the lowest node id form one.
 */
public final class GroupBootstrap {
  private static final Logger LOG = LoggerFactory.getLogger(GroupBootstrap.class);
  private static final int INCARNATION_ID_LENGTH = 32;

  private final MemberContext context;
  private final Prober prober;

  public GroupBootstrap(MemberContext context, Prober prober) {
    this.context = context;
    this.prober = prober;
  }

  /**
   * Returns a hash of the random disk ids that formed the group, or an empty string without a
   * group. Every member stores them, and {@link GroupRebuilder} keeps them.
   */
  public static String deriveIncarnationId(MemberState state) {
    if (state.getGroupId().isEmpty()) {
      return "";
    }
    Hasher hasher = Hashing.sha256().newHasher();
    state
        .getInitialMembership()
        .getVotersList()
        .forEach(voter -> hasher.putString(voter.getDiskId(), StandardCharsets.UTF_8));
    return hasher.hash().toString().substring(0, INCARNATION_ID_LENGTH);
  }

  /** Makes one attempt, and returns whether the disk belongs to a group. */
  public boolean tryFindGroup() {
    if (!context.getGroupId().isEmpty()) {
      return true;
    }
    List<NodeAddress> peers = context.options().peers();
    List<ProbeResponse> replies = prober.probeNodes(peers.stream());
    Map<String, String> diskIds = new HashMap<>(Map.of(context.getNodeId(), context.getDiskId()));
    for (ProbeResponse reply : replies) {
      if (!reply.getGroupId().isEmpty()) {
        storeGroup(reply.getGroupId(), reply.getInitialMembership());
        return true;
      }
      diskIds.put(reply.getMember().getNodeId(), reply.getMember().getDiskId());
    }
    List<String> nodeIds = peers.stream().map(NodeAddress::getNodeId).sorted().toList();
    if (!nodeIds.getFirst().equals(context.getNodeId()) || !diskIds.keySet().containsAll(nodeIds)) {
      return false;
    }
    Membership.Builder membership = Membership.newBuilder();
    peers.forEach(
        peer ->
            membership.addVoters(
                Memberships.createMember(
                    peer, Objects.requireNonNull(diskIds.get(peer.getNodeId())))));
    storeGroup(UUID.randomUUID().toString(), membership.build());
    LOG.info("Formed the group of {} with members {}", context.options().groupName(), nodeIds);
    return true;
  }

  private void storeGroup(String groupId, Membership membership) {
    context
        .store()
        .updateState(
            state ->
                state
                    .setGroupId(groupId)
                    .setInitialMembership(membership)
                    .setBase(SnapshotMarker.newBuilder().setMembership(membership)));
    context.flushLog();
  }
}
