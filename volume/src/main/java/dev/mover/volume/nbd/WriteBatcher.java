package dev.mover.volume.nbd;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.protocol.routing.FailureReason;
import dev.mover.runtime.time.Deadline;
import dev.mover.storage.spi.AccessException;
import dev.mover.volume.BlockWrite;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Merges the queued writes of one session into batches and keeps a few batches in flight. The
 * connections' windows bound the queue. {@link GatherPolicy} decides when a small batch is sent.
 */
final class WriteBatcher {
  static final int MAX_BATCHES_IN_FLIGHT = 8;

  /**
   * After a batch this slow, only one is kept in flight. Storage throttles a writer that outruns a
   * move by delaying each batch for a bounded time, which concurrent batches would dilute.
   */
  private static final Duration SLOW_BATCH_LATENCY = Duration.ofSeconds(1);

  /** A write that has been queued this long overrides the throttle, which bounds its latency. */
  private static final Duration MAX_QUEUE_DELAY = Duration.ofSeconds(5);

  static final int MAX_OVERDUE_BATCHES_IN_FLIGHT = 64;

  /**
   * A batch of this size is sent at once, so that its transfer overlaps the previous commit. It
   * takes no further write, because storage cannot split a batch between log entries.
   */
  private static final int BULK_BATCH_BYTES = 1 << 20;

  /** The writes of a batch time out together, so their deadlines differ by at most this. */
  private static final long MAX_DEADLINE_SPREAD_NANOS = Duration.ofSeconds(1).toNanos();

  private record QueuedWrite(
      BlockWrite write,
      HoldClock.Hold hold,
      ReplyQueue replies,
      BooleanSupplier cancelled,
      CompletableFuture<Void> result,
      long queuedNanos) {}

  private final WriteSession session;

  /**
   * Sends the writes that need no space, which must not wait for a batch or a sender that a full
   * namespace holds. Null in that batcher itself.
   */
  private final @Nullable WriteBatcher trimBatcher;

  private final Queue<QueuedWrite> queue = new ArrayDeque<>();
  private final Lock lock = new ReentrantLock();
  private final Condition batchReady = lock.newCondition();
  private final GatherPolicy gathering = new GatherPolicy();
  private long queuedBytes;
  private int senderCount;
  private int maxSenderCount = MAX_BATCHES_IN_FLIGHT;
  private int inFlightBatchCount;
  private int inFlightWriteCount;

  WriteBatcher(WriteSession session) {
    this(session, new WriteBatcher(session, null));
  }

  private WriteBatcher(WriteSession session, @Nullable WriteBatcher trimBatcher) {
    this.session = session;
    this.trimBatcher = trimBatcher;
  }

  WriteSession getSession() {
    return session;
  }

  /**
   * Queues a write of any length. The result completes when every part is durable or has failed.
   *
   * @param replies the queue to which an action that depends on the result adds the reply
   * @param cancelled returns true once parts that are still queued should be dropped
   */
  CompletableFuture<Void> submitWrite(
      BlockWrite write, HoldClock.Hold hold, ReplyQueue replies, BooleanSupplier cancelled) {
    List<BlockWrite> parts = write.splitToFit();
    CompletableFuture<?>[] results = new CompletableFuture<?>[parts.size()];
    for (int index = 0; index < results.length; index++) {
      QueuedWrite part =
          new QueuedWrite(
              parts.get(index),
              hold,
              replies,
              cancelled,
              new CompletableFuture<>(),
              System.nanoTime());
      results[index] = part.result;
      (trimBatcher == null || part.write.needsSpace() ? this : trimBatcher).enqueueWrite(part);
    }
    return CompletableFuture.allOf(results);
  }

  private void enqueueWrite(QueuedWrite write) {
    lock.lock();
    try {
      queue.add(write);
      queuedBytes += write.write.data().size();
      if (senderCount == inFlightBatchCount) {
        startSender();
      } else if (isBatchReady()) {
        batchReady.signal();
      }
    } finally {
      lock.unlock();
    }
  }

  private void startSender() {
    if (senderCount < getSenderLimit()) {
      senderCount++;
      CallThreads.startCall("nbd-batch", this::sendNextBatch);
    }
  }

  private int getSenderLimit() {
    boolean overdue =
        !queue.isEmpty()
            && System.nanoTime() - queue.element().queuedNanos > MAX_QUEUE_DELAY.toNanos();
    return overdue ? MAX_OVERDUE_BATCHES_IN_FLIGHT : maxSenderCount;
  }

  private boolean isBatchReady() {
    return queuedBytes >= BULK_BATCH_BYTES
        || gathering.isBatchComplete(queue.size(), inFlightWriteCount);
  }

  private void sendNextBatch() {
    List<QueuedWrite> batch = takeBatch();
    if (batch.isEmpty()) {
      return;
    }
    // A refused batch has used up its hold, whatever other batches have completed meanwhile.
    AtomicReference<Deadline> lastDeadline = new AtomicReference<>(computeDeadline(batch));
    try {
      if (!sendBatch(batch, () -> lastDeadline.updateAndGet(_ -> computeDeadline(batch)))) {
        batch.forEach(queued -> startAlone(queued, queued.hold::computeDeadline));
        return;
      }
    } catch (IOException | RuntimeException e) {
      if (batch.size() > 1 && isRefusedAsAWhole(e)) {
        batch.forEach(queued -> startAlone(queued, lastDeadline::get));
      } else {
        batch.forEach(queued -> queued.result.completeExceptionally(e));
      }
      return;
    }
    // This thread no longer counts as a sender, so a client that blocks it delays no other write.
    batch.getLast().replies.sendRepliesOf(() -> completeWrites(batch));
  }

