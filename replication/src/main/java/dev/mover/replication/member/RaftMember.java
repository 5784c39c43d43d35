package dev.mover.replication.member;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.protocol.FeatureLevel;
import dev.mover.replication.History;
import dev.mover.replication.append.AppendReceiver;
import dev.mover.replication.append.LeaderFlusher;
import dev.mover.replication.append.LogRetention;
import dev.mover.replication.append.Replicator;
import dev.mover.replication.apply.Applier;
import dev.mover.replication.apply.ProposalQueue;
import dev.mover.replication.context.Futures;
import dev.mover.replication.context.MemberContext;
import dev.mover.replication.context.Memberships;
import dev.mover.replication.microraft.Endpoint;
import dev.mover.replication.microraft.FollowerProgress;
import dev.mover.replication.microraft.MessageCodec;
import dev.mover.replication.microraft.RaftCore;
import dev.mover.replication.microraft.RaftExecutor;
import dev.mover.replication.microraft.RaftModels;
import dev.mover.replication.microraft.StoreAdapter;
import dev.mover.replication.proto.AppendRequest;
import dev.mover.replication.proto.CommitRequest;
import dev.mover.replication.proto.ElectionRequest;
import dev.mover.replication.proto.Envelope;
import dev.mover.replication.proto.Member;
import dev.mover.replication.proto.Membership;
import dev.mover.replication.recovery.DivergenceCheck;
import dev.mover.replication.recovery.RecoveryBarrier;
import dev.mover.replication.store.LogStore;
import dev.mover.replication.transport.PeerTransport;
import dev.mover.rpc.RpcException;
import dev.mover.runtime.config.Settings;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.RaftMessage;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A member that takes part in Raft: it routes messages and requests through the Raft executor. It
 * is created only after the {@link RecoveryBarrier} has been passed.
 */
