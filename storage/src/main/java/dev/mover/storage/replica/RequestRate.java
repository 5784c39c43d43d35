package dev.mover.storage.replica;

/**
 * The recent rate of clients' requests for one replica, which decays exponentially. Thread-safe.
 */
public final class RequestRate {
  /** A read costs one member's time, and a write a commit on every member. */
  private static final double READ_WEIGHT = 0.25;

  private static final double PERIOD_SECONDS = 10;

  private double requestsPerSecond;
  private long updateNanos;
  private boolean hasWrite;
  private long writeNanos;

  public synchronized void recordWrite(long nowNanos) {
    hasWrite = true;
    writeNanos = nowNanos;
    addRequest(1, nowNanos);
  }

  public void recordRead(long nowNanos) {
    addRequest(READ_WEIGHT, nowNanos);
  }

  public synchronized double getRequestsPerSecond(long nowNanos) {
    return requestsPerSecond == 0
        ? 0
        : requestsPerSecond * Math.exp(Math.min(0, updateNanos - nowNanos) / 1e9 / PERIOD_SECONDS);
  }

  public synchronized boolean hasRequestAfter(long timeNanos) {
    return requestsPerSecond > 0 && updateNanos - timeNanos > 0;
  }

  public synchronized boolean hasWriteAfter(long timeNanos) {
    return hasWrite && writeNanos - timeNanos > 0;
  }

  private synchronized void addRequest(double weight, long nowNanos) {
    requestsPerSecond = getRequestsPerSecond(nowNanos) + weight / PERIOD_SECONDS;
    updateNanos = nowNanos;
  }
}
