package dev.mover.replication.member;

import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.GroupMember;
import dev.mover.protocol.GroupStatus;
import dev.mover.protocol.NodeAddress;
import dev.mover.replication.LogStatus;
import dev.mover.replication.apply.Applier;
import dev.mover.replication.context.MemberContext;
import dev.mover.replication.context.Memberships;
import dev.mover.replication.microraft.Endpoint;
import dev.mover.replication.microraft.RaftCore;
import dev.mover.replication.proto.Member;
import dev.mover.replication.proto.Membership;
import dev.mover.replication.recovery.GroupBootstrap;
import dev.mover.replication.recovery.RecoveryBarrier;
import dev.mover.replication.store.LogStore;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Derives a member's status from what the Raft executor publishes. Reading never blocks. */
public final class StatusTracker {
  private static final Logger LOG = LoggerFactory.getLogger(StatusTracker.class);

  /** A committed membership in the form of {@link LogStatus}. */
  private record MemberList(
      Membership membership,
      List<NodeAddress> nodes,
      Set<String> voterIds,
      boolean includesLocalMember,
      int configuredReplicaCount) {}

  private final MemberContext context;
  private final Applier<?> applier;
  private final ReadQueue reads;
  private volatile RaftView view = RaftView.INITIAL;
  private volatile MemberList memberList;
  private volatile String incarnationId = "";
  private volatile long readyIndex = RaftView.UNKNOWN_INDEX;

  /** The first commit index that a leader announced. Confined to the Raft executor. */
  private OptionalLong announcedCommitIndex = OptionalLong.empty();

  public StatusTracker(MemberContext context, Applier<?> applier, ReadQueue reads) {
    this.context = context;
    this.applier = applier;
    this.reads = reads;
    memberList = createMemberList(context, context.store().getCommittedMembership());
  }

  public RaftView getView() {
    return view;
  }

  /** Returns the newest committed membership known, which may be ahead of the local log. */
  Membership getMembership() {
    return memberList.membership();
  }

  public void setMembership(Membership membership) {
    memberList = createMemberList(context, membership);
  }

  public boolean isMember() {
    return memberList.includesLocalMember();
  }

  void recordLeaderCommit(long commitIndex) {
    if (announcedCommitIndex.isEmpty()) {
      announcedCommitIndex = OptionalLong.of(commitIndex);
    }
  }

  /** Publishes the state of {@code core}. Called on the Raft executor after each task. */
  void publishState(RaftCore core) {
    Membership membership = context.store().getCommittedMembership();
    if (membership.getIndex() > getMembership().getIndex()) {
      setMembership(membership);
    }
    Endpoint leader = core.getLeader();
    if (view.term() != core.getTerm() || !Objects.equals(view.leader(), leader)) {
      if (!Objects.equals(view.leader(), leader)) {
        LOG.info(
            "{}: the leader in term {} is {}",
            context.getNodeId(),
            core.getTerm(),
            leader == null ? "unknown" : leader.getId());
      }
      view = new RaftView(core.getTerm(), leader, core.isLeader(), RaftView.UNKNOWN_INDEX);
    }
    long commitIndex = core.getCommitIndex();
    if (view.catchUpIndex() == RaftView.UNKNOWN_INDEX
        && leader != null
        && commitIndex >= announcedCommitIndex.orElse(0)
        && context.store().getPosition(commitIndex).getTerm() == core.getTerm()) {
      if (readyIndex == RaftView.UNKNOWN_INDEX) {
        readyIndex = commitIndex;
      }
      view = new RaftView(core.getTerm(), leader, core.isLeader(), commitIndex);
    }
  }

  public LogStatus getStatus() {
    RaftView currentView = view;
    MemberList currentMembers = memberList;
    long appliedIndex = applier.getAppliedIndex();
    boolean ready =
        appliedIndex >= readyIndex
            && currentMembers.includesLocalMember()
            && !context.lifecycle().isStopped();
    return new LogStatus(
        ready,
        // While the log waits for space, the Raft executor cannot publish a loss of leadership.
        ready
            && currentView.leading()
            && appliedIndex >= currentView.catchUpIndex()
            && !context.store().isAwaitingSpace(),
        currentView.term(),
        currentMembers.nodes(),
        currentMembers.voterIds(),
        currentMembers.membership().getIndex(),
        appliedIndex,
        Math.max(appliedIndex, context.store().getLastIndex()),
        context.store().getFirstRetainedIndex(),
        getIncarnationId(),
        context.getFeatureLevel(),
        currentMembers.membership().getVotersCount(),
        currentMembers.configuredReplicaCount());
  }

