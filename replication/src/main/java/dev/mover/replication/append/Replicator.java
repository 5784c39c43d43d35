package dev.mover.replication.append;

import dev.mover.replication.context.Memberships;
import dev.mover.replication.microraft.Endpoint;
import dev.mover.replication.microraft.MessageCodec;
import dev.mover.replication.microraft.RaftCore;
import dev.mover.replication.microraft.RaftExecutor;
import dev.mover.replication.proto.AppendRequest;
import dev.mover.replication.proto.AppendResponse;
import dev.mover.replication.proto.Envelope;
import dev.mover.replication.proto.SnapshotMarker;
import dev.mover.replication.store.LogStore;
import dev.mover.replication.store.StoredEntry;
import dev.mover.replication.transport.PeerTransport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The leader's side of log replication. MicroRaft reports when there is something to send, and a
 * {@link SendWindow} limits the requests in flight. The content comes from the {@link LogStore},
 * which reaches back much further than MicroRaft's log. Confined to the Raft thread.
 *
 * <p>The leader and one follower are a majority, so only the follower that acknowledged first gets
 * each entry at once. The other follower's entries, and the permission to apply entries, are sent
 * once per deferral interval or {@link #MAX_DEFERRED_BYTES}, so that a sync and a wake-up of the
 * apply thread serve many entries. They are sent at once if an urgent entry is among them, if the
 * follower waits for them, or if a commit is late. To Raft, a deferred request is a delayed
 * message.
 */
public final class Replicator {
  /**
   * A commit that completes this many bytes is announced at once, so that the followers' disk I/O
   * for them precedes the next entry's sync instead of delaying it.
   */
  private static final long MAX_DEFERRED_BYTES = 256 << 10;

  /** The flow control of one follower in one term. */
  private static final class Flow {
    final SendWindow window = new SendWindow();
    boolean deferred;

    /** The index that the last request without {@code defer_apply} told the follower to apply. */
    long announcedIndex;

    /** The commit index in that request, which is higher if the follower lags. */
    long sentCommitIndex;

    /** The time at which the next such request is due. */
    long dueNanos = System.nanoTime();

    /** No request is deferred until this index has been announced. */
    long awaitedIndex;
  }

  private final LogStore store;
  private final RaftCore core;
  private final PeerTransport transport;
  private final LogRetention retention;
  private final Map<Endpoint, Flow> flows = new HashMap<>();
  private final RaftExecutor executor;
  private final LongSupplier urgentIndex;
  private final long deferralNanos;
  private int flowTerm;
  private @Nullable Endpoint fastestVoter;
  private long highestAcknowledgedIndex;
  private boolean timerScheduled;

  /** {@code urgentIndex} supplies the index of the last entry that must not be deferred. */
  public Replicator(
      LogStore store,
      RaftCore core,
      RaftExecutor executor,
      PeerTransport transport,
      LogRetention retention,
      LongSupplier urgentIndex,
      Duration deferralInterval) {
    deferralNanos = deferralInterval.toNanos();
    this.executor = executor;
    this.urgentIndex = urgentIndex;
    this.store = store;
    this.core = core;
    this.transport = transport;
    this.retention = retention;
  }

  /** Sends or defers the request that MicroRaft has decided on. */
  public void sendRequest(Endpoint follower) {
    Flow flow = getFlow(follower);
    boolean due =
        Math.max(urgentIndex.getAsLong(), flow.awaitedIndex) > flow.announcedIndex
            || (flow.announcedIndex < flow.sentCommitIndex && canSendEntries(follower))
            || System.nanoTime() - flow.dueNanos >= 0
            || store.getSizeBytes(flow.sentCommitIndex, core.getCommitIndex())
                >= MAX_DEFERRED_BYTES;
    if (due
        || ((fastestVoter == null || follower.equals(fastestVoter)) && canSendEntries(follower))) {
      transmitRequest(follower, !due);
    } else {
      flow.deferred = true;
      scheduleTimer(flow.dueNanos - System.nanoTime());
    }
  }

  /** Sends every committed entry to {@code follower}, and has it apply them. */
  public void announceCommits(Endpoint follower) {
    if (core.isLeaderOf(follower)) {
      Flow flow = getFlow(follower);
      flow.awaitedIndex = core.getCommitIndex();
      if (flow.awaitedIndex > flow.announcedIndex) {
        sendRequest(follower);
      }
    }
  }

  /** Sends the deferred entries while any is uncommitted, since a majority without them is slow. */
  public void hedgeEntries() {
    if (core.getCommitIndex() == store.getLastIndex()) {
      return;
    }
    fastestVoter = null;
    for (Endpoint follower : List.copyOf(flows.keySet())) {
      if (core.isLeaderOf(follower) && canSendEntries(follower)) {
        transmitRequest(follower, /* deferApply= */ true);
      }
    }
  }

  /** The timer is late on purpose: a new entry usually carries the request that is due. */
  private void scheduleTimer(long delayNanos) {
    if (!timerScheduled) {
      timerScheduled = true;
      executor.schedule(this::sendDeferred, Duration.ofNanos(delayNanos + deferralNanos / 2));
    }
  }

  /** Sends every deferred request if any is due, so that all followers share one timer. */
  private void sendDeferred() {
    timerScheduled = false;
    List<Endpoint> followers = new ArrayList<>(flows.keySet());
    followers.removeIf(follower -> !getFlow(follower).deferred || !core.isLeaderOf(follower));
    long nowNanos = System.nanoTime();
    long delayNanos = Long.MAX_VALUE;
    for (Endpoint follower : followers) {
      delayNanos = Math.min(delayNanos, getFlow(follower).dueNanos - nowNanos);
    }
    if (delayNanos <= 0) {
      followers.forEach(follower -> transmitRequest(follower, /* deferApply= */ false));
    } else if (!followers.isEmpty()) {
      scheduleTimer(delayNanos);
    }
  }

  /**
   * Sends the entries that follow those in flight, or else a heartbeat. Its response reveals a
   * loss, so that a slow link never carries duplicates.
   */
  private void transmitRequest(Endpoint follower, boolean deferApply) {
    Flow flow = getFlow(follower);
    flow.deferred = false;
    long acknowledgedIndex = core.getNextIndex(follower) - 1;
    Optional<LogStore.Suffix> suffix =
        canSendEntries(follower)
            ? store.findSuffix(
                flow.window.getSentIndex(acknowledgedIndex),
                RaftCore.MAX_PENDING_ENTRIES,
                SendWindow.MAX_BYTES)
            : store.findSuffix(acknowledgedIndex, 0, 0);
    List<StoredEntry> entries = suffix.map(LogStore.Suffix::entries).orElse(List.of());
    long nowNanos = System.nanoTime();
    if (entries.isEmpty() && !flow.window.permitsHeartbeat(nowNanos)) {
      return;
    }
    AppendRequest.Builder request =
        AppendRequest.newBuilder()
            .setCommitIndex(core.getCommitIndex())
            .setDeferApply(deferApply)
            .setRetentionIndex(retention.getRetentionIndex());
    if (suffix.isPresent()) {
      request.setPrevious(suffix.get().previous());
    } else {
      SnapshotMarker base = store.getState().getBase();
      request.setPrevious(base.getPosition()).setSnapshotMembership(base.getMembership());
    }
    request.setFlowSequence(
        flow.window.recordRequest(request.getPrevious().getIndex(), entries.size(), nowNanos));
    if (!deferApply) {
      flow.announcedIndex =
          Math.min(core.getCommitIndex(), request.getPrevious().getIndex() + entries.size());
      flow.sentCommitIndex = core.getCommitIndex();
      flow.dueNanos = nowNanos + deferralNanos;
    }
    transport.send(
        follower.member(),
        Envelope.newBuilder().setTerm(core.getTerm()).setAppendRequest(request),
        entries);
  }

  public void handleResponse(Endpoint follower, int term, AppendResponse response) {
    boolean current = term == core.getTerm() && core.isLeaderOf(follower);
    if (current) {
      updateProgress(follower, response);
    }
    core.handleMessage(MessageCodec.decodeAppendResponse(follower, term, response));
    // MicroRaft waits for its next heartbeat after a response that acknowledges nothing new.
    if (current && core.isLeaderOf(follower) && needsRequest(follower, response)) {
      core.sendAppendRequest(follower);
    }
  }

  private void updateProgress(Endpoint follower, AppendResponse response) {
    getFlow(follower).window.recordResponse(response);
    if (response.getSuccess()
        && response.getIndex() > highestAcknowledgedIndex
        && Memberships.isVoter(store.getLatestMembership(), follower.member().getDiskId())) {
      highestAcknowledgedIndex = response.getIndex();
      fastestVoter = follower;
    }
    if (!response.getSuccess() && response.getIndex() == core.getNextIndex(follower)) {
      boolean logIsShorter = response.getLastIndex() < response.getIndex() - 1;
      core.rewindFollower(
          follower, 1 + (logIsShorter ? response.getLastIndex() : response.getCommitIndex()));
      if (core.getNextIndex(follower) < response.getIndex()) {
        getFlow(follower).dueNanos = System.nanoTime();
      }
    }
  }

  private boolean needsRequest(Endpoint follower, AppendResponse response) {
    boolean missedCommit =
        getFlow(follower).window.isEmpty() && response.getCommitIndex() < core.getCommitIndex();
    return !response.getBlocked() && (canSendEntries(follower) || missedCommit);
  }

  private boolean canSendEntries(Endpoint follower) {
    SendWindow window = getFlow(follower).window;
    long acknowledgedIndex = core.getNextIndex(follower) - 1;
    long sentIndex = window.getSentIndex(acknowledgedIndex);
    return sentIndex < store.getLastIndex()
        && window.permitsEntries(store.getSizeBytes(acknowledgedIndex, sentIndex));
  }

  private Flow getFlow(Endpoint follower) {
    if (flowTerm != core.getTerm()) {
      flowTerm = core.getTerm();
      flows.clear();
      fastestVoter = null;
      highestAcknowledgedIndex = 0;
    }
    return flows.computeIfAbsent(follower, _ -> new Flow());
  }
}
