package dev.mover.replication.microraft;

import com.google.protobuf.ByteString;
import dev.mover.replication.context.Lifecycle;
import dev.mover.replication.proto.LogPosition;
import dev.mover.replication.proto.Member;
import dev.mover.rpc.RpcException;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.RaftState;
import io.microraft.impl.task.FlushTask;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteResponse;
import io.microraft.persistence.RestoredRaftState;
import io.microraft.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A MicroRaft node. Only this class and its {@link RaftFailureGuard} use the library's
 * implementation packages; journal/raft-library.md gives the reason for each use. Confined to the
 * Raft executor, on which every method takes effect before it returns.
 */
public final class RaftCore {
  /** Bounds the uncommitted entries of a leader, and the entries of one request. */
  public static final int MAX_PENDING_ENTRIES = 1024;

  /**
   * Below 20, MicroRaft keeps one entry before its snapshot. If it kept more, a snapshot soon after
   * a restored one would expose entries that it never loaded.
   */
  private static final int ENTRIES_PER_SNAPSHOT = 16;

  private static final int ELECTION_TIMEOUT_HEARTBEATS = 3;
  private static final Duration MAX_ELECTION_TIMEOUT = Duration.ofSeconds(5);

  static {
    // MicroRaft logs each of its snapshots at level INFO, and each pre-vote at level WARN.
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.io.microraft", "error");
  }

  private final RaftNodeImpl node;
  private final RaftState state;
  private final RaftFailureGuard guard;
  private final RaftClock clock;
  private final Duration leaderTimeout;

  /** Delays pre-votes while the candidate that this member voted for may still win. */
  private long earliestPreVoteNanos = System.nanoTime();

  /**
   * A peer with a higher node id whose pre-vote this member has granted since it started its own.
   * That peer's grant is ignored, because both would become candidates and split the vote.
   */
  private @Nullable RaftEndpoint preferredCandidate;

  private long leaderMessageNanos = System.nanoTime();

  public RaftCore(
      RestoredRaftState restoredState,
      StoreAdapter store,
      RaftExecutor executor,
      Lifecycle lifecycle,
      Duration leaderTimeout,
      BiConsumer<Endpoint, RaftMessage> sender) {
    this.leaderTimeout = leaderTimeout;
    guard = new RaftFailureGuard(lifecycle, this::getNodeStatus);
    clock = new RaftClock(leaderTimeout);
    long electionTimeoutMillis =
        Math.clamp(
            MAX_ELECTION_TIMEOUT.dividedBy(clock.toRealDuration(1)),
            1,
            ELECTION_TIMEOUT_HEARTBEATS * 1000);
    RaftConfig config =
        RaftConfig.newBuilder()
            .setLeaderHeartbeatPeriodSecs(1)
            .setLeaderHeartbeatTimeoutSecs(RaftClock.HEARTBEATS_PER_TIMEOUT)
            .setLeaderElectionTimeoutMillis(electionTimeoutMillis)
            .setCommitCountToTakeSnapshot(ENTRIES_PER_SNAPSHOT)
            .setMaxPendingLogEntryCount(16 * MAX_PENDING_ENTRIES)
            .setAppendEntriesRequestBatchSize(1)
            .setTransferSnapshotsFromFollowersEnabled(false)
            .setRaftNodeReportPublishPeriodSecs(3600)
            .build();
    node =
        (RaftNodeImpl)
            RaftNode.newBuilder()
                .setGroupId(MessageCodec.GROUP_ID)
                .setRestoredState(restoredState)
                .setConfig(config)
                .setStore(store)
                .setStateMachine(store)
                .setClock(clock)
                .setRandom(new JitterRandom((int) electionTimeoutMillis))
                .setExecutor(new ExecutorAdapter(executor))
                .setRaftNodeReportListener(guard::checkReport)
                .setTransport(new TransportAdapter(sender))
                .build();
    state = node.state();
  }

  public void start() {
    node.start().join();
  }

