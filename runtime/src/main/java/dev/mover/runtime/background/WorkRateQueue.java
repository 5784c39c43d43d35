package dev.mover.runtime.background;

import java.time.Duration;

/**
 * Holds a node's background work to the limit that the {@link ClientLatencyController} of its
 * namespace's leader has set. A limit lapses unless it is renewed. Rates are in bytes per second,
 * with a fixed cost for each operation. Thread-safe.
 */
public final class WorkRateQueue extends AdmissionQueue {
  private static final long LIMIT_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

  // What costs a namespace about as much as the transfer of so many bytes.
  private static final long METADATA_COST_BYTES = 512 << 10;
  private static final long TRANSFER_COST_BYTES = 32 << 10;

  /**
   * Reading or unlinking a small replica needs no sync, and takes the processor time of about 128
   * KiB of pieces; see journal/small-move-rate.md.
   */
  static final Work REPLICA_CHARGE = Work.createCharge(512 << 10);

  private static final double BURST_SECONDS = 0.02;
  private static final double BACKLOG_AVERAGE_SECONDS = 1;

  private final TokenBucket bucket = new TokenBucket();
  private long updateNanos = System.nanoTime();
  private long expiryNanos = updateNanos;
  private double backlogFraction;

  WorkRateQueue() {}

  static Work createCharge(Work diskWork) {
    return Work.createCharge(
        diskWork.isMetadata() ? METADATA_COST_BYTES : TRANSFER_COST_BYTES + diskWork.amount());
  }

  /** Ignores an infinite {@code rate}, which a member without clients reports. */
  public synchronized void setLimit(double rate) {
    if (Double.isFinite(rate)) {
      advanceToNow();
      bucket.setRate(Math.max(rate, ClientLatencyController.MIN_RATE));
      expiryNanos = updateNanos + LIMIT_TIMEOUT_NANOS;
      wakeFirstWaiter();
    }
  }

  /** Returns the part of about the last second during which work was waiting. */
  public synchronized double getBacklogFraction() {
    advanceToNow();
    return backlogFraction;
  }

  @Override
  void advanceTime(long nowNanos, boolean hadWaiters) {
    double seconds = (nowNanos - updateNanos) / 1e9;
    updateNanos = nowNanos;
    bucket.refillBalance(seconds, 0, BURST_SECONDS);
    backlogFraction =
        Averages.update(backlogFraction, hadWaiters ? 1 : 0, seconds / BACKLOG_AVERAGE_SECONDS);
  }

  @Override
  long tryAdmit(Work work) {
    if (!hasLimit()) {
      return 0;
    }
    long waitNanos = (long) (bucket.getDebtSeconds() * 1e9);
    if (waitNanos == 0) {
      bucket.addCharge((double) work.amount());
    }
    return Math.min(waitNanos, expiryNanos - updateNanos);
  }

  private boolean hasLimit() {
    return expiryNanos - updateNanos > 0;
  }
}
