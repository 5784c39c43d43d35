package dev.mover.storage.access;

import com.google.protobuf.ByteString;
import dev.mover.protocol.AccessResponse;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.concurrent.WorkerThreads;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaUnavailableException;
import dev.mover.storage.spi.RetryableException;
import dev.mover.storage.state.NamespaceState;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Group commit for one copy. One batch is decided at a time; writes that arrive meanwhile form the
 * next. The thread that finds the queue ready commits the first batch itself.
 *
 * <p>A batch waits for the commit of the previous one, unless both support pipelining. It is then
 * decided on top of the uncommitted entries, and the Write guard rejects it unless it follows them.
 */
final class WriteQueue {
  private static final int MAX_BATCH_WRITES = 512;
  private static final int MAX_BATCHES_IN_FLIGHT = 8;

  /** A batch between its start and its end. */
  private static final class Flight {
    final List<WriteBatch.Submission> submissions = new ArrayList<>();
    long sizeBytes;

    /** Set once the next batch may be decided on top of this one. */
    NamespaceCommand.@Nullable Write entry;
  }

  private final NamespaceGroup group;
  private final NamespaceState state;
  private final Replica replica;
  private final BatchSizeLimit sizeLimit;
  private final Set<PendingWrite> registeredWrites = ConcurrentHashMap.newKeySet();
  private final Deque<WriteBatch.Submission> submissions = new ArrayDeque<>();
  private final Deque<Flight> flights = new ArrayDeque<>();

  /**
   * An entry in flight was rejected or has an unknown outcome. Its writes may be replayed, and if
   * it was applied after all, a replay on top of its successor would apply them again.
   */
  private boolean hasFailedFlight;

  WriteQueue(
      NamespaceGroup group, NamespaceState state, Replica replica, BatchSizeLimit sizeLimit) {
    this.group = group;
    this.state = state;
    this.replica = replica;
    this.sizeLimit = sizeLimit;
  }

  /** Returns the writes that have arrived for the copy and have no response yet. */
  Set<PendingWrite> getRegisteredWrites() {
    return registeredWrites;
  }

  /** Commits {@code write} in a batch. RETRY means that the copy changed before the commit. */
  AccessResponse submitWrite(PendingWrite write) throws IOException {
    WriteBatch.Submission submission = new WriteBatch.Submission(write, new CompletableFuture<>());
    Flight flight = enqueue(submission);
    if (flight != null) {
      commitBatch(flight);
    }
    try {
      return submission.response().join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof IOException failure ? failure : new IOException(e.getCause());
    }
  }

  private synchronized @Nullable Flight enqueue(WriteBatch.Submission submission) {
    submissions.addLast(submission);
    return tryStartFlight();
  }

  /** The caller commits the result. It has no writes yet, because the gate may delay it. */
  private synchronized @Nullable Flight tryStartFlight() {
    hasFailedFlight &= !flights.isEmpty();
    if (submissions.isEmpty() || !(flights.isEmpty() || canFollowFlights())) {
      return null;
    }
    flights.addLast(new Flight());
    return flights.getLast();
  }

  private boolean canFollowFlights() {
    return !hasFailedFlight
        && flights.getLast().entry != null
        && flights.size() < MAX_BATCHES_IN_FLIGHT
        && flights.stream().mapToLong(flight -> flight.sizeBytes).sum()
            < sizeLimit.getMaxBytes(replica.getId(), System.nanoTime())
        && canPipeline(submissions.getFirst());
  }

  /** A replay waits for the receipt of its earlier attempt. */
  private boolean canPipeline(WriteBatch.Submission submission) {
    ByteString requestId = submission.write().getRequest().getRequestId();
    return submission.write().supportsPipelining()
        && flights.stream()
            .flatMap(flight -> flight.submissions.stream())
            .noneMatch(earlier -> earlier.write().getRequest().getRequestId().equals(requestId));
  }

  private void startNextBatch() {
    Flight next = tryStartFlight();
    if (next != null) {
      WorkerThreads.startTask(() -> commitBatch(next));
    }
  }

  private void commitBatch(Flight flight) {
    replica.getWriteGate().beginBatch();
    List<NamespaceCommand.Write> predecessors = takeBatch(flight);
    long startNanos = System.nanoTime();
    boolean isAccepted = false;
    try {
      isAccepted =
          commitSubmissions(
              flight.submissions, predecessors, entry -> recordProposal(flight, entry));
    } finally {
      replica.getWriteGate().endBatch();
      endFlight(flight, isAccepted);
    }
    long endNanos = System.nanoTime();
    BackgroundScheduler.PROCESS.getClientLatency().recordCommit(endNanos - startNanos, endNanos);
    long version = replica.getRecord().getVersion();
    for (PendingWrite write : registeredWrites) {
      if (write.getContent().isEmpty()) {
        write.raiseKnownVersion(state.getRecords().getReceipts(replica.getId()), version);
        write.getDeadline().setKnownVersion(write.getRequest().getKnownVersion());
      }
    }
    startNextBatch();
  }

  private void recordProposal(Flight flight, NamespaceCommand.Write entry) {
    synchronized (this) {
      flight.entry = entry;
    }
    startNextBatch();
  }

  /** The threads of accepted entries may get here in any order. */
  private synchronized void endFlight(Flight flight, boolean isAccepted) {
    hasFailedFlight |= !isAccepted;
    while (isAccepted && flights.contains(flight) && !flights.getFirst().equals(flight)) {
      flights.removeFirst();
    }
    flights.remove(flight);
  }

  private boolean commitSubmissions(
      List<WriteBatch.Submission> batch,
      List<NamespaceCommand.Write> predecessors,
      Consumer<NamespaceCommand.Write> proposalListener) {
    try {
      // The write may have arrived before the group was forced.
      state.requireSealCheck();
      return new WriteBatch(replica, batch, predecessors)
          .commit(group, state.getRecords().getReceipts(replica.getId()), proposalListener);
    } catch (IOException | RuntimeException e) {
      if ((e instanceof ReplicaUnavailableException || e instanceof RetryableException)
          && batch.size() > 1) {
        // Nothing was proposed. A damaged chunk or a new policy must fail only the writes that it
        // affects.
        batch.forEach(submission -> commitSubmissions(List.of(submission), List.of(), _ -> {}));
      } else {
        batch.forEach(submission -> submission.response().completeExceptionally(e));
      }
      return false;
    }
  }

  /** Fills {@code flight}, the last one, and returns the entries that it follows. */
  private synchronized List<NamespaceCommand.Write> takeBatch(Flight flight) {
    // A batch without predecessors is rejected unless it precedes whatever is still uncommitted.
    List<NamespaceCommand.Write> predecessors =
        hasFailedFlight
            ? List.of()
            : flights.stream().map(each -> each.entry).filter(Objects::nonNull).toList();
    List<WriteBatch.Submission> batch = flight.submissions;
    long nowNanos = System.nanoTime();
    int maxBytes = sizeLimit.getMaxBytes(replica.getId(), nowNanos);
    long byteCount = 0;
    while (!submissions.isEmpty() && batch.size() < MAX_BATCH_WRITES) {
      int writeBytes = submissions.getFirst().write().getMaxBodyBytes();
      if (!batch.isEmpty()
          && (byteCount + writeBytes > maxBytes
              || (!predecessors.isEmpty() && !canPipeline(submissions.getFirst())))) {
        break;
      }
      byteCount += writeBytes;
      batch.add(submissions.removeFirst());
    }
    sizeLimit.recordBatch(replica.getId(), byteCount, nowNanos);
    flight.sizeBytes = byteCount;
    return predecessors;
  }
}
