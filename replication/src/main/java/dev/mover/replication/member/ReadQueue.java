package dev.mover.replication.member;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.replication.context.Futures;
import dev.mover.replication.context.MemberContext;
import dev.mover.replication.context.Memberships;
import dev.mover.replication.microraft.Endpoint;
import dev.mover.replication.microraft.RaftCore;
import dev.mover.replication.proto.Member;
import dev.mover.replication.proto.Membership;
import dev.mover.replication.transport.PeerTransport;
import dev.mover.rpc.RpcException;
import dev.mover.runtime.config.Settings;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * ReadIndex that waits for no member's Raft executor or disk. Thread-safe.
 *
 * <p>Concurrent readers share a round, which starts after all of them arrived. It takes the commit
 * index of a leader that has committed in its term, and succeeds once a majority of the voters has
 * reported a term no higher than the leader's, each in response to a request sent during the round.
 * A member stores a term before it votes in it, so no later leader had been elected when the round
 * started, and the index covers every entry committed by then.
 *
 * <p>A round first queries only the voter that confirmed the previous one, on the thread of the
 * reader that starts it if there is one. After a failure or {@link #HEDGE_DELAY} the round is
 * hedged: each voter is queried by its own thread, so a slow voter only skips rounds.
 */
public final class ReadQueue {
  private static final Logger LOG = LoggerFactory.getLogger(ReadQueue.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(20);
  private static final Duration HEDGE_DELAY = Duration.ofMillis(3);

  /** Limits a query on a reader's thread, which cannot hedge meanwhile. */
  private static final Duration INLINE_QUERY_TIMEOUT = Duration.ofMillis(40);

  /**
   * The Raft state that a round depends on.
   *
   * @param membership the latest one in the log. Its majorities intersect those of the committed
   *     one, which differs by at most one voter
   */
  private record Leadership(
      int term,
      @Nullable Endpoint leader,
      boolean leading,
      boolean committedInTerm,
      Membership membership) {}

  /** Compared by identity: a response counts only for the round that caused its request. */
  private static final class Round {
    final CompletableFuture<Long> readers;
    final Set<String> confirmedDiskIds = new HashSet<>();
    long readIndex;
    long startNanos;

    /** A thread has taken on the query of the preferred voter. */
    boolean claimed;

    boolean hedged;

    Round(CompletableFuture<Long> readers) {
      this.readers = readers;
    }
  }

  private final MemberContext context;
  private final PeerTransport transport;
  private volatile long commitIndex;

  // The lock guards changes of all fields below. A change of leadership ends the running round.
  private final ReentrantLock lock = new ReentrantLock();
  private final Map<String, Condition> queryThreadsByDiskId = new HashMap<>();
  private volatile Leadership leadership =
      new Leadership(0, null, false, false, Membership.getDefaultInstance());
  private volatile int highestVoterTerm;
  private @Nullable Member preferredVoter;
  private @Nullable Round waitingRound;
  private @Nullable Round runningRound;

  public ReadQueue(MemberContext context, PeerTransport transport) {
    this.context = context;
    this.transport = transport;
  }

  /** Returns the read index of a round that has not started before this call. */
  public long awaitReadIndex(Duration timeout) throws IOException {
    Round round;
    Member inlineVoter;
    lock.lock();
    try {
      round = waitingRound != null ? waitingRound : new Round(new CompletableFuture<>());
      waitingRound = round;
      startNextRound();
      round.claimed = round.equals(runningRound) && !round.hedged;
      inlineVoter = round.claimed ? preferredVoter : null;
      signalQueryThreads();
    } finally {
      lock.unlock();
    }
    if (inlineVoter != null) {
      confirmRound(round, inlineVoter, INLINE_QUERY_TIMEOUT);
    }
    if (!Futures.awaitCompletion(round.readers, HEDGE_DELAY)) {
      runLocked(() -> hedgeRounds(round));
    }
    return Futures.awaitResult(round.readers, timeout, "the read index query");
  }

  /**
   * Called on the Raft executor before a commit index or a membership reaches the apply thread or
   * another member, so that no member applies an entry above the published commit index.
   */
  void publishState(RaftCore core) {
    commitIndex = core.getCommitIndex();
    Leadership current =
        new Leadership(
            core.getTerm(),
            core.getLeaderHint(),
            core.isLeader(),
            core.hasCommittedAsLeader(),
            context.store().getLatestMembership());
    if (!current.equals(leadership)) {
      runLocked(
          () -> {
            leadership = current;
            restartRound();
          });
    }
  }

  /** Returns the highest term that another voter has reported in any round. */
  int getHighestVoterTerm() {
    return highestVoterTerm;
  }

  /** Fails every reader and ends the query threads. Called after the member has stopped. */
  public void failAll() {
    runLocked(this::restartRound);
  }

  private void restartRound() {
    Round round = runningRound;
    runningRound = null;
    preferredVoter = null;
    if (round != null) {
      startRound(new Round(round.readers));
    }
    startNextRound();
    queryThreadsByDiskId.values().forEach(Condition::signal);
  }

  /** Leaves the readers waiting while a round runs, or until a new leader's first commit. */
  private void startNextRound() {
    Round round = waitingRound;
    if (round != null && runningRound == null && (leadership.committedInTerm() || !isLeading())) {
      waitingRound = null;
      startRound(round);
    }
  }

  private void startRound(Round round) {
    CompletableFuture<Long> readers = round.readers;
    if (context.lifecycle().isStopped()) {
      readers.completeExceptionally(
          new RpcException(RpcException.Status.UNAVAILABLE, "the member has stopped"));
    } else if (!leadership.committedInTerm()) {
      Endpoint leader = leadership.leader();
      readers.completeExceptionally(
          RpcException.notLeader(leader == null ? null : leader.member().getAddress()));
    } else if (context.store().getState().getTerm() != leadership.term()) {
      // The Raft executor may have voted in a later term and not have published that term yet.
      readers.completeExceptionally(RpcException.notLeader(null));
    } else {
      round.readIndex = commitIndex;
      round.startNanos = System.nanoTime();
      round.hedged |= preferredVoter == null;
      runningRound = round;
      for (Member voter : leadership.membership().getVotersList()) {
        if (voter.getDiskId().equals(context.getDiskId())) {
          round.confirmedDiskIds.add(voter.getDiskId());
        } else if (!queryThreadsByDiskId.containsKey(voter.getDiskId())) {
          Condition signal = lock.newCondition();
          queryThreadsByDiskId.put(voter.getDiskId(), signal);
          context
              .lifecycle()
              .startThread("raft-read-" + voter.getNodeId(), () -> queryVoter(voter, signal));
        }
      }
      completeIfConfirmed(round);
    }
  }

  /** Hedges {@code round}, and the running round, which may precede it. */
  private void hedgeRounds(Round round) {
    round.hedged = true;
    if (runningRound != null && !round.readers.isDone()) {
      runningRound.hedged = true;
      signalQueryThreads();
    }
  }

  private void signalQueryThreads() {
    queryThreadsByDiskId.forEach(
        (diskId, signal) -> {
          if (needsQuery(diskId)) {
            signal.signal();
          }
        });
  }

  private boolean needsQuery(String diskId) {
    Round round = runningRound;
    if (round == null || round.confirmedDiskIds.contains(diskId)) {
      return false;
    }
    return round.hedged
        || (!round.claimed && preferredVoter != null && preferredVoter.getDiskId().equals(diskId));
  }

  private void queryVoter(Member voter, Condition signal) {
    Duration timeout = context.getSetting(Settings.LOG_LEADER_TIMEOUT);
    for (Round round = awaitRound(voter, signal);
        round != null;
        round = awaitRound(voter, signal)) {
      if (!confirmRound(round, voter, timeout)) {
        Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
      }
    }
  }

  /** Returns whether {@code voter} answered within {@code timeout}. */
  @CanIgnoreReturnValue
  private boolean confirmRound(Round round, Member voter, Duration timeout) {
    try {
      int term = transport.fetchTerm(voter, timeout);
      runLocked(() -> recordTerm(round, voter, term));
      return true;
    } catch (RpcException e) {
      LOG.debug("Cannot fetch the term of {}", voter.getNodeId(), e);
      runLocked(() -> hedgeRounds(round));
      return false;
    }
  }

  /** Returns a round that needs a query of {@code voter}, or null if its thread must end. */
  private @Nullable Round awaitRound(Member voter, Condition signal) {
    lock.lock();
    try {
      while (isLeading() && Memberships.isVoter(leadership.membership(), voter.getDiskId())) {
        if (runningRound != null && needsQuery(voter.getDiskId())) {
          runningRound.claimed = true;
          return runningRound;
        }
        signal.awaitUninterruptibly();
      }
      queryThreadsByDiskId.remove(voter.getDiskId());
      return null;
    } finally {
      lock.unlock();
    }
  }

  private void recordTerm(Round round, Member voter, int term) {
    highestVoterTerm = Math.max(highestVoterTerm, term);
    if (!round.equals(runningRound)) {
      return;
    }
    if (term > leadership.term()) {
      runningRound = null;
      round.readers.completeExceptionally(RpcException.notLeader(null));
    } else {
      round.confirmedDiskIds.add(voter.getDiskId());
      boolean fast = System.nanoTime() - round.startNanos < INLINE_QUERY_TIMEOUT.toNanos() / 2;
      preferredVoter = fast ? voter : null;
      completeIfConfirmed(round);
    }
    startNextRound();
    signalQueryThreads();
  }

  private void completeIfConfirmed(Round round) {
    if (round.confirmedDiskIds.size() > leadership.membership().getVotersCount() / 2) {
      runningRound = null;
      round.readers.complete(round.readIndex);
    }
  }

  private boolean isLeading() {
    return leadership.leading() && !context.lifecycle().isStopped();
  }

  private void runLocked(Runnable action) {
    lock.lock();
    try {
      action.run();
    } finally {
      lock.unlock();
    }
  }
}
