package dev.mover.runtime.background;

/** The background work that an {@link AdmissionController} admits to one resource. Thread-safe. */
public final class PacedQueue extends AdmissionQueue {
  /**
   * The state of a queue.
   *
   * @param limit the use per second, by clients and background work together, above which the
   *     latter waits: bytes, or nanoseconds of CPU time
   * @param backlogFraction the part of about the last second during which work was waiting
   */
  public record Status(double limit, double delaySeconds, double backlogFraction) {}

  private final AdmissionController controller;
  private volatile double limit;
  private volatile boolean isCapacityKnown;

  PacedQueue(ResourceProfile profile, DelaySignal delaySignal) {
    controller = new AdmissionController(profile, delaySignal, System.nanoTime());
    limit = controller.getLimit(0);
  }

  public synchronized Status getStatus() {
    advanceToNow();
    return new Status(limit, controller.getDelaySeconds(), controller.getBacklogFraction());
  }

  /** Returns the limit of a disk's operations per second. */
  public synchronized double getOperationLimit() {
    return controller.getLimit(1);
  }

  double getLimit() {
    return limit;
  }

  boolean isCapacityKnown() {
    return isCapacityKnown;
  }

  synchronized void setCounter(UsageCounter counter) {
    controller.setCounter(counter);
  }

  synchronized void finishWork(Work work) {
    if (controller.finishWork(work)) {
      wakeFirstWaiter();
    }
  }

  @Override
  void advanceTime(long nowNanos, boolean hadWaiters) {
    controller.advanceTime(nowNanos, hadWaiters);
    limit = controller.getLimit(0);
    isCapacityKnown = controller.isCapacityKnown();
  }

  @Override
  long tryAdmit(Work work) {
    return controller.tryAdmit(work);
  }
}
