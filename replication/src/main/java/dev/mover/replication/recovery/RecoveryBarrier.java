package dev.mover.replication.recovery;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.protocol.NodeAddress;
import dev.mover.replication.GroupWitness;
import dev.mover.replication.History;
import dev.mover.replication.context.MemberContext;
import dev.mover.replication.context.Memberships;
import dev.mover.replication.proto.Envelope;
import dev.mover.replication.proto.LogPosition;
import dev.mover.replication.proto.Member;
import dev.mover.replication.proto.MemberState;
import dev.mover.replication.proto.Membership;
import dev.mover.replication.proto.ProbeResponse;
import dev.mover.replication.proto.SnapshotMarker;
import dev.mover.rpc.RpcException;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a restart safe even if the disk was rolled back, which the member cannot detect.
 *
 * <p>A vote or acknowledgement that the disk forgot went to another voter, whose term and log still
 * reflect it. So the member takes no part in Raft until every other voter has answered a probe. It
 * then adopts the highest reported term with its vote spent, and supports only candidates, itself
 * included, whose log is at least as up to date as every reported log. A voter also passes the
 * {@link RollbackCheck}, which detects that several disks have forgotten an entry.
 *
 * <p>A checkpoint counts like the log that it replaces. If it is ahead of every voter's log, its
 * member restarts its own log there, so that it is elected and the others copy its state.
 *
 * <p>{@link #tryPass} is called by one thread; the other methods are thread-safe.
 */
public final class RecoveryBarrier {
  private static final Logger LOG = LoggerFactory.getLogger(RecoveryBarrier.class);
  public static final Comparator<LogPosition> LOG_ORDER =
      Comparator.comparingInt(LogPosition::getTerm).thenComparingLong(LogPosition::getIndex);

  private final MemberContext context;
  private final Prober prober;
  private final RollbackCheck rollbackCheck;
  private final Map<String, ProbeResponse> repliesByNodeId = new ConcurrentHashMap<>();
  private volatile List<String> awaitedNodeIds = List.of();
  private volatile ProbeResponse mostUpToDateReply = ProbeResponse.getDefaultInstance();
  private volatile String refusal = "";
  private volatile boolean needsRebuild;
  private volatile boolean forced;
  private volatile boolean passed;
  private long lossCount;

  public RecoveryBarrier(MemberContext context, Prober prober, GroupWitness witness) {
    this.context = context;
    this.prober = prober;
    rollbackCheck = new RollbackCheck(context, prober.getCheckpoint(), witness);
  }

  /** Probes the nodes that have not answered, and returns whether the member may start. */
  public boolean tryPass() {
    // A reply may precede the witnessed entry, so every voter is asked again after a refusal.
    Stream<NodeAddress> targets =
        (refusal.isEmpty() ? findMissingVoters() : streamOtherVoters())
            .map(Memberships::toNodeAddress);
    if (!isListed()) {
      targets = Stream.concat(targets, prober.streamKnownNodes());
    }
    // An empty disk counts once it has adopted this group. It may belong to a rebuilt one instead.
    prober.probeNodes(targets).stream()
        .filter(reply -> reply.getGroupId().equals(context.getGroupId()))
        .forEach(reply -> repliesByNodeId.put(reply.getMember().getNodeId(), reply));
    discoverNewerVoters();
    if (rollbackCheck.isSuperseded()) {
      prober.markSuperseded("A witness");
    }
    if (context.store().getState().getSuperseded()) {
      var _ = hasRequiredReplies(); // Updates the awaited nodes for the status.
      return false;
    }
    if ((!isListed() && !repliesByNodeId.isEmpty()) || isOutdatedSoleVoter()) {
      // A new identity has never voted or acknowledged, so it has nothing to forget.
      context.store().updateState(state -> state.setDiskId(UUID.randomUUID().toString()));
    } else if (hasRequiredReplies() && passesRollbackCheck()) {
      adoptReplies();
    } else if (forced) {
      adoptReplies();
      int term = startHistory(context.store().getState().getTerm());
      context.store().updateState(state -> state.setTerm(term));
    } else {
      return false;
    }
    context.flushLog();
    awaitedNodeIds = List.of();
    passed = true;
    return true;
  }

  /** Returns why the member waits, if not for a voter's answer. */
  public Optional<String> findRefusal() {
    if (context.store().getState().getSuperseded()) {
      return Optional.of(
          "%s was rebuilt without the disk of node %s, which never rejoins; stop the node and move its data directory away"
              .formatted(context.options().groupName(), context.getNodeId()));
    }
    return Optional.of(refusal).filter(reason -> !reason.isEmpty());
  }

  /** Returns the refusal, unless there is none or a forced recovery could end it. */
  public Optional<String> findUnforceableRefusal() {
    return context.store().getState().getSuperseded() || (needsRebuild && !passed)
        ? findRefusal()
        : Optional.empty();
  }

  public boolean isPassed() {
    return passed;
  }

  /** Lets {@link #tryPass} succeed without the unreachable members, at the operator's risk. */
  public void waiveMissingReplies() {
    forced = true;
  }

  /**
   * Logs the number of a history after {@code localTerm} and the witnesses' terms, and returns its
   * first term, which the caller must adopt.
   */
  public int startHistory(int localTerm) {
    History history =
        context
            .store()
            .getHistory(Integer.MAX_VALUE)
            .chooseSuccessor(Math.max(localTerm, rollbackCheck.getWitnessedTerm()));
    context.store().raiseHistoryNumber(history.number());
    return history.getForcedTerm();
  }

  /** Stops waiting for a log that a member has reported, at the operator's risk. */
  public void forgetReportedLogs() {
    mostUpToDateReply = ProbeResponse.getDefaultInstance();
  }

  /** Returns the nodes that have not answered, or else the one whose log this member lacks. */
  public List<String> getAwaitedNodeIds() {
    ProbeResponse reply = mostUpToDateReply;
    return LOG_ORDER.compare(context.store().getLastPosition(), Prober.findLastPosition(reply)) < 0
        ? List.of(reply.getMember().getNodeId())
        : awaitedNodeIds;
  }

  /** Returns false for an inbound or outbound request to elect a log that may lack entries. */
  public boolean permitsMessage(Envelope envelope) {
    return !envelope.hasElectionRequest()
        || LOG_ORDER.compare(
                envelope.getElectionRequest().getLast(), Prober.findLastPosition(mostUpToDateReply))
            >= 0;
  }

  /** Returns the newest membership that the local log or any reply shows as committed. */
  public Membership getCommittedMembership() {
    return Stream.concat(
            Stream.of(context.store().getCommittedMembership()),
            repliesByNodeId.values().stream().map(ProbeResponse::getCommittedMembership))
        .reduce((first, second) -> second.getIndex() > first.getIndex() ? second : first)
        .orElseThrow();
  }

  /**
   * Adds the reply of each contact that has become a voter after every known membership, which the
   * other voters' disks may have forgotten too. A contact from a history that a forced recovery has
   * given up has a lower term, and is ignored.
   */
  private void discoverNewerVoters() {
    repliesByNodeId.values().stream()
        .flatMap(reply -> reply.getDiscoveredVotersList().stream())
        .forEach(voter -> prober.addContact(Memberships.toNodeAddress(voter)));
    Set<String> voterIds = streamOtherVoters().map(Member::getNodeId).collect(Collectors.toSet());
    for (ProbeResponse reply :
        prober.probeNodes(
            prober.streamContacts().filter(node -> !voterIds.contains(node.getNodeId())))) {
      Membership membership = reply.getCommittedMembership();
      if (reply.getGroupId().equals(context.getGroupId())
          && Memberships.isVoter(membership, reply.getMember().getDiskId())
          && membership.getIndex() > getCommittedMembership().getIndex()
          && LOG_ORDER.compare(
                  Prober.findLastPosition(reply),
                  rollbackCheck.findLastPosition(repliesByNodeId.values()))
              > 0) {
        repliesByNodeId.put(reply.getMember().getNodeId(), reply);
        prober.addDiscoveredVoter(reply.getMember());
      }
    }
  }

  /** A log's only voter elects itself without a message, so it needs a new identity instead. */
  private boolean isOutdatedSoleVoter() {
    Membership local = context.store().getLatestMembership();
    return Memberships.isSoleVoter(local, context.getDiskId())
        && getCommittedMembership().getIndex() > local.getIndex();
  }

  private boolean hasRequiredReplies() {
    List<String> missingNodeIds =
        findMissingVoters().map(Member::getNodeId).distinct().sorted().toList();
    if (!missingNodeIds.isEmpty() && !missingNodeIds.equals(awaitedNodeIds)) {
      LOG.info("{} waits for {} before it rejoins its group", context.getNodeId(), missingNodeIds);
    }
    awaitedNodeIds = missingNodeIds;
    return missingNodeIds.isEmpty() && isListed();
  }

  /** A learner elects no leader, and does not ask the member that it replaces. */
  private boolean passesRollbackCheck() {
    if (!isVoter()) {
      return true;
    }
    Collection<ProbeResponse> replies = repliesByNodeId.values();
    String previousRefusal = refusal;
    if (!rollbackCheck.tryReadWitness(replies)) {
      refusal =
          "node %s is starting and waits for the witnesses of %s's log"
              .formatted(context.getNodeId(), context.options().groupName());
      if (previousRefusal.isEmpty()) {
        LOG.info("{}", refusal);
      }
      return false;
    }
    boolean lacksMajority = streamPossibleMemberships().noneMatch(this::hasMajorityOfDisks);
    String remedy =
        lacksMajority
            ? "accept the loss with `mover node rebuild-group %s --accept-data-loss`, since too few voters have their disks to elect a leader; first stop every member, and erase the others' data directories"
            : "accept the loss with `mover node force-recover %s --accept-data-loss`";
    refusal = rollbackCheck.findLoss(replies, remedy.formatted(context.getNodeId())).orElse("");
    needsRebuild = lacksMajority && !refusal.isEmpty();
    // The first refusal may come from outdated replies.
    if (!refusal.isEmpty() && ++lossCount == 2) {
      LOG.error("{} does not start: {}", context.getNodeId(), refusal);
    }
    return refusal.isEmpty() && !rollbackCheck.isSuperseded();
  }

  /** Counts every voter but those whose node has answered from another disk. */
  private boolean hasMajorityOfDisks(Membership membership) {
    long remainingCount =
        membership.getVotersList().stream()
            .filter(
                voter -> {
                  ProbeResponse reply = repliesByNodeId.get(voter.getNodeId());
                  return reply == null || reply.getMember().getDiskId().equals(voter.getDiskId());
                })
            .count();
    return 2 * remainingCount > membership.getVotersCount();
  }

  /** Returns the committed membership and every later one that may be in effect. */
  private Stream<Membership> streamPossibleMemberships() {
    Membership committed = getCommittedMembership();
    Stream<Membership> latest =
        Stream.concat(
            Stream.of(context.store().getLatestMembership()),
            repliesByNodeId.values().stream().map(ProbeResponse::getLatestMembership));
    return Stream.concat(
        Stream.of(committed),
        latest.filter(membership -> membership.getIndex() > committed.getIndex()));
  }

  /**
   * Throws unless a forced recovery of this disk can let it serve. That excludes an unlisted disk,
   * and a learner that replaces this node's erased disk. A learner on a new node may wait for a
   * lost voter while the others are a majority; without one, no leader would send it entries.
   */
  public void checkForceable() throws RpcException {
    if (isVoter()) {
      return;
    }
    String groupName = context.options().groupName();
    String remedy = "if only one still has its disk, run `mover node rebuild-group` on that one";
    if (!isListed()
        || streamPossibleMemberships()
            .flatMap(membership -> membership.getVotersList().stream())
            .anyMatch(voter -> voter.getNodeId().equals(context.getNodeId()))) {
      throw new RpcException(
          RpcException.Status.INVALID,
          "the disk of node %s is no member of %s that could be forced: it is new, erased or removed. Start the other members; %s"
              .formatted(context.getNodeId(), groupName, remedy));
    }
    if (streamPossibleMemberships().noneMatch(this::hasRunningMajority)) {
      throw new RpcException(
          RpcException.Status.INVALID,
          "node %s is a learner without a vote, and no majority of the voters of %s is running. Start the voters, or force those that wait; %s"
              .formatted(context.getNodeId(), groupName, remedy));
    }
  }

  private boolean hasRunningMajority(Membership membership) {
    long runningCount =
        prober
            .probeRunningNodes(membership.getVotersList().stream().map(Memberships::toNodeAddress))
            .stream()
            .filter(
                reply ->
                    !reply.getRecovering()
                        && Memberships.isVoter(membership, reply.getMember().getDiskId()))
            .count();
    return 2 * runningCount > membership.getVotersCount();
  }

  /** Returns whether a membership in the local log or in a reply has this disk. */
  private boolean isListed() {
    return findLocalMember().isPresent();
  }

  private Optional<Member> findLocalMember() {
    return streamPossibleMemberships()
        .flatMap(membership -> Memberships.findMember(membership, context.getDiskId()).stream())
        .findFirst();
  }

  /**
   * A node that answers from a new disk counts, since its old disk can report nothing. A learner
   * does not wait for the member that it replaces.
   */
  private Stream<Member> findMissingVoters() {
    return streamOtherVoters().filter(member -> !repliesByNodeId.containsKey(member.getNodeId()));
  }

  private boolean isVoter() {
    return streamPossibleMemberships()
        .anyMatch(membership -> Memberships.isVoter(membership, context.getDiskId()));
  }

  private Stream<Member> streamOtherVoters() {
    String exemptDiskId =
        isVoter() ? "" : findLocalMember().map(Member::getReplacedDiskId).orElse("");
    return streamPossibleMemberships()
        .flatMap(membership -> membership.getVotersList().stream())
        .filter(
            member ->
                !member.getNodeId().equals(context.getNodeId())
                    && !member.getDiskId().equals(exemptDiskId));
  }

  private void adoptReplies() {
    Collection<ProbeResponse> replies = repliesByNodeId.values();
    replies.stream()
        .max(Comparator.comparing(Prober::findLastPosition, LOG_ORDER))
        .ifPresent(reply -> mostUpToDateReply = reply);
    context
        .store()
        .updateState(state -> adoptTerms(state, replies).setVotedDiskId(state.getDiskId()));
    if (isVoter() && findMissingVoters().findAny().isEmpty()) {
      restartLogAtNewerCheckpoint(replies);
    }
  }

  /** Raises the term and the history number of {@code state} to the highest in {@code replies}. */
  @CanIgnoreReturnValue
  static MemberState.Builder adoptTerms(
      MemberState.Builder state, Collection<ProbeResponse> replies) {
    for (ProbeResponse reply : replies) {
      state.setTerm(Math.max(state.getTerm(), reply.getTerm()));
      state.setHistoryNumber(Math.max(state.getHistoryNumber(), Prober.getHistoryNumber(reply)));
    }
    return state;
  }

  /** A sole voter has no peer that shows whether later entries existed, and does not start. */
  private void restartLogAtNewerCheckpoint(Collection<ProbeResponse> replies) {
    LogPosition checkpoint = prober.getCheckpoint();
    boolean isNewest =
        Stream.concat(
                Stream.of(context.store().getLastPosition()),
                replies.stream().map(ProbeResponse::getLast))
            .allMatch(last -> LOG_ORDER.compare(checkpoint, last) > 0);
    if (replies.isEmpty() || !isNewest) {
      return;
    }
    LOG.warn(
        "{} restarts its log at its checkpoint, entry {} of term {}, which no voter's log reaches: several disks were rolled back",
        context.getNodeId(),
        checkpoint.getIndex(),
        checkpoint.getTerm());
    Membership membership =
        streamPossibleMemberships()
            .filter(candidate -> candidate.getIndex() <= checkpoint.getIndex())
            .max(Comparator.comparingLong(Membership::getIndex))
            .orElseGet(context.store()::getCommittedMembership);
    SnapshotMarker marker =
        SnapshotMarker.newBuilder().setPosition(checkpoint).setMembership(membership).build();
    context.lifecycle().writeLog(() -> context.store().resetTo(marker));
  }
}
