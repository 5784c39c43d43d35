package dev.mover.storage.access;

import dev.mover.protocol.AccessResponse;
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
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Group commit for one copy. One batch is in flight at a time; writes that arrive meanwhile form
 * the next. The thread that finds the queue idle commits the first batch itself.
 */
final class WriteQueue {
  private static final int MAX_BATCH_WRITES = 512;

  private final NamespaceGroup group;
  private final NamespaceState state;
  private final Replica replica;
  private final BatchSizeLimit sizeLimit;
  private final Set<PendingWrite> registeredWrites = ConcurrentHashMap.newKeySet();
  private final Deque<WriteBatch.Submission> submissions = new ArrayDeque<>();
  private boolean isCommitting;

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
    if (enqueue(submission) && commitBatch()) {
      WorkerThreads.startTask(
          () -> {
            boolean hasMore = true;
            while (hasMore) {
              hasMore = commitBatch();
            }
          });
    }
    try {
      return submission.response().join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof IOException failure ? failure : new IOException(e.getCause());
    }
  }

  /** Returns whether the caller is to commit. */
  private synchronized boolean enqueue(WriteBatch.Submission submission) {
    submissions.addLast(submission);
    boolean wasIdle = !isCommitting;
    isCommitting = true;
    return wasIdle;
  }

  /** Returns whether more writes are queued, in which case the caller is still to commit. */
  private boolean commitBatch() {
    replica.getWriteGate().beginBatch();
    List<WriteBatch.Submission> batch = takeBatch();
    long startNanos = System.nanoTime();
    try {
      commitSubmissions(batch);
    } finally {
      replica.getWriteGate().endBatch();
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
    synchronized (this) {
      isCommitting = !submissions.isEmpty();
      return isCommitting;
    }
  }

  private void commitSubmissions(List<WriteBatch.Submission> batch) {
    try {
      // The write may have arrived before the group was forced.
      state.requireSealCheck();
      new WriteBatch(replica, batch).commit(group, state.getRecords().getReceipts(replica.getId()));
    } catch (IOException | RuntimeException e) {
      if ((e instanceof ReplicaUnavailableException || e instanceof RetryableException)
          && batch.size() > 1) {
        // Nothing was proposed. A damaged chunk or a new policy must fail only the writes that it
        // affects.
        batch.forEach(submission -> commitSubmissions(List.of(submission)));
      } else {
        batch.forEach(submission -> submission.response().completeExceptionally(e));
      }
    }
  }

  private synchronized List<WriteBatch.Submission> takeBatch() {
    List<WriteBatch.Submission> batch = new ArrayList<>();
    long nowNanos = System.nanoTime();
    int maxBytes = sizeLimit.getMaxBytes(replica.getId(), nowNanos);
    long byteCount = 0;
    while (!submissions.isEmpty() && batch.size() < MAX_BATCH_WRITES) {
      int writeBytes = submissions.getFirst().write().getMaxBodyBytes();
      if (byteCount + writeBytes > maxBytes && !batch.isEmpty()) {
        break;
      }
      byteCount += writeBytes;
      batch.add(submissions.removeFirst());
    }
    sizeLimit.recordBatch(replica.getId(), byteCount, nowNanos);
    return batch;
  }
}
