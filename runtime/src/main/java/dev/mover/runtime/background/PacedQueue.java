package dev.mover.runtime.background;

import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.locks.LockSupport;

/**
 * The background work that waits for one resource. It is admitted in order of priority, at the rate
 * of a {@link RateController}. Thread-safe.
 */
public final class PacedQueue {
  /**
   * Work pauses at each multiple of this on the monotonic clock, so that a {@link BaseDelay} sees
   * an empty queue. The processes of one host share that clock, and therefore pause together.
   */
  static final long PAUSE_PERIOD_NANOS = Duration.ofSeconds(10).toNanos();

  private static final long PAUSE_NANOS = Duration.ofMillis(100).toNanos();

  /** Time that a late wake-up has lost may be made up for, up to this. */
  private static final long MAX_BURST_NANOS = Duration.ofMillis(1).toNanos();

  private static final long ACTIVITY_TIMEOUT_NANOS = Duration.ofMillis(250).toNanos();

  private record Waiter(long priority, Thread thread) {}

  private final RateController controller;
  private final int maxRunningCount;
  private final boolean pauses;
  private final Queue<Waiter> waiters =
      new PriorityQueue<>(Comparator.comparingLong(Waiter::priority));
  private int runningCount;
  private long nextGrantNanos = System.nanoTime() - ACTIVITY_TIMEOUT_NANOS;
  private double bytesPerSecond;
  private long grantedBytes;
  private volatile Runnable activityListener = () -> {};

  /** {@code pauses} is needed if the delays are measured against a {@link BaseDelay}. */
  PacedQueue(RateController controller, int maxRunningCount, boolean pauses) {
    this.pauses = pauses;
    this.controller = controller;
    bytesPerSecond = controller.updateRate(0, System.nanoTime());
    this.maxRunningCount = maxRunningCount;
  }

  /** {@code listener} runs when the queue becomes active, and must not block. */
  public void setActivityListener(Runnable listener) {
    activityListener = listener;
  }

  /** Takes one probe's latency above its {@link BaseDelay}. */
  public synchronized void recordDelay(long delayNanos) {
    controller.recordDelay(delayNanos, System.nanoTime());
  }

  /** Takes the fact that every probe is unanswered, so that a queue may be growing unseen. */
  public synchronized void recordOverdueProbes() {
    controller.suspendGrowth(System.nanoTime());
  }

  public synchronized long getDelayNanos() {
    return controller.getDelayNanos(System.nanoTime());
  }

  public synchronized double getBytesPerSecond() {
    return bytesPerSecond;
  }

  public synchronized long getGrantedBytes() {
    return grantedBytes;
  }

  /** Returns whether work is waiting or has just been admitted, so that probes are needed. */
  public synchronized boolean isActive() {
    return !waiters.isEmpty() || System.nanoTime() - nextGrantNanos < ACTIVITY_TIMEOUT_NANOS;
  }

  /** Waits uninterruptibly. A lower {@code priority} goes first. {@link #endWork} must follow. */
  void beginWork(long costBytes, long priority) {
    Waiter waiter = new Waiter(priority, Thread.currentThread());
    synchronized (this) {
      if (!isActive()) {
        activityListener.run();
      }
      waiters.add(waiter);
    }
    boolean isInterrupted = false;
    for (long waitNanos; (waitNanos = tryGrant(waiter, costBytes)) > 0; ) {
      LockSupport.parkNanos(this, waitNanos);
      isInterrupted |= Thread.interrupted();
    }
    if (isInterrupted) {
      Thread.currentThread().interrupt();
    }
  }

  synchronized void endWork() {
    if (runningCount-- == maxRunningCount) {
      wakeFirstWaiter();
    }
  }

  /** Returns 0 if the work is admitted, and otherwise how long to wait unless woken. */
  private synchronized long tryGrant(Waiter waiter, long costBytes) {
    if (!waiter.equals(waiters.peek()) || runningCount == maxRunningCount) {
      return Long.MAX_VALUE;
    }
    long nowNanos = System.nanoTime();
    if (nextGrantNanos - nowNanos > 0) {
      return nextGrantNanos - nowNanos;
    }
    long remainingPauseNanos = PAUSE_NANOS - Math.floorMod(nowNanos, PAUSE_PERIOD_NANOS);
    if (pauses && remainingPauseNanos > 0) {
      return remainingPauseNanos;
    }
    bytesPerSecond = controller.updateRate(costBytes, nowNanos);
    nextGrantNanos =
        Math.max(nextGrantNanos, nowNanos - MAX_BURST_NANOS)
            + (long) (costBytes * 1e9 / bytesPerSecond);
    grantedBytes += costBytes;
    runningCount++;
    waiters.remove();
    wakeFirstWaiter();
    return 0;
  }

  private void wakeFirstWaiter() {
    Waiter first = waiters.peek();
    if (first != null) {
      LockSupport.unpark(first.thread());
    }
  }
}
