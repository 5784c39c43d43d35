package dev.mover.replication.group;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.GroupStatus;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.ReplaceMemberRequest;
import dev.mover.replication.RaftOptions;
import dev.mover.replication.context.Futures;
import dev.mover.replication.context.MemberContext;
import dev.mover.replication.context.Memberships;
import dev.mover.replication.member.RaftMember;
import dev.mover.replication.member.RaftView;
import dev.mover.replication.member.StatusTracker;
import dev.mover.replication.microraft.Endpoint;
import dev.mover.replication.microraft.FollowerProgress;
import dev.mover.replication.microraft.RaftCore;
import dev.mover.replication.proto.JoinRequest;
import dev.mover.replication.proto.Member;
import dev.mover.replication.proto.Membership;
import dev.mover.replication.store.LogStore;
import dev.mover.replication.transport.PeerTransport;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.RpcException.Status;
import dev.mover.rpc.service.GroupMethods;
import dev.mover.rpc.service.GroupStatuses;
import io.microraft.MembershipChangeMode;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's membership changes, one at a time. A new member is first a learner that names the
 * member it replaces, so any later leader can finish the replacement. There are never four voters,
 * because MicroRaft would commit with two of them.
 */
final class MembershipManager {
  private static final Logger LOG = LoggerFactory.getLogger(MembershipManager.class);
  private static final Duration CHANGE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(2);
  private static final long MAX_PROMOTION_LAG_BYTES = 64 << 20;

  private final MemberContext context;
  private final RaftMember member;
  private final StatusTracker status;
  private final PeerTransport transport;
  private final DataHandover handover;

  MembershipManager(
      MemberContext context,
      RaftMember member,
      StatusTracker status,
      PeerTransport transport,
      DataHandover handover) {
    this.context = context;
    this.member = member;
    this.status = status;
    this.transport = transport;
    this.handover = handover;
  }

  /** Adds the new disk of a node that is already a member. */
  synchronized void handleJoin(JoinRequest request) throws IOException {
    Membership membership = getLeaderMembership();
    Member joiner = request.getMember();
    checkRequest(
        request.getGroupId().equals(context.getGroupId()),
        "node " + joiner.getNodeId() + " belongs to another group");
    if (Memberships.findMember(membership, joiner.getDiskId()).isPresent()) {
      return;
    }
    checkFeatureLevel(joiner.getNodeId(), request.getSupportedFeatureLevel());
    List<Member> previous = Memberships.findByNodeId(membership, joiner.getNodeId());
    checkRequest(
        !previous.isEmpty(),
        "node "
            + joiner.getNodeId()
            + " is not a member; an operator must add it with 'node add' or 'node replace'");
    checkRequest(
        previous.stream().allMatch(old -> fetchStatus(old).isEmpty()),
        "another running member has the node id " + joiner.getNodeId());
    for (Member learner : membership.getLearnersList()) {
      checkRequest(
          learner.getNodeId().equals(joiner.getNodeId())
              || !learner.getReplacedDiskId().equals(previous.getFirst().getDiskId()),
          "node %s is being replaced by node %s"
              .formatted(joiner.getNodeId(), learner.getNodeId()));
    }
    addLearner(joiner, joiner.getNodeId());
  }

  synchronized void replaceMember(ReplaceMemberRequest request) throws IOException {
    Membership membership = getLeaderMembership();
    String oldNodeId = request.getOldNodeId();
    Member joiner = identifyNewNode(request.getNewNode());
    List<Member> previous = Memberships.findByNodeId(membership, oldNodeId);
    Optional<Member> existing = Memberships.findMember(membership, joiner.getDiskId());
    if (existing.isPresent()) {
      checkRequest(
          !previous.isEmpty() || oldNodeId.isEmpty() || mayHaveReplaced(existing.get(), oldNodeId),
          "node %s is not a member, and node %s did not replace it"
              .formatted(oldNodeId, joiner.getNodeId()));
      boolean repeated =
          previous.isEmpty()
              || oldNodeId.equals(joiner.getNodeId())
              || previous.getFirst().getDiskId().equals(existing.get().getReplacedDiskId());
      checkRequest(repeated, "node " + joiner.getNodeId() + " is already a member");
      return;
    }
    if (oldNodeId.isEmpty()) {
      checkRequest(
          Memberships.streamMembers(membership).count() < RaftOptions.MAX_VOTER_COUNT,
          "the group already has "
              + RaftOptions.MAX_VOTER_COUNT
              + " members; name the node to replace");
    } else {
      checkRequest(!previous.isEmpty(), "node " + oldNodeId + " is not a member");
    }
    checkRequest(
        oldNodeId.equals(joiner.getNodeId())
            || Memberships.findByNodeId(membership, joiner.getNodeId()).isEmpty(),
        "another member has the node id " + joiner.getNodeId());
    // Its successor would replace it again.
    checkRequest(
        Memberships.streamMembers(membership)
            .noneMatch(successor -> successor.getReplacedDiskId().equals(joiner.getDiskId())),
        "node %s has been replaced; restart it with an empty data directory first"
            .formatted(joiner.getNodeId()));
    addLearner(joiner, oldNodeId);
  }

