package dev.mover.replication.recovery;

import com.google.common.collect.ImmutableSet;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.mover.protocol.NodeAddress;
import dev.mover.replication.RaftOptions;
import dev.mover.replication.context.MemberContext;
import dev.mover.replication.context.Memberships;
import dev.mover.replication.proto.Member;
import dev.mover.replication.proto.MemberState;
import dev.mover.replication.proto.Membership;
import dev.mover.replication.proto.ProbeResponse;
import dev.mover.replication.proto.SnapshotMarker;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives an empty disk its group. It adopts the group of any configured node. Only if every founder
 * answers that it has none does the one with the lowest node id form one. The founders are the
 * current members if the configuration lists them, because a replaced peer never answers.
 */
public final class GroupBootstrap {
  private static final Logger LOG = LoggerFactory.getLogger(GroupBootstrap.class);
  private static final int INCARNATION_ID_LENGTH = 32;

  private final MemberContext context;
  private final Prober prober;
  private volatile List<String> awaitedNodes = List.of();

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
    List<NodeAddress> founders = listFounders();
    List<ProbeResponse> replies =
        prober.probeNodes(Stream.concat(context.options().peers().stream(), founders.stream()));
    List<Member> emptyMembers = new ArrayList<>(List.of(context.getLocalMember()));
    for (ProbeResponse reply : replies) {
      if (!reply.getGroupId().isEmpty()) {
        storeGroup(reply.getGroupId(), reply.getInitialMembership());
        return true;
      }
      emptyMembers.add(reply.getMember());
    }
    Membership.Builder membership = Membership.newBuilder();
    List<String> silentNodes = new ArrayList<>();
    for (NodeAddress founder : founders) {
      findVoter(founder, emptyMembers)
          .ifPresentOrElse(
              membership::addVoters,
              () ->
                  silentNodes.add(
                      founder.getNodeId().isEmpty() ? founder.getAddress() : founder.getNodeId()));
    }
    if (!silentNodes.isEmpty() && !silentNodes.equals(awaitedNodes)) {
      LOG.info(
          "{} has an empty data directory and waits for its configured peers {}; if they have all"
              + " left the group, use 'mover node replace' on this node",
          context.getNodeId(),
          silentNodes);
    }
    awaitedNodes = List.copyOf(silentNodes);
    List<String> nodeIds =
        membership.getVotersList().stream().map(Member::getNodeId).sorted().toList();
    if (!silentNodes.isEmpty() || !nodeIds.getFirst().equals(context.getNodeId())) {
      return false;
    }
    storeGroup(UUID.randomUUID().toString(), membership.build());
    LOG.info("Formed the group of {} with members {}", context.options().groupName(), nodeIds);
    return true;
  }

  /** Returns the id, or else the address, of each node that the last attempt got no answer from. */
  public List<String> getAwaitedNodes() {
    return context.getGroupId().isEmpty() ? awaitedNodes : List.of();
  }

  /**
   * Returns the nodes that form a new group. A member that is known only by its address has an
   * empty node id. A partial list of addresses must not form a smaller group.
   */
  private List<NodeAddress> listFounders() {
    RaftOptions options = context.options();
    Set<String> addresses = ImmutableSet.copyOf(options.currentAddresses());
    if (addresses.size() != options.peers().size()
        || !addresses.contains(options.localNode().getAddress())) {
      return options.peers();
    }
    return addresses.stream()
        .map(
            address ->
                Stream.concat(Stream.of(options.localNode()), options.peers().stream())
                    .filter(node -> node.getAddress().equals(address))
                    .findFirst()
                    .orElse(NodeAddress.newBuilder().setAddress(address).build()))
        .toList();
  }

  private static Optional<Member> findVoter(NodeAddress founder, List<Member> emptyMembers) {
    return emptyMembers.stream()
        .filter(
            member ->
                founder.getNodeId().isEmpty()
                    ? member.getAddress().equals(founder.getAddress())
                    : member.getNodeId().equals(founder.getNodeId()))
        .findFirst()
        .map(
            member ->
                Memberships.createMember(
                    founder.toBuilder().setNodeId(member.getNodeId()).build(), member.getDiskId()));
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