  public void handleMessage(RaftMessage message) {
    if (message instanceof PreVoteResponse && message.getTerm() != getTerm() + 1) {
      // A lower term is a rejection or a stale grant. A higher one is the sender's own term, and
      // the sender rejects every pre-vote until this member has adopted it.
      if (message.getTerm() > getTerm() && getLeader() == null) {
        node.toFollower(message.getTerm());
      }
      return;
    }
    if (message instanceof PreVoteResponse && message.getSender().equals(preferredCandidate)) {
      return;
    }
    node.handle(message);
    if (message.getSender().equals(getLeader())) {
      leaderMessageNanos = System.nanoTime();
    }
    if (getLeader() != null) {
      earliestPreVoteNanos = System.nanoTime();
    }
  }

  public int getTerm() {
    return state.term();
  }

  public long getCommitIndex() {
    return state.commitIndex();
  }

  public @Nullable Endpoint getLeader() {
    return (Endpoint) state.leader();
  }

  public boolean isLeader() {
    return state.leaderState() != null;
  }

  /** Returns the leader, unless it has been silent for so long that a client should not try it. */
  public @Nullable Endpoint getLeaderHint() {
    boolean silent = System.nanoTime() - leaderMessageNanos > leaderTimeout.toNanos() / 2;
    return silent && !isLeader() ? null : getLeader();
  }

  public RpcException createNotLeaderException() {
    Endpoint leader = getLeaderHint();
    return RpcException.notLeader(leader == null ? null : leader.member().getAddress());
  }

  public CompletableFuture<?> replicateBatch(ByteString body) {
    return guard.watchOperation(node.replicate(new RaftModels.BatchOperation(body)));
  }

  /** Returns whether this member leads and has committed an entry of its term. */
  public boolean hasCommittedAsLeader() {
    return isLeader() && node.canQueryLinearizable();
  }

  public CompletableFuture<?> changeMembership(
      Member member, MembershipChangeMode mode, long expectedIndex) {
    return guard.watchOperation(node.changeMembership(new Endpoint(member), mode, expectedIndex));
  }

  public CompletableFuture<?> transferLeadership(Member target) {
    return node.transferLeadership(new Endpoint(target));
  }

  /** Makes this follower act as if the leader's heartbeats had timed out. */
  public void expireLeader() {
    clock.skipLeaderTimeout();
    node.leader(null);
  }

  /** Starts a pre-vote if this member is a voter that knows no leader. */
  public void startPreVote() {
    if (state.role() == RaftRole.FOLLOWER) {
      node.runPreVote();
    }
  }

  public void stepDown() {
    node.toFollower(state.term());
  }

  /** Becomes a follower in the higher term {@code term}, which it stores. */
  public void adoptTerm(int term) {
    node.toFollower(term);
  }

  public boolean hasUnflushedEntries() {
    return isLeader()
        && state.leaderState().flushedLogIndex() < state.log().lastLogOrSnapshotIndex();
  }

  /** Counts the leader's own disk toward the commit of the entries up to {@code position}. */
  public void reportFlushed(LogPosition position) {
    if (isLeader()
        && position.getTerm() == getTerm()
        && position.getIndex() > state.leaderState().flushedLogIndex()) {
      state.leaderState().flushedLogIndex(position.getIndex());
      node.tryAdvanceCommitIndex();
    }
  }

  /** Returns the progress of the other members, or an empty list unless this member leads. */
  public List<FollowerProgress> getFollowers() {
    List<FollowerProgress> followers = new ArrayList<>();
    if (isLeader()) {
      state
          .leaderState()
          .getFollowerStates()
          .forEach(
              (endpoint, follower) -> {
                Duration silence =
                    clock.toRealDuration(clock.millis() - follower.responseTimestamp());
                followers.add(
                    new FollowerProgress(
                        ((Endpoint) endpoint).member(),
                        follower.matchIndex(),
                        silence,
                        silence.compareTo(leaderTimeout) < 0));
              });
    }
    return followers;
  }

