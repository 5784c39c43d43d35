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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The leader's side of log replication. MicroRaft decides when to send; the content comes from the
 * {@link LogStore}, which reaches back much further than MicroRaft's log. Confined to the Raft
 * thread.
 *
 * <p>The leader and one follower are a majority, so only the follower that acknowledged first gets
 * each entry at once. The other follower's entries, and commit indexes that accompany no entry, are
 * sent once per {@link #DEFERRAL_INTERVAL}, unless an urgent entry is among them. To Raft, a
 * deferred request is a delayed message.
 */
public final class Replicator {
  private static final long MAX_REQUEST_BYTES = 8 << 20;
  private static final Duration DEFERRAL_INTERVAL = Duration.ofMillis(5);
  private static final long NO_REQUEST = -1;

  /** The flow control of one follower in one term. */
  private static final class Flow {
    boolean blocked;

    /** The sequence number of an unanswered request with entries, or 0. */
    long outstandingSequence;

    /** The sequence number of the deferred request, which is 0 if it has no entries. */
    long deferredSequence = NO_REQUEST;

    /** The index that the last request without {@code defer_apply} told the follower to apply. */
    long announcedIndex;

    /** The earliest time of the next such request. */
    long dueNanos = System.nanoTime();
  }

  private final LogStore store;
  private final RaftCore core;
  private final PeerTransport transport;
  private final LogRetention retention;
  private final Map<Endpoint, Flow> flows = new HashMap<>();
  private final RaftExecutor executor;
  private final LongSupplier urgentIndex;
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
      LongSupplier urgentIndex) {
    this.executor = executor;
    this.urgentIndex = urgentIndex;
    this.store = store;
    this.core = core;
    this.transport = transport;
    this.retention = retention;
  }

  /** Sends or defers the request that MicroRaft has decided on. */
  public void sendRequest(Endpoint follower, long flowSequence) {
    Flow flow = getFlow(follower);
    boolean due =
        urgentIndex.getAsLong() > flow.announcedIndex || System.nanoTime() - flow.dueNanos >= 0;
    if (due || (flowSequence != 0 && (fastestVoter == null || follower.equals(fastestVoter)))) {
      transmitRequest(follower, flowSequence, !due);
    } else {
      flow.deferredSequence = Math.max(flow.deferredSequence, flowSequence);
      scheduleTimer(flow);
    }
  }

  private void scheduleTimer(Flow flow) {
    if (!timerScheduled) {
      timerScheduled = true;
      executor.schedule(this::sendDeferred, Duration.ofNanos(flow.dueNanos - System.nanoTime()));
    }
  }

  /** Also sends a request that is not yet due, so that all followers share one timer. */
  private void sendDeferred() {
    timerScheduled = false;
    for (Endpoint follower : List.copyOf(flows.keySet())) {
      long flowSequence = getFlow(follower).deferredSequence;
      if (flowSequence != NO_REQUEST && core.isLeaderOf(follower)) {
        transmitRequest(follower, flowSequence, false);
      }
    }
  }

  /**
   * Sends the follower's next entries. While earlier ones are unanswered it sends a heartbeat,
   * whose response reveals a loss, so that a slow link never carries duplicates.
   */
  private void transmitRequest(Endpoint follower, long flowSequence, boolean deferApply) {
    Flow flow = getFlow(follower);
    flow.deferredSequence = NO_REQUEST;
    boolean mayCarryEntries = flowSequence != 0 && !flow.blocked && flow.outstandingSequence == 0;
    AppendRequest.Builder request =
        AppendRequest.newBuilder()
            .setCommitIndex(core.getCommitIndex())
            .setFlowSequence(flowSequence)
            .setDeferApply(deferApply)
            .setRetentionIndex(retention.getRetentionIndex());
    Optional<LogStore.Suffix> suffix =
        store.findSuffix(
            core.getNextIndex(follower) - 1,
            mayCarryEntries ? RaftCore.MAX_PENDING_ENTRIES : 0,
            MAX_REQUEST_BYTES);
    if (suffix.isPresent()) {
      request.setPrevious(suffix.get().previous());
    } else {
      SnapshotMarker base = store.getState().getBase();
      request.setPrevious(base.getPosition()).setSnapshotMembership(base.getMembership());
    }
    List<StoredEntry> entries = suffix.map(LogStore.Suffix::entries).orElse(List.of());
    if (!entries.isEmpty()) {
      flow.outstandingSequence = flowSequence;
    }
    if (!deferApply) {
      flow.announcedIndex =
          Math.min(core.getCommitIndex(), request.getPrevious().getIndex() + entries.size());
      flow.dueNanos = System.nanoTime() + DEFERRAL_INTERVAL.toNanos();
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
    Flow flow = getFlow(follower);
    flow.blocked = response.getBlocked();
    if (response.getFlowSequence() >= flow.outstandingSequence) {
      flow.outstandingSequence = 0;
    }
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
    }
  }

  private boolean needsRequest(Endpoint follower, AppendResponse response) {
    boolean lacksEntries = core.getNextIndex(follower) <= store.getLastIndex();
    boolean missedCommit =
        response.getFlowSequence() != 0 && response.getCommitIndex() < store.getCommitIndex();
    return !response.getBlocked() && (lacksEntries || missedCommit);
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