  /** A build before 0.3.0 records only the disk that a member replaced. */
  private static boolean mayHaveReplaced(Member successor, String oldNodeId) {
    return !successor.hasReplacedNodeId()
        ? !successor.getReplacedDiskId().isEmpty()
        : successor.getReplacedNodeId().equals(oldNodeId);
  }

  /** A voter that does not respond has no data to offer, so it never waits for the others. */
  synchronized void removeNode(String nodeId) throws IOException {
    for (Member target : Memberships.findByNodeId(getLeaderMembership(), nodeId)) {
      List<Member> voters = getLeaderMembership().getVotersList();
      removeMember(
          target,
          voters.contains(target) && fetchStatus(target).isPresent()
              ? voters.stream().filter(voter -> !voter.equals(target)).toList()
              : List.of());
    }
  }

  /** Takes the next steps of each addition or replacement whose new member holds all data. */
  synchronized void advanceReplacements() throws IOException {
    if (!status.getStatus().leader()) {
      return;
    }
    for (Member candidate : Memberships.streamMembers(getLeaderMembership()).toList()) {
      Membership membership = getLeaderMembership();
      Optional<Member> replaced = Memberships.findMember(membership, candidate.getReplacedDiskId());
      boolean learner = membership.getLearnersList().contains(candidate);
      if (learner && hasReplacedDiskReturned(candidate, replaced)) {
        removeMember(candidate, List.of());
        continue;
      }
      if ((!learner && replaced.isEmpty()) || !isCaughtUp(candidate)) {
        continue;
      }
      boolean isFull = membership.getVotersCount() == RaftOptions.MAX_VOTER_COUNT;
      Optional<Member> target = replaced.filter(_ -> !learner || isFull);
      if (target.isEmpty() && isFull) {
        continue;
      }
      // A voter that is removed may hold the last intact part of an item that is complete nowhere.
      // The former disk of an erased member holds nothing.
      Set<String> lostItems =
          target.stream().allMatch(old -> old.getNodeId().equals(candidate.getNodeId()))
              ? handover.findLostItems(
                  membership.getVotersList().stream()
                      .filter(voter -> !voter.getNodeId().equals(candidate.getNodeId()))
                      .toList())
              : Set.of();
      if (!handover.isNearlyComplete(candidate, lostItems)) {
        continue;
      }
      if (target.isPresent()) {
        prepareRemoval(target.get());
      }
      handover.commitChange(
          List.of(candidate),
          lostItems,
          () -> {
            if (target.isPresent()) {
              commitChange(target.get(), MembershipChangeMode.REMOVE_MEMBER);
            }
            if (learner) {
              commitChange(candidate, MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER);
            }
            return candidate;
          });
    }
  }

  /** The node has started once with an empty data directory, and now runs on its former disk. */
  private boolean hasReplacedDiskReturned(Member learner, Optional<Member> replaced) {
    return replaced
        .filter(voter -> voter.getNodeId().equals(learner.getNodeId()))
        .flatMap(voter -> fetchStatus(learner.toBuilder().setDiskId(voter.getDiskId()).build()))
        .filter(reply -> reply.getPhase() == GroupStatus.Phase.READY)
        .isPresent();
  }

  void transferLeadership(String nodeId) throws IOException {
    Optional<Member> target =
        getLeaderMembership().getVotersList().stream()
            .filter(voter -> voter.getNodeId().equals(nodeId))
            .findFirst();
    checkRequest(target.isPresent(), "node " + nodeId + " is not a voter");
    member.transferLeadership(target.orElseThrow(), TRANSFER_TIMEOUT);
  }

