package dev.mover.replication.append;

import dev.mover.protocol.NodeAddress;
import dev.mover.replication.apply.Applier;
import dev.mover.replication.apply.Batches;
import dev.mover.replication.context.Memberships;
import dev.mover.replication.microraft.Endpoint;
import dev.mover.replication.microraft.MessageCodec;
import dev.mover.replication.microraft.RaftCore;
import dev.mover.replication.microraft.RaftExecutor;
import dev.mover.replication.proto.AppendRequest;
import dev.mover.replication.proto.LogPosition;
import dev.mover.replication.proto.WireEntry;
import dev.mover.replication.store.LogStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The follower's side of log replication. MicroRaft acknowledges whatever it receives, so it gets
 * an entry only once its payloads are on disk, and a snapshot marker only once the state is. The
 * rest of a request still counts as a heartbeat. Confined to the Raft executor.
 */
public final class AppendReceiver {
  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(1);
  private static final Duration MAX_RETRY_DELAY = Duration.ofMillis(16);
  private static final long MAX_UNAPPLIED_BYTES = 512 << 20;

  /** The withheld suffix of a request. To Raft, delivering it later is a delayed message. */
  private record Deferred(Endpoint leader, int term, AppendRequest request) {}

  private final String nodeId;
  private final LogStore store;
  private final RaftCore core;
  private final RaftExecutor executor;
  private final Applier<?> applier;
  private @Nullable Deferred deferred;
  private boolean retryScheduled;
  private boolean awaitingState;

  public AppendReceiver(
      String nodeId, LogStore store, RaftCore core, RaftExecutor executor, Applier<?> applier) {
    this.nodeId = nodeId;
    this.store = store;
    this.core = core;
    this.executor = executor;
    this.applier = applier;
  }

  public boolean isBlocked() {
    return deferred != null || awaitingState;
  }

  public void handleRequest(Endpoint leader, int term, AppendRequest request) throws IOException {
    if (term < core.getTerm()) {
      deliverPrefix(leader, term, request, 0);
      return;
    }
    LogPosition previous = request.getPrevious();
    boolean matches = store.containsEntry(previous.getIndex(), previous.getTerm());
    awaitingState = !matches && request.hasSnapshotMembership();
    applier.setBehindLeaderLog(awaitingState);
    if (deferred != null
        && (deferred.term() != term || !matches || request.getEntriesCount() > 0)) {
      deferred = null;
    }
    if (awaitingState) {
      handleSnapshot(leader, term, request);
      return;
    }
    int acceptedCount = matches ? countAcceptableEntries(request) : 0;
    if (matches && acceptedCount < request.getEntriesCount()) {
      deferred = new Deferred(leader, term, removePrefix(request, acceptedCount));
      scheduleRetry(MIN_RETRY_DELAY);
    }
    deliverPrefix(leader, term, request, acceptedCount);
  }

  private void handleSnapshot(Endpoint leader, int term, AppendRequest request) throws IOException {
    long index = request.getPrevious().getIndex();
    // The applied index exceeds the commit index only by way of a durable checkpoint.
    if (applier.getAppliedIndex() >= index) {
      awaitingState = false;
      applier.setBehindLeaderLog(false);
      core.handleMessage(MessageCodec.decodeSnapshotRequest(leader, term, request));
    } else {
      applier.requestTransfer(listStateSources(leader, request), index);
      deliverPrefix(leader, term, request, 0);
    }
  }

  /** Returns the leader, then the other voters. Every checkpoint holds only committed entries. */
  private List<NodeAddress> listStateSources(Endpoint leader, AppendRequest request) {
    return Stream.concat(
            Stream.of(leader.member()), request.getSnapshotMembership().getVotersList().stream())
        .filter(member -> !member.getNodeId().equals(nodeId))
        .map(Memberships::toNodeAddress)
        .distinct()
        .toList();
  }

  /** Checks every entry, so that all missing payloads are fetched concurrently. */
  private int countAcceptableEntries(AppendRequest request) throws IOException {
    int count = request.getEntriesCount();
    for (int offset = 0; offset < request.getEntriesCount(); offset++) {
      if (!isAcceptable(request, offset)) {
        count = Math.min(count, offset);
      }
    }
    return count;
  }

  private boolean isAcceptable(AppendRequest request, int offset) throws IOException {
    WireEntry entry = request.getEntries(offset);
    long index = request.getPrevious().getIndex() + 1 + offset;
    if (entry.getMembershipChange() || store.containsEntry(index, entry.getTerm())) {
      return true;
    }
    long unappliedBytes = store.getSizeBytes(applier.getAppliedIndex(), store.getCommitIndex());
    return (unappliedBytes <= MAX_UNAPPLIED_BYTES || applier.waivesBacklogLimit())
        && Batches.ensurePayloads(applier.getStateMachine(), index, entry.getBody());
  }

  private void scheduleRetry(Duration delay) {
    if (!retryScheduled) {
      retryScheduled = true;
      executor.schedule(() -> retryDeferred(delay), delay);
    }
  }

  private void retryDeferred(Duration previousDelay) {
    retryScheduled = false;
    if (deferred == null || deferred.term() != core.getTerm()) {
      deferred = null;
      return;
    }
    try {
      if (isAcceptable(deferred.request(), 0)) {
        handleRequest(deferred.leader(), deferred.term(), deferred.request());
      } else {
        scheduleRetry(
            previousDelay.compareTo(MAX_RETRY_DELAY) < 0
                ? previousDelay.multipliedBy(2)
                : MAX_RETRY_DELAY);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("a deferred entry is malformed", e);
    }
  }

  private void deliverPrefix(Endpoint leader, int term, AppendRequest request, int count)
      throws IOException {
    AppendRequest prefix =
        count == request.getEntriesCount()
            ? request
            : request.toBuilder()
                .clearEntries()
                .addAllEntries(request.getEntriesList().subList(0, count))
                .build();
    core.handleMessage(MessageCodec.decodeAppendRequest(leader, term, prefix));
  }

  private static AppendRequest removePrefix(AppendRequest request, int count) {
    if (count == 0) {
      return request;
    }
    return request.toBuilder()
        .setPrevious(
            LogPosition.newBuilder()
                .setIndex(request.getPrevious().getIndex() + count)
                .setTerm(request.getEntries(count - 1).getTerm()))
        .clearEntries()
        .addAllEntries(request.getEntriesList().subList(count, request.getEntriesCount()))
        .build();
  }
}