  private static Deadline computeDeadline(List<QueuedWrite> batch) {
    return batch.stream()
        .map(queued -> queued.hold.computeDeadline())
        .max(Comparator.comparingLong(Deadline::getRemainingNanos))
        .orElseThrow();
  }

  /** A write to part of a damaged chunk, or one that needs space, must not fail the others. */
  private static boolean isRefusedAsAWhole(Exception failure) {
    return failure instanceof AccessException refusal
        && (refusal.getReason() == FailureReason.UNAVAILABLE
            || refusal.getReason() == FailureReason.NO_SPACE);
  }

  private void startAlone(QueuedWrite queued, Supplier<Deadline> deadlines) {
    Thread.ofVirtual()
        .name("nbd-batch")
        .start(
            () -> {
              try {
                var _ = commitWrites(List.of(queued), deadlines, /* mayWait= */ true);
                queued.result.complete(null);
              } catch (IOException | RuntimeException e) {
                queued.result.completeExceptionally(e);
              }
            });
  }

  /** Empties {@code batch}, because the memory of a completed write is no longer reserved. */
  private static void completeWrites(List<QueuedWrite> batch) {
    batch.forEach(queued -> queued.result.complete(null));
    batch.clear();
  }

  /**
   * Returns false, with nothing sent, for trims of which one overlaps a write in flight. A full
   * namespace may hold that write, so the trim must wait without its sender and the other trims.
   */
  private boolean sendBatch(List<QueuedWrite> batch, Supplier<Deadline> deadlines)
      throws IOException {
    long startNanos = System.nanoTime();
    try {
      return commitWrites(batch, deadlines, /* mayWait= */ trimBatcher != null);
    } finally {
      recordCompletion(batch.size(), System.nanoTime() - startNanos);
    }
  }

  private boolean commitWrites(
      List<QueuedWrite> batch, Supplier<Deadline> deadlines, boolean mayWait) throws IOException {
    List<BlockWrite> writes = new ArrayList<>(batch.size());
    for (QueuedWrite queued : batch) {
      if (queued.cancelled.getAsBoolean()) {
        queued.result.cancel(false);
      } else {
        writes.add(queued.write);
      }
    }
    if (!writes.isEmpty()) {
      if (!session.writeBatch(writes, deadlines, mayWait)) {
        return false;
      }
      batch.forEach(queued -> queued.hold.recordProgress());
    }
    return true;
  }

  private void recordCompletion(int writeCount, long latencyNanos) {
    lock.lock();
    try {
      maxSenderCount = latencyNanos > SLOW_BATCH_LATENCY.toNanos() ? 1 : MAX_BATCHES_IN_FLIGHT;
      gathering.recordCompletion(inFlightWriteCount + queue.size());
      inFlightWriteCount -= writeCount;
      inFlightBatchCount--;
      if (--senderCount == inFlightBatchCount && !queue.isEmpty()) {
        startSender();
      }
    } finally {
      lock.unlock();
    }
  }

  /** Returns the next batch. If it is empty, the caller no longer counts as a sender. */
  private List<QueuedWrite> takeBatch() {
    lock.lock();
    try {
      List<QueuedWrite> batch = new ArrayList<>();
      if (!awaitBatch()) {
        senderCount--;
        return batch;
      }
      BlockWrite.BatchSize size = new BlockWrite.BatchSize();
      long maxExpiryNanos = getNextExpiryNanos() + MAX_DEADLINE_SPREAD_NANOS;
      while (!queue.isEmpty()
          && (batch.isEmpty() || getNextExpiryNanos() - maxExpiryNanos <= 0)
          && size.getMaxChangeBytes() < BULK_BATCH_BYTES
          && size.tryAdd(queue.element().write)) {
        batch.add(queue.remove());
        queuedBytes -= batch.getLast().write.data().size();
      }
      inFlightBatchCount++;
      inFlightWriteCount += batch.size();
      if (!queue.isEmpty()) {
        startSender();
      }
      return batch;
    } finally {
      lock.unlock();
    }
  }

  private long getNextExpiryNanos() {
    return queue.isEmpty() ? 0 : queue.element().hold.computeDeadline().expiryNanos();
  }

  /** Returns false if the senders exceed their limit. At most one waits, and for a queued write. */
  private boolean awaitBatch() {
    while (senderCount <= getSenderLimit()) {
      long remainingNanos =
          queue.element().queuedNanos + GatherPolicy.MAX_WAIT.toNanos() - System.nanoTime();
      if (remainingNanos <= 0 || isBatchReady()) {
        return true;
      }
      var _ =
          Uninterruptibles.awaitUninterruptibly(batchReady, remainingNanos, TimeUnit.NANOSECONDS);
    }
    return false;
  }
}
