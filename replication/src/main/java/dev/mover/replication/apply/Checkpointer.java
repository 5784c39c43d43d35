package dev.mover.replication.apply;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.replication.ReplicatedStateMachine;
import dev.mover.replication.context.Lifecycle;
import dev.mover.replication.context.MemberContext;
import dev.mover.runtime.config.Settings;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Starts one background checkpoint at a time, by size, by time or on request. Driven by the apply
 * thread.
 */
final class Checkpointer {
  private static final double MAX_OFFSET_FRACTION = 0.75;
  private static final double MIN_INTERVAL_FRACTION = 0.75;
  private static final int MAX_POSTPONED_INTERVAL_COUNT = 2;

  /** A state machine may keep what it has applied on the heap until a checkpoint. */
  private static final long MAX_TRIGGER_BYTES =
      MemoryBudget.PROCESS.getMaxBytes(MemoryPool.UNFLUSHED_CHANGES) / 2;

  private final ReplicatedStateMachine<?> stateMachine;
  private final Lifecycle lifecycle;
  private final Runnable completionListener;
  private final long triggerBytes;
  private final long intervalNanos;
  private final Semaphore idle = new Semaphore(1);
  private volatile boolean requested;
  private volatile long durableIndex;
  private long appliedBytes;
  private long offsetBytes;
  private boolean wasPostponed;
  private long dueNanos;

  Checkpointer(
      MemberContext context, ReplicatedStateMachine<?> stateMachine, Runnable completionListener) {
    this.stateMachine = stateMachine;
    this.completionListener = completionListener;
    lifecycle = context.lifecycle();
    triggerBytes = Math.min(context.getSetting(Settings.LOG_CHECKPOINT_SIZE), MAX_TRIGGER_BYTES);
    intervalNanos = context.getSetting(Settings.LOG_CHECKPOINT_INTERVAL).toNanos();
    durableIndex = stateMachine.getDurableIndex();
    offsetBytes = drawOffsetBytes();
    dueNanos = drawDueNanos();
  }

  void requestCheckpoint() {
    requested = true;
  }

  long getDurableIndex() {
    return durableIndex;
  }

  @CanIgnoreReturnValue
  long refreshDurableIndex() {
    durableIndex = stateMachine.getDurableIndex();
    return durableIndex;
  }

  void addAppliedBytes(long sizeBytes) {
    appliedBytes += sizeBytes;
  }

  void startIfDue(long appliedIndex) throws IOException {
    if (appliedIndex <= durableIndex && System.nanoTime() - dueNanos >= 0) {
      // After an idle period, the first entry would otherwise start a checkpoint on every member.
      dueNanos = drawDueNanos();
    }
    long overdueNanos = System.nanoTime() - dueNanos;
    boolean isOffsetReached = appliedBytes + offsetBytes > triggerBytes;
    boolean isScheduled = isOffsetReached || overdueNanos >= 0;
    boolean isPostponed =
        isScheduled
            && overdueNanos / MAX_POSTPONED_INTERVAL_COUNT < intervalNanos
            && stateMachine.prefersLaterCheckpoint();
    wasPostponed |= isPostponed;
    boolean due =
        (isScheduled && !isPostponed)
            || appliedBytes > triggerBytes
            || MemoryBudget.PROCESS.isOverLimit(MemoryPool.UNFLUSHED_CHANGES);
    if (!(requested || (due && appliedIndex > durableIndex)) || !idle.tryAcquire()) {
      return;
    }
    requested = false;
    appliedBytes = 0;
    offsetBytes = isOffsetReached && !wasPostponed ? 0 : drawOffsetBytes();
    wasPostponed = false;
    dueNanos = drawDueNanos();
    ReplicatedStateMachine.Checkpoint checkpoint = stateMachine.beginCheckpoint(appliedIndex);
    lifecycle.startThread(
        "raft-checkpoint",
        () -> {
          try {
            checkpoint.persist();
            refreshDurableIndex();
          } finally {
            idle.release();
          }
          completionListener.run();
        });
  }

  /** Follows the end of the apply thread. The checkpoint may outlast {@code timeout}. */
  void runFinalCheckpoint(long appliedIndex, Duration timeout) throws IOException {
    if (appliedIndex > durableIndex) {
      requestCheckpoint();
      startIfDue(appliedIndex);
      if (Uninterruptibles.tryAcquireUninterruptibly(idle, timeout)) {
        idle.release();
      }
    }
  }

  void awaitCompletion() {
    idle.acquireUninterruptibly();
    idle.release();
  }

  /** Members that start together would otherwise checkpoint together, and stall their majority. */
  private long drawDueNanos() {
    return System.nanoTime()
        + (long) (intervalNanos * ThreadLocalRandom.current().nextDouble(MIN_INTERVAL_FRACTION, 1));
  }

  /** Members apply the same bytes, so without an offset they would all checkpoint at once. */
  private long drawOffsetBytes() {
    return (long) (triggerBytes * ThreadLocalRandom.current().nextDouble(MAX_OFFSET_FRACTION));
  }
}