  public boolean isLeaderOf(Endpoint follower) {
    return isLeader() && state.leaderState().getFollowerStateOrNull(follower) != null;
  }

  public long getNextIndex(Endpoint follower) {
    return state.leaderState().getFollowerState(follower).nextIndex();
  }

  /** Lowers nextIndex, and matchIndex too if the follower has lost acknowledged entries. */
  public void rewindFollower(Endpoint follower, long nextIndex) {
    FollowerState progress = state.leaderState().getFollowerState(follower);
    progress.nextIndex(Math.min(progress.nextIndex(), nextIndex));
    progress.matchIndex(Math.min(progress.matchIndex(), nextIndex - 1));
  }

  /** Hands a request for {@code follower} to the sender. */
  public void sendAppendRequest(Endpoint follower) {
    node.sendAppendEntriesRequest(follower);
  }

  private RaftNodeStatus getNodeStatus() {
    return node.getStatus();
  }

  /** Replaces MicroRaft's task, which raises the term at once and so deposes the winner. */
  private void handleElectionTimeout(int electionTerm) {
    if (state.role() == RaftRole.CANDIDATE && getTerm() == electionTerm) {
      stepDown();
      startPreVote();
    }
  }

  private final class ExecutorAdapter implements RaftNodeExecutor {
    private final RaftExecutor executor;

    ExecutorAdapter(RaftExecutor executor) {
      this.executor = executor;
    }

    @Override
    public void execute(Runnable task) {
      guard.runTask(task);
    }

    /** Drops the leader's blocking flush, which {@code LeaderFlusher} replaces. */
    @Override
    public void submit(Runnable task) {
      if (!(task instanceof FlushTask)) {
        executor.submit(() -> guard.runTask(task));
      }
    }

    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
      clock.advanceTime(); // MicroRaft schedules its next heartbeat in every role.
      int term = getTerm();
      Runnable action =
          task instanceof LeaderElectionTimeoutTask ? () -> handleElectionTimeout(term) : task;
      executor.schedule(() -> guard.runTask(action), clock.toRealDuration(unit.toMillis(delay)));
    }
  }

  private final class TransportAdapter implements Transport {
    private final BiConsumer<Endpoint, RaftMessage> sender;

    TransportAdapter(BiConsumer<Endpoint, RaftMessage> sender) {
      this.sender = sender;
    }

    @Override
    public void send(RaftEndpoint target, RaftMessage message) {
      if (message instanceof AppendEntriesRequest || message instanceof InstallSnapshotRequest) {
        // MicroRaft would wait for the response. The sender has its own flow control.
        state.leaderState().getFollowerState(target).resetRequestBackoff();
      } else if (message instanceof VoteResponse response && response.isGranted()) {
        Duration timeout = clock.toRealDuration(node.getConfig().getLeaderElectionTimeoutMillis());
        earliestPreVoteNanos = System.nanoTime() + timeout.toNanos();
      } else if (message instanceof PreVoteResponse response && response.isGranted()) {
        if (((Endpoint) target).getId().compareTo(((Endpoint) message.getSender()).getId()) > 0) {
          preferredCandidate = target;
        }
      } else if (message instanceof PreVoteRequest) {
        if (System.nanoTime() - earliestPreVoteNanos < 0) {
          return; // MicroRaft repeats the pre-vote after its election timeout.
        }
        preferredCandidate = null;
      }
      guard.runTask(() -> sender.accept((Endpoint) target, message));
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
      return true;
    }
  }

  /** Widens MicroRaft's fixed election jitter, which is shorter than a slow fsync of a vote. */
  private static final class JitterRandom extends Random {
    private static final long serialVersionUID = 1;
    private final int jitterMillis;

    JitterRandom(int jitterMillis) {
      this.jitterMillis = jitterMillis;
    }

    @Override
    public int nextInt(int bound) {
      return super.nextInt(jitterMillis);
    }
  }
}