  public boolean isAwaitingState() {
    return applier.isAwaitingState() && !view.leading();
  }

  public GroupStatus describeGroup(RecoveryBarrier barrier) {
    LogStore store = context.store();
    RaftView currentView = view;
    Endpoint leader = currentView.leader();
    // A Raft executor that waits for the disk cannot publish a later term.
    boolean isDeposed = currentView.leading() && currentView.term() < reads.getHighestVoterTerm();
    List<String> awaitedNodeIds = leader == null ? barrier.getAwaitedNodeIds() : List.of();
    Membership membership = getMembership();
    return GroupStatus.newBuilder()
        .setPhase(getPhase(!barrier.isPassed() || !awaitedNodeIds.isEmpty()))
        .setNode(context.options().localNode())
        .setDiskId(context.getDiskId())
        .setGroupId(context.getGroupId())
        .setTerm(store.getState().getTerm())
        .setLeaderNodeId(leader == null || isDeposed ? "" : leader.getId())
        .addAllMembers(
            Memberships.streamMembers(membership)
                .map(member -> describeMember(membership, member))
                .toList())
        .addAllAwaitedNodeIds(awaitedNodeIds)
        .setFirstRetainedIndex(store.getFirstRetainedIndex())
        .setDurableIndex(applier.getDurableIndex())
        .setAppliedIndex(applier.getAppliedIndex())
        .setCommitIndex(store.getCommitIndex())
        .setLastIndex(store.getLastIndex())
        .setIncarnationId(getIncarnationId())
        .setFeatureLevel(context.getFeatureLevel())
        .setSupportedFeatureLevel(FeatureLevel.CURRENT)
        .setDamaged(applier.getStateMachine().isDamaged())
        .setLogSizeBytes(store.getSizeBytes(0, Long.MAX_VALUE))
        .build();
  }

  private String getIncarnationId() {
    if (incarnationId.isEmpty()) {
      incarnationId = GroupBootstrap.deriveIncarnationId(context.store().getState());
    }
    return incarnationId;
  }

  private GroupStatus.Phase getPhase(boolean recovering) {
    if (context.getGroupId().isEmpty()) {
      return GroupStatus.Phase.BOOTSTRAPPING;
    } else if (recovering) {
      return GroupStatus.Phase.RECOVERING;
    } else if (!isMember()) {
      return GroupStatus.Phase.NOT_MEMBER;
    }
    return getStatus().ready() && !isAwaitingState()
        ? GroupStatus.Phase.READY
        : GroupStatus.Phase.CATCHING_UP;
  }

  private static GroupMember describeMember(Membership membership, Member member) {
    return GroupMember.newBuilder()
        .setNode(Memberships.toNodeAddress(member))
        .setDiskId(member.getDiskId())
        .setVoter(Memberships.isVoter(membership, member.getDiskId()))
        .build();
  }

  /** A node whose new disk is a learner does not count as a voter: its old disk is gone. */
  private static MemberList createMemberList(MemberContext context, Membership membership) {
    Map<String, NodeAddress> nodes = new TreeMap<>();
    Memberships.streamMembers(membership)
        .forEach(member -> nodes.put(member.getNodeId(), Memberships.toNodeAddress(member)));
    nodes.replace(context.getNodeId(), context.options().localNode());
    Set<String> voterIds = new HashSet<>();
    membership.getVotersList().forEach(member -> voterIds.add(member.getNodeId()));
    membership.getLearnersList().forEach(member -> voterIds.remove(member.getNodeId()));
    Optional<Member> local = Memberships.findMember(membership, context.getDiskId());
    int peerCount =
        local.map(Member::getConfiguredReplicaCount).orElse(0) == 0
            ? context.options().peers().size()
            : 0;
    return new MemberList(
        membership,
        List.copyOf(nodes.values()),
        Set.copyOf(voterIds),
        local.isPresent(),
        Memberships.streamMembers(membership)
            .mapToInt(Member::getConfiguredReplicaCount)
            .reduce(peerCount, Math::max));
  }
}
