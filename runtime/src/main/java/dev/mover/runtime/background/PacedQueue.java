package dev.mover.runtime.background;

import dev.mover.runtime.concurrent.ProgressMonitor;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.locks.LockSupport;

/**
 * The threads whose background work waits for one resource. An {@link AdmissionController} admits
 * them in order of priority. Thread-safe.
 */
public final class PacedQueue {
  private static final long ACTIVITY_TIMEOUT_NANOS = Duration.ofMillis(250).toNanos();

  private record Waiter(long priority, Thread thread) {}

  /**
   * The state of a queue.
   *
   * @param limit the use per second, by clients and background work together, above which the
   *     latter waits: bytes, or nanoseconds of CPU time
   * @param backlogFraction the part of about the last second during which work was waiting
   */
  public record Status(double limit, double delaySeconds, double backlogFraction) {}

  private final AdmissionController controller;
  private final Queue<Waiter> waiters =
      new PriorityQueue<>(Comparator.comparingLong(Waiter::priority));
  private long admissionNanos = System.nanoTime() - ACTIVITY_TIMEOUT_NANOS;
  private long admittedAmount;
  private volatile double limit;
  private volatile Runnable activityListener = () -> {};

  PacedQueue(ResourceProfile profile, DelaySignal delaySignal) {
    controller = new AdmissionController(profile, delaySignal, System.nanoTime());
    limit = controller.getLimit(0);
  }

  /** {@code listener} runs when the queue becomes active, and must not block. */
  public void setActivityListener(Runnable listener) {
    activityListener = listener;
  }

  public synchronized Status getStatus() {
    advanceTime();
    return new Status(limit, controller.getDelaySeconds(), controller.getBacklogFraction());
  }

  /** Returns the limit of a disk's operations per second. */
  public synchronized double getOperationLimit() {
    return controller.getLimit(1);
  }

  /** Returns the sum of the admitted work's estimates, in the unit of {@link Status#limit}. */
  public synchronized long getAdmittedAmount() {
    return admittedAmount;
  }

  /** Returns whether work is waiting or has just been admitted, so that probes are needed. */
  public synchronized boolean isActive() {
    return !waiters.isEmpty() || System.nanoTime() - admissionNanos < ACTIVITY_TIMEOUT_NANOS;
  }

  double getLimit() {
    return limit;
  }

  synchronized void setCounter(UsageCounter counter) {
    controller.setCounter(counter);
  }

  /** Waits uninterruptibly. A lower {@code priority} goes first. */
  void awaitAdmission(Work work, long priority) {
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

  synchronized void finishWork(Work work) {
    if (controller.finishWork(work)) {
      wakeFirstWaiter();
    }
  }

  private synchronized long enqueueWaiter(Waiter waiter, Work work) {
    if (!isActive()) {
      activityListener.run();
    }
    advanceTime();
    waiters.add(waiter);
    return tryAdmit(waiter, work);
  }

  private synchronized long retryAdmission(Waiter waiter, Work work) {
    advanceTime();
    return tryAdmit(waiter, work);
  }

  /** Returns 0 if the work is admitted, and otherwise how long to wait unless woken. */
  private long tryAdmit(Waiter waiter, Work work) {
    if (!waiter.equals(waiters.peek())) {
      return Long.MAX_VALUE;
    }
    long waitNanos = controller.tryAdmit(work);
    if (waitNanos == 0) {
      admissionNanos = System.nanoTime();
      admittedAmount += work.amount();
      waiters.remove();
      wakeFirstWaiter();
    }
    return waitNanos;
  }

  private void advanceTime() {
    controller.advanceTime(System.nanoTime(), !waiters.isEmpty());
    limit = controller.getLimit(0);
  }

  private void wakeFirstWaiter() {
    Waiter first = waiters.peek();
    if (first != null) {
      LockSupport.unpark(first.thread());
    }
  }
}