  /**
   * Hands leadership to the connected voter with the longest log, if this member leads and there is
   * one.
   */
  void resignLeadership() throws IOException {
    Membership membership = context.store().getCommittedMembership();
    Optional<FollowerProgress> successor =
        member.callCore(RaftCore::getFollowers).stream()
            .filter(
                follower ->
                    follower.responsive()
                        && transport.isConnected(follower.member())
                        && Memberships.isVoter(membership, follower.member().getDiskId()))
            .max(Comparator.comparingLong(FollowerProgress::matchIndex));
    if (successor.isPresent()) {
      member.transferLeadership(successor.get().member(), TRANSFER_TIMEOUT);
      // The transfer completes inside the task that goes on to store and send this member's vote.
      var _ = member.callCore(RaftCore::getTerm);
    }
  }

  /**
   * Hands leadership to a ready voter that has found no damage, if this member leads and there is
   * one.
   */
  void handOverToIntactVoter() throws IOException {
    if (!status.getStatus().leader()) {
      return;
    }
    for (Member voter : getLeaderMembership().getVotersList()) {
      if (fetchStatus(voter).filter(GroupStatuses::isReadyVoter).isPresent()) {
        member.transferLeadership(voter, TRANSFER_TIMEOUT);
        return;
      }
    }
  }

  /** Adds {@code joiner} in place of the node {@code oldNodeId} and of earlier learners for it. */
  private void addLearner(Member joiner, String oldNodeId) throws IOException {
    Membership membership = getLeaderMembership();
    String replacedDiskId =
        Memberships.findByNodeId(membership, oldNodeId).stream()
            .findFirst()
            .map(
                old ->
                    Memberships.isVoter(membership, old.getDiskId())
                        ? old.getDiskId()
                        : old.getReplacedDiskId())
            .orElse("");
    for (Member learner : membership.getLearnersList()) {
      if (learner.getNodeId().equals(oldNodeId)
          || (!replacedDiskId.isEmpty() && learner.getReplacedDiskId().equals(replacedDiskId))) {
        removeMember(learner, List.of());
      }
    }
    boolean isThirdMember =
        oldNodeId.isEmpty()
            && Memberships.streamMembers(membership).count() + 1 == RaftOptions.MAX_VOTER_COUNT;
    commitChange(
        joiner.toBuilder()
            .setReplacedDiskId(replacedDiskId)
            .setReplacedNodeId(
                oldNodeId.equals(joiner.getNodeId())
                    ? Memberships.findByNodeId(membership, oldNodeId).getFirst().getReplacedNodeId()
                    : oldNodeId)
            .setConfiguredReplicaCount(
                isThirdMember
                    ? RaftOptions.MAX_VOTER_COUNT
                    : status.getStatus().configuredReplicaCount())
            .build(),
        MembershipChangeMode.ADD_LEARNER);
  }

  /** Removes {@code target} once each of {@code successors} holds all data. */
  private void removeMember(Member target, List<Member> successors) throws IOException {
    prepareRemoval(target);
    handover.commitChange(
        successors,
        Set.of(),
        () -> {
          commitChange(target, MembershipChangeMode.REMOVE_MEMBER);
          return target;
        });
  }

  /** Throws unless this leader can remove {@code target} now. Resigns if it is the target. */
  private void prepareRemoval(Member target) throws IOException {
    Membership membership = getLeaderMembership();
    if (Memberships.isVoter(membership, target.getDiskId())) {
      checkRequest(
          membership.getVotersCount() > 1, "node " + target.getNodeId() + " is the only voter");
      // At most two voters remain, so their majority is all of them.
      for (Member voter : membership.getVotersList()) {
        checkRequest(
            voter.equals(target) || isCaughtUp(voter),
            "removing node %s would leave no majority: node %s is unreachable or lagging"
                .formatted(target.getNodeId(), voter.getNodeId()));
      }
    }
    if (target.getDiskId().equals(context.getDiskId())) {
      resignLeadership();
      throw RpcException.notLeader(null);
    }
  }