public final class RaftMember implements PeerTransport.Receiver, Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(RaftMember.class);
  private static final Duration TICK_INTERVAL = Duration.ofMillis(500);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  /** Time for the other follower to notice a broken connection too. */
  private static final Duration ELECTION_DELAY = Duration.ofMillis(10);

  /** Separates the followers' pre-votes after a broken connection, to avoid a split vote. */
  private static final Duration ELECTION_STAGGER = Duration.ofMillis(80);

  private static final int ELECTION_SLOT_COUNT = 6;

  private final MemberContext context;
  private final LogStore store;
  private final Parts parts;
  private final RaftExecutor executor;
  private final RaftCore core;
  private final Replicator replicator;
  private final AppendReceiver appendReceiver;
  private final LeaderFlusher flusher;
  private final LeaderMonitor monitor;
  private final AtomicBoolean wakeUpPending = new AtomicBoolean();
  private final AtomicInteger transferCount = new AtomicInteger();

  // Confined to the Raft executor.
  private boolean applyDeferred;
  private long signaledCommitIndex;

  /** The last term in which this member answered a shorter log's pre-vote with its own. */
  private int takeoverTerm = -1;

  /** The parts that exist before the recovery barrier has been passed. */
  public record Parts(
      Applier<?> applier,
      ProposalQueue<?> proposals,
      ReadQueue reads,
      PeerTransport transport,
      RecoveryBarrier recoveryBarrier,
      LogRetention retention,
      StatusTracker status) {}

  public RaftMember(MemberContext context, Parts parts) throws IOException {
    this.context = context;
    this.parts = parts;
    store = context.store();
    executor = new RaftExecutor(context.lifecycle(), this::processChanges);
    core =
        new RaftCore(
            RaftModels.restoreState(store, context.getLocalMember()),
            new StoreAdapter(store, context.lifecycle()),
            executor,
            context.lifecycle(),
            context.getSetting(Settings.LOG_LEADER_TIMEOUT),
            this::sendMessage);
    replicator =
        new Replicator(
            store,
            core,
            executor,
            parts.transport(),
            parts.retention(),
            parts.proposals()::getUrgentIndex,
            context.options().deferralInterval());
    appendReceiver =
        new AppendReceiver(context.getNodeId(), store, core, executor, parts.applier());
    flusher = new LeaderFlusher(context, core, executor);
    monitor =
        new LeaderMonitor(context, parts.transport(), parts.status()::getView, this::handleSilence);
  }

  /**
   * Starts Raft after {@code publisher} has run, and before any task that other threads submit.
   * {@code tickListener} runs on the Raft executor at every tick.
   */
  public void start(Runnable publisher, Runnable tickListener) {
    CountDownLatch published = new CountDownLatch(1);
    executor.submit(
        () -> {
          Uninterruptibles.awaitUninterruptibly(published);
          core.start();
        });
    publisher.run();
    executor.submit(() -> runTick(tickListener));
    parts.transport().setReceiver(this);
    published.countDown();
    monitor.start();
  }

  /** Makes the Raft executor process the queued proposals. */
  public void wakeUp() {
    if (!wakeUpPending.getAndSet(true)) {
      executor.runOrSubmit(() -> wakeUpPending.set(false));
    }
  }

  /** See {@link Replicator#hedgeEntries}. */
  public void hedgeEntries() {
    executor.runOrSubmit(replicator::hedgeEntries);
  }

  /** Asks the leader for the entries and the commit index that it defers. Does not block. */
  public void requestCommits() {
    RaftView view = parts.status().getView();
    Endpoint leader = view.leader();
    if (leader != null
        && !view.leading()
        && context.getFeatureLevel() >= FeatureLevel.RELEASE_0_4) {
      parts
          .transport()
          .send(
              leader.member(),
              Envelope.newBuilder()
                  .setTerm(view.term())
                  .setCommitRequest(CommitRequest.getDefaultInstance()),
              List.of());
    }
  }

  /** Runs {@code function} on the Raft executor and returns its result. */
  public <T> T callCore(Function<RaftCore, T> function) throws IOException {
    context.lifecycle().checkRunning();
    return Futures.awaitResult(
        CompletableFuture.supplyAsync(() -> function.apply(core), executor::submit),
        CALL_TIMEOUT,
        "a call to the Raft executor");
  }

  /** Holds new proposals until {@code target} has every entry, then makes it start an election. */
  public void transferLeadership(Member target, Duration timeout) throws IOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    transferCount.incrementAndGet();
    try {
      while (!callCore(_ -> prepareTransfer(new Endpoint(target)))) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new RpcException(
              RpcException.Status.UNAVAILABLE,
              "node " + target.getNodeId() + " lacks entries and cannot lead");
        }
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
      }
      Futures.awaitResult(
          callCore(_ -> core.transferLeadership(target)),
          timeout,
          "the leadership transfer to " + target.getNodeId());
    } finally {
      transferCount.decrementAndGet();
      wakeUp();
    }
  }

  @Override
  public void receiveMessage(Member sender, Envelope envelope, Runnable completion) {
    executor.execute(
        () -> {
          try {
            dispatchMessage(new Endpoint(sender), envelope);
          } catch (IOException e) {
            LOG.warn("Dropped a malformed message from {}: {}", sender.getNodeId(), e.toString());
          } finally {
            completion.run();
          }
        });
  }

  @Override
  public void handleDisconnect(Member sender) {
    executor.submit(
        () -> {
          if (new Endpoint(sender).equals(core.getLeader())) {
            expireLeader(sender, /* firstSlot= */ 0);
          }
        });
  }

  /** The followers notice silence at different times, so the later one's pre-vote succeeds. */
  private void handleSilence(Member leader) {
    executor.submit(
        () -> {
          SilenceDetector detector = monitor.getDetector();
          if (new Endpoint(leader).equals(core.getLeader()) && detector.isLeaderSilent()) {
            LOG.info(
                "{}: the leader {} has been silent for {} ms",
                context.getNodeId(),
                leader.getNodeId(),
                detector.getSilence().toMillis());
            expireLeader(leader, /* firstSlot= */ 2);
            core.startPreVote();
          }
        });
  }

  /** A pre-vote succeeds only if the other follower has lost the leader too. */
  private void expireLeader(Member leader, int firstSlot) {
    core.expireLeader();
    int rank =
        store.getLatestMembership().getVotersList().stream()
            .map(Member::getDiskId)
            .filter(diskId -> !diskId.equals(leader.getDiskId()))
            .toList()
            .indexOf(context.getDiskId());
    int term = core.getTerm();
    for (int slot = firstSlot + rank; rank >= 0 && slot < ELECTION_SLOT_COUNT; slot += 2) {
      executor.schedule(
          () -> startPreVote(term), ELECTION_DELAY.plus(ELECTION_STAGGER.multipliedBy(slot)));
    }
  }

  /** A pre-vote that only its shorter log has lost shows that this member's own would succeed. */
  private void handleElectionRequest(Endpoint sender, int term, ElectionRequest request)
      throws IOException {
    core.handleMessage(MessageCodec.decodeElectionRequest(sender, term, request));
    if (request.getKind() == ElectionRequest.Kind.PRE_VOTE
        && core.getLeader() == null
        && takeoverTerm != core.getTerm()
        && RecoveryBarrier.LOG_ORDER.compare(store.getLastPosition(), request.getLast()) > 0) {
      takeoverTerm = core.getTerm();
      core.startPreVote();
    }
  }

  @Override
  public void close() {
    executor.close();
    flusher.close();
  }

  private void startPreVote(int expectedTerm) {
    if (core.getTerm() == expectedTerm) {
      core.startPreVote();
    }
  }

  /** Returns whether {@code target} has every entry. */
  private boolean prepareTransfer(Endpoint target) {
    replicator.hedgeEntries();
    replicator.announceCommits(target);
    return !core.isLeaderOf(target)
        || (core.getCommitIndex() == store.getLastIndex()
            && core.getNextIndex(target) > store.getLastIndex());
  }

  private void dispatchMessage(Endpoint sender, Envelope envelope) throws IOException {
    int term = envelope.getTerm();
    if (!permitsMessage(sender.member().getNodeId(), envelope)) {
      return;
    }
    store.raiseHistoryNumber(
        envelope.hasHistoryNumber() ? envelope.getHistoryNumber() : History.computeMaxNumber(term));
    switch (envelope.getMessageCase()) {
      case APPEND_REQUEST -> {
        AppendRequest request = envelope.getAppendRequest();
        if (term >= core.getTerm()) {
          if (DivergenceCheck.haltIfDiverged(
              context, parts.applier().getLoadedPosition(), term, request)) {
            return;
          }
          parts.retention().setRetentionIndex(request.getRetentionIndex());
          parts.status().recordLeaderCommit(request.getCommitIndex());
        }
        applyDeferred = request.getDeferApply();
        appendReceiver.handleRequest(sender, term, request);
      }
      case APPEND_RESPONSE -> replicator.handleResponse(sender, term, envelope.getAppendResponse());
      case ELECTION_REQUEST -> handleElectionRequest(sender, term, envelope.getElectionRequest());
      case ELECTION_RESPONSE ->
          core.handleMessage(
              MessageCodec.decodeElectionResponse(sender, term, envelope.getElectionResponse()));
      case COMMIT_REQUEST -> replicator.announceCommits(sender);
      case MESSAGE_NOT_SET -> throw new IOException("the envelope has no known message");
    }
  }

  /** Returns false for an inbound or outbound request to elect a log that may lack entries. */
  private boolean permitsMessage(String senderId, Envelope envelope) {
    return parts.recoveryBarrier().permitsMessage(envelope)
        && !lacksCopiedEntries(senderId, envelope);
  }

  /**
   * After a state transfer or a rollback of the log, the checkpoint is ahead of the log. Raft
   * compares only logs, so after a forced recovery it could elect a candidate, this member
   * included, that lacks those entries, and this member would skip the new ones with their indexes.
   */
  private boolean lacksCopiedEntries(String senderId, Envelope envelope) {
    if (!envelope.hasElectionRequest()) {
      return false;
    }
    long appliedIndex = parts.applier().getAppliedIndex();
    long lastIndex = envelope.getElectionRequest().getLast().getIndex();
    if (appliedIndex <= Math.max(lastIndex, store.getLastIndex())) {
      return false;
    }
    LOG.warn(
        "{} does not vote for {}, whose log ends at index {}, below its own checkpoint at {}. If the members that have those entries are lost, run 'node rebuild-group {}'",
        context.getNodeId(),
        senderId,
        lastIndex,
        appliedIndex,
        context.getNodeId());
    return true;
  }

  private void sendMessage(Endpoint target, RaftMessage message) {
    parts.reads().publishState(core);
    if (message instanceof AppendEntriesRequest || message instanceof InstallSnapshotRequest) {
      replicator.sendRequest(target);
    } else {
      Envelope.Builder builder = MessageCodec.encodeMessage(message);
      if (builder.hasAppendResponse()) {
        context.flushLog(); // A former leader may acknowledge entries that it has not flushed.
        builder
            .getAppendResponseBuilder()
            .setMergesRequests(true)
            .setLastIndex(store.getLastIndex())
            .setCommitIndex(core.getCommitIndex())
            .setBlocked(appendReceiver.isBlocked());
      }
      if (permitsMessage(context.getNodeId(), builder.build())) {
        parts.transport().send(target.member(), builder, List.of());
      }
    }
  }

  private void processChanges() {
    parts.reads().publishState(core);
    if (core.getCommitIndex() > store.getCommitIndex()) {
      store.advanceCommitIndex(core.getCommitIndex());
    }
    if (!applyDeferred && store.getCommitIndex() > signaledCommitIndex) {
      signaledCommitIndex = store.getCommitIndex();
      parts.applier().wakeUp();
    }
    applyDeferred = false;
    if (core.isLeader() && parts.applier().getAppliedIndex() > store.getLastIndex()) {
      throw new IllegalStateException(
          "the leader's log ends at index %d, below its applied index %d: committed entries were lost"
              .formatted(store.getLastIndex(), parts.applier().getAppliedIndex()));
    }
    parts.status().publishState(core);
    if (transferCount.get() == 0) {
      parts.proposals().appendQueued(core, store, executor);
    }
    flusher.flushIfNeeded();
  }

  private void runTick(Runnable tickListener) {
    tickListener.run();
    List<FollowerProgress> followers = core.getFollowers();
    List<FollowerProgress> responsive =
        followers.stream().filter(FollowerProgress::responsive).toList();
    store.evictThrough(
        responsive.stream()
            .mapToLong(FollowerProgress::matchIndex)
            .reduce(parts.applier().getAppliedIndex(), Math::min));
    if (core.isLeader()) {
      parts.retention().updateFromFollowers(followers);
      // MicroRaft's own check counts learners toward the quorum.
      Membership membership = store.getLatestMembership();
      long voterCount =
          1
              + responsive.stream()
                  .filter(
                      follower -> Memberships.isVoter(membership, follower.member().getDiskId()))
                  .count();
      if (voterCount <= membership.getVotersCount() / 2) {
        core.stepDown();
      }
    }
    executor.schedule(() -> runTick(tickListener), TICK_INTERVAL);
  }
}
