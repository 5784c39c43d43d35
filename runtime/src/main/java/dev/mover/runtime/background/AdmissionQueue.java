package dev.mover.runtime.background;

import dev.mover.runtime.concurrent.ProgressMonitor;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.locks.LockSupport;

/**
 * Threads that wait for the admission of their work, in order of priority. Thread-safe: the
 * abstract methods run under this object's monitor.
 */
public abstract sealed class AdmissionQueue permits PacedQueue, WorkRateQueue {
  private static final long ACTIVITY_TIMEOUT_NANOS = Duration.ofMillis(250).toNanos();

  private record Waiter(long priority, Thread thread) {}

  private final Queue<Waiter> waiters =
      new PriorityQueue<>(Comparator.comparingLong(Waiter::priority));
  private long admissionNanos = System.nanoTime() - ACTIVITY_TIMEOUT_NANOS;
  private long admittedAmount;
  private volatile Runnable activityListener = () -> {};

  /** {@code listener} runs when the queue becomes active, and must not block. */
  public final void setActivityListener(Runnable listener) {
    activityListener = listener;
  }

  /** Returns the sum of the admitted work's estimates, in the unit of the queue's limit. */
  public final synchronized long getAdmittedAmount() {
    return admittedAmount;
  }

  /** Returns whether work is waiting or has just been admitted, so that probes are needed. */
  public final synchronized boolean isActive() {
    return hasWorkSince(System.nanoTime() - ACTIVITY_TIMEOUT_NANOS);
  }

  /** Returns whether work is waiting, or has been admitted since {@code nanoTime}. */
  public final synchronized boolean hasWorkSince(long nanoTime) {
    return !waiters.isEmpty() || admissionNanos - nanoTime > 0;
  }

  /** Precedes other calls. {@code hadWaiters} describes the time since the previous call. */
  abstract void advanceTime(long nowNanos, boolean hadWaiters);

  /** Returns 0 if {@code work} is admitted, and otherwise the time until the next attempt. */
  abstract long tryAdmit(Work work);

  /** Waits uninterruptibly. A lower {@code priority} goes first. */
  final void awaitAdmission(Work work, long priority) {
    Waiter waiter = new Waiter(priority, Thread.currentThread());
    long waitNanos = enqueueWaiter(waiter, work);
    boolean isInterrupted = false;
    try (var _ = ProgressMonitor.beginWait()) {
      for (; waitNanos > 0; waitNanos = retryAdmission(waiter, work)) {
        LockSupport.parkNanos(this, waitNanos);
        isInterrupted |= Thread.interrupted();
      }
    }
    if (isInterrupted) {
      Thread.currentThread().interrupt();
    }
  }

  final void advanceToNow() {
    advanceTime(System.nanoTime(), !waiters.isEmpty());
  }

  final void wakeFirstWaiter() {
    Waiter first = waiters.peek();
    if (first != null) {
      LockSupport.unpark(first.thread());
    }
  }

  private synchronized long enqueueWaiter(Waiter waiter, Work work) {
    if (!isActive()) {
      activityListener.run();
    }
    advanceToNow();
    waiters.add(waiter);
    return tryAdmitWaiter(waiter, work);
  }

  private synchronized long retryAdmission(Waiter waiter, Work work) {
    advanceToNow();
    return tryAdmitWaiter(waiter, work);
  }

  /** Returns 0 if the work is admitted, and otherwise how long to wait unless woken. */
  private long tryAdmitWaiter(Waiter waiter, Work work) {
    if (!waiter.equals(waiters.peek())) {
      return Long.MAX_VALUE;
    }
    long waitNanos = tryAdmit(work);
    if (waitNanos == 0) {
      admissionNanos = System.nanoTime();
      admittedAmount += work.amount();
      waiters.remove();
      wakeFirstWaiter();
    }
    return waitNanos;
  }
}