  private void commitChange(Member subject, MembershipChangeMode mode) throws IOException {
    Membership membership = getLeaderMembership();
    checkRequest(
        mode != MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER
            || membership.getVotersCount() < RaftOptions.MAX_VOTER_COUNT,
        "the group already has " + RaftOptions.MAX_VOTER_COUNT + " voters");
    LOG.info(
        "Changing the membership of {}: {} {}",
        context.options().groupName(),
        mode,
        new Endpoint(subject));
    Futures.awaitResult(
        member.callCore(core -> core.changeMembership(subject, mode, membership.getIndex())),
        CHANGE_TIMEOUT,
        "the membership change");
    // The next entry stores the commit index, so that a restart does not wait for a removed member.
    Futures.awaitResult(
        member.callCore(core -> core.replicateBatch(ByteString.EMPTY)),
        CHANGE_TIMEOUT,
        "the membership change");
  }

  private Member identifyNewNode(NodeAddress node) throws RpcException {
    GroupStatus reply;
    try {
      reply =
          context
              .client()
              .call(
                  node.getAddress(),
                  GroupMethods.GET_STATUS,
                  Empty.getDefaultInstance(),
                  STATUS_TIMEOUT);
    } catch (RpcException e) {
      throw new RpcException(
          Status.UNAVAILABLE,
          "the new node " + node.getNodeId() + " does not respond: " + e.getMessage(),
          e);
    }
    checkRequest(
        reply.getNode().getNodeId().equals(node.getNodeId()),
        "%s is node %s; expected %s"
            .formatted(node.getAddress(), reply.getNode().getNodeId(), node.getNodeId()));
    if (reply.getPhase() == GroupStatus.Phase.BOOTSTRAPPING
        || reply.getPhase() == GroupStatus.Phase.RECOVERING) {
      throw new RpcException(
          Status.UNAVAILABLE,
          "the new node "
              + node.getNodeId()
              + " has not found the group; its peers must name a current member");
    }
    checkRequest(
        reply.getGroupId().equals(context.getGroupId()),
        "node " + node.getNodeId() + " belongs to another group");
    checkFeatureLevel(node.getNodeId(), reply.getSupportedFeatureLevel());
    return Memberships.createMember(reply.getNode(), reply.getDiskId());
  }

  private void checkFeatureLevel(String nodeId, int supportedLevel) throws RpcException {
    checkRequest(
        FeatureLevel.fromField(supportedLevel) >= context.getFeatureLevel(),
        "node %s runs an older version than its group; upgrade it first".formatted(nodeId));
  }

  private boolean isCaughtUp(Member candidate) {
    LogStore store = context.store();
    long commitIndex = store.getCommitIndex();
    long baseIndex = store.getBaseIndex();
    return candidate.getDiskId().equals(context.getDiskId())
        || fetchStatus(candidate)
            .filter(
                reply ->
                    reply.getPhase() == GroupStatus.Phase.READY
                        && reply.getLastIndex() >= baseIndex
                        && store.getSizeBytes(reply.getLastIndex(), commitIndex)
                            <= MAX_PROMOTION_LAG_BYTES)
            .isPresent();
  }

  /** Returns nothing if the member is unreachable or its node now has another disk. */
  private Optional<GroupStatus> fetchStatus(Member target) {
    try {
      return Optional.of(
              context
                  .client()
                  .call(
                      target.getAddress(),
                      GroupMethods.GET_STATUS,
                      Empty.getDefaultInstance(),
                      STATUS_TIMEOUT))
          .filter(reply -> reply.getDiskId().equals(target.getDiskId()));
    } catch (RpcException e) {
      LOG.debug("Node {} did not report its status", target.getNodeId(), e);
      return Optional.empty();
    }
  }

  private Membership getLeaderMembership() throws IOException {
    RaftView view = status.getView();
    if (!view.leading()) {
      throw member.callCore(RaftCore::createNotLeaderException);
    }
    Membership membership = context.store().getCommittedMembership();
    if (view.catchUpIndex() == RaftView.UNKNOWN_INDEX
        || !membership.equals(context.store().getLatestMembership())) {
      throw new RpcException(
          Status.UNAVAILABLE, "an election or a membership change is in progress");
    }
    return membership;
  }

  private static void checkRequest(boolean condition, String message) throws RpcException {
    if (!condition) {
      throw new RpcException(Status.INVALID, message);
    }
  }
}
