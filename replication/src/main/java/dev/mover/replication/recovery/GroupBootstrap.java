package dev.mover.replication.recovery;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Streams;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.directory.Namespaces;
import dev.mover.replication.RaftOptions;
import dev.mover.replication.context.MemberContext;
import dev.mover.replication.context.Memberships;
import dev.mover.replication.proto.Member;
import dev.mover.replication.proto.MemberState;
import dev.mover.replication.proto.Membership;
import dev.mover.replication.proto.ProbeResponse;
import dev.mover.replication.proto.SnapshotMarker;
import dev.mover.rpc.RpcException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives an empty disk its group. It asks the configured nodes, the members that the directory
 * records, and every node that has contacted it, and adopts the group with the newest membership.
 *
 * <p>Only if every founder and every recorded member answers that it has no group does the founder
 * with the lowest node id form one. The founders are the current members if the configuration or
 * the directory lists them, because a replaced peer never answers.
 */
public final class GroupBootstrap {
  private static final Logger LOG = LoggerFactory.getLogger(GroupBootstrap.class);
  private static final int INCARNATION_ID_LENGTH = 32;
  private static final Duration RECORD_TTL = Duration.ofSeconds(1);

  private enum RegistryState {
    INTACT,
    LOST,
    UNREACHABLE
  }

  private final MemberContext context;
  private final Prober prober;
  private final Stopwatch sinceRefresh = Stopwatch.createUnstarted();
  private RegistryState registryState = RegistryState.UNREACHABLE;
  private NamespaceRecord record = NamespaceRecord.getDefaultInstance();

  /** The members of a fenced incarnation are gone for good, and a new group takes its name. */
  private NamespaceRecord fencedRecord = NamespaceRecord.getDefaultInstance();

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
    return state.getGroupId().isEmpty() ? "" : deriveIncarnationId(state.getInitialMembership());
  }

  private static String deriveIncarnationId(Membership initialMembership) {
    Hasher hasher = Hashing.sha256().newHasher();
    initialMembership
        .getVotersList()
        .forEach(voter -> hasher.putString(voter.getDiskId(), StandardCharsets.UTF_8));
    return hasher.hash().toString().substring(0, INCARNATION_ID_LENGTH);
  }

  /** Makes one attempt, and returns whether the disk belongs to a group. */
  public boolean tryFindGroup() {
    if (!context.getGroupId().isEmpty()) {
      return true;
    }
    refreshRecord();
    List<ProbeResponse> replies = probeNodes();
    Set<String> formerGroupIds =
        replies.stream()
            .flatMap(reply -> reply.getFormerGroupIdsList().stream())
            .collect(Collectors.toSet());
    Optional<ProbeResponse> source =
        replies.stream()
            .filter(reply -> !reply.getGroupId().isEmpty())
            .filter(reply -> !formerGroupIds.contains(reply.getGroupId()))
            .filter(reply -> !reply.getRecovering() || isCurrent(reply))
            .max(Comparator.comparingLong(reply -> reply.getLatestMembership().getIndex()));
    if (source.isEmpty()) {
      return tryFormGroup(replies);
    }
    ProbeResponse reply = source.get();
    prober.addContact(Memberships.toNodeAddress(reply.getMember()));
    storeGroup(reply.getGroupId(), reply.getInitialMembership(), reply.getFormerGroupIdsList());
    return true;
  }

  /** A node that only the fenced record names may be a founder, but never supplies a group. */
  private List<ProbeResponse> probeNodes() {
    List<NodeAddress> nodes =
        Streams.concat(
                prober.streamKnownNodes(), streamCurrentNodes(), record.getMembersList().stream())
            .toList();
    List<ProbeResponse> replies = new ArrayList<>(prober.probeNodes(nodes.stream()));
    prober
        .probeNodes(fencedRecord.getMembersList().stream().filter(node -> !nodes.contains(node)))
        .stream()
        .filter(reply -> reply.getGroupId().isEmpty())
        .forEach(replies::add);
    return replies;
  }

  private void refreshRecord() {
    if (registryState == RegistryState.INTACT && sinceRefresh.elapsed().compareTo(RECORD_TTL) < 0) {
      return;
    }
    try {
      NamespaceRecord none = NamespaceRecord.getDefaultInstance();
      NamespaceRecord fetched = context.options().registry().fetchRecord().orElse(none);
      record = Namespaces.isFenced(fetched) ? none : fetched;
      fencedRecord = Namespaces.isFenced(fetched) ? fetched : none;
      registryState = RegistryState.INTACT;
      sinceRefresh.reset().start();
    } catch (RpcException e) {
      LOG.debug("The directory did not name the members of {}", context.options().groupName(), e);
      registryState =
          e.getStatus() == RpcException.Status.LOST
              ? RegistryState.LOST
              : RegistryState.UNREACHABLE;
    }
  }

  /**
   * Returns whether the group of a recovering node may be revived. The members that a rebuild gave
   * up look like restarted ones, and this node's answer may be the last that they wait for. A lost
   * directory cannot tell, and its rebuild needs the group.
   */
  private boolean isCurrent(ProbeResponse reply) {
    Membership membership = reply.getLatestMembership();
    List<String> currentAddresses = context.options().currentAddresses();
    return registryState != RegistryState.UNREACHABLE
        && (!record.getIncarnationId().equals(deriveIncarnationId(reply.getInitialMembership()))
            || membership.getIndex() >= record.getMembershipIndex())
        && (!currentAddresses.contains(context.options().localNode().getAddress())
            || currentAddresses.contains(reply.getMember().getAddress())
            || Memberships.streamMembers(membership)
                .map(Member::getAddress)
                .toList()
                .containsAll(currentAddresses));
  }

  private boolean tryFormGroup(List<ProbeResponse> replies) {
    List<Member> emptyMembers = new ArrayList<>(List.of(context.getLocalMember()));
    replies.stream()
        .filter(reply -> reply.getGroupId().isEmpty())
        .forEach(reply -> emptyMembers.add(reply.getMember()));
    List<NodeAddress> founders = listFounders(emptyMembers);
    Set<String> awaited = new LinkedHashSet<>();
    Streams.concat(founders.stream(), streamPossibleMembers(founders))
        .filter(node -> findVoter(node, emptyMembers).isEmpty())
        .forEach(
            node -> awaited.add(node.getNodeId().isEmpty() ? node.getAddress() : node.getNodeId()));
    if (registryState != RegistryState.INTACT) {
      awaited.add("the directory");
    }
    if (!awaited.isEmpty() && !List.copyOf(awaited).equals(awaitedNodes)) {
      LOG.info("{} has an empty data directory and waits for {}", context.getNodeId(), awaited);
    }
    awaitedNodes = List.copyOf(awaited);
    if (!awaited.isEmpty()) {
      return false;
    }
    // Without a recorded count, a member takes the size of its own peer list.
    int replicaCount = founders.size() > context.options().peers().size() ? founders.size() : 0;
    List<Member> voters =
        founders.stream()
            .map(founder -> findVoter(founder, emptyMembers).orElseThrow())
            .map(voter -> voter.toBuilder().setConfiguredReplicaCount(replicaCount).build())
            .toList();
    List<String> nodeIds = voters.stream().map(Member::getNodeId).sorted().toList();
    if (!nodeIds.getFirst().equals(context.getNodeId())) {
      return false;
    }
    storeGroup(
        UUID.randomUUID().toString(),
        Membership.newBuilder().addAllVoters(voters).build(),
        List.of());
    LOG.info("Formed the group of {} with members {}", context.options().groupName(), nodeIds);
    return true;
  }

  /** Returns the nodes that may hold the group although all {@code founders} are empty. */
  private Stream<NodeAddress> streamPossibleMembers(List<NodeAddress> founders) {
    RaftOptions options = context.options();
    boolean hasGrown =
        founders.size() < RaftOptions.MAX_VOTER_COUNT
            && options.currentAddresses().contains(options.localNode().getAddress());
    return Stream.concat(
        record.getMembersList().stream(), hasGrown ? streamCurrentNodes() : Stream.empty());
  }

  /** Returns the id, or else the address, of each node that the last attempt got no answer from. */
  public List<String> getAwaitedNodes() {
    return context.getGroupId().isEmpty() ? awaitedNodes : List.of();
  }

  /**
   * Returns the nodes that form a new group. A member that is known only by its address has an
   * empty node id. Fewer addresses than peers are what a removal leaves, but may be a partial list:
   * they form a group only if they are a majority and a peer is silent.
   */
  private List<NodeAddress> listFounders(List<Member> emptyMembers) {
    RaftOptions options = context.options();
    List<NodeAddress> members =
        options.currentAddresses().contains(options.localNode().getAddress())
            ? streamCurrentNodes().toList()
            : listRecordedFounders(emptyMembers);
    boolean mayBePartial =
        members.size() < options.peers().size()
            && (2 * members.size() <= options.peers().size()
                || areAllEmpty(options.peers(), emptyMembers));
    return mayBePartial || members.size() > RaftOptions.MAX_VOTER_COUNT ? options.peers() : members;
  }

  /**
   * Returns the recorded members if all are empty, or else none. A node whose configuration names
   * none of them is part of another group that takes the name.
   */
  private List<NodeAddress> listRecordedFounders(List<Member> emptyMembers) {
    List<NodeAddress> members =
        (record.getMembersCount() > 0 ? record : fencedRecord).getMembersList();
    boolean isRelated =
        members.contains(context.options().localNode())
            || context.options().peers().stream().anyMatch(members::contains);
    return isRelated && areAllEmpty(members, emptyMembers) ? members : List.of();
  }

  private static boolean areAllEmpty(List<NodeAddress> nodes, List<Member> emptyMembers) {
    return nodes.stream().allMatch(node -> findVoter(node, emptyMembers).isPresent());
  }

  private Stream<NodeAddress> streamCurrentNodes() {
    RaftOptions options = context.options();
    return options.currentAddresses().stream()
        .distinct()
        .map(
            address ->
                Stream.concat(Stream.of(options.localNode()), options.peers().stream())
                    .filter(node -> node.getAddress().equals(address))
                    .findFirst()
                    .orElse(NodeAddress.newBuilder().setAddress(address).build()));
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

  private void storeGroup(String groupId, Membership membership, List<String> formerGroupIds) {
    context
        .store()
        .updateState(
            state ->
                state
                    .setGroupId(groupId)
                    .addAllFormerGroupIds(formerGroupIds)
                    .setInitialMembership(membership)
                    .setBase(SnapshotMarker.newBuilder().setMembership(membership)));
    context.flushLog();
  }
}
