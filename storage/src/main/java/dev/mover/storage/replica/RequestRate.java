package dev.mover.storage.replica;

/**
 * The recent rate of clients' requests for one replica, which decays exponentially. Thread-safe.
 */
public final class RequestRate {
  /** A read costs one member's time, and a write a commit on every member. */
  private static final double READ_WEIGHT = 0.25;

  private final DecayingRate rate = new DecayingRate();

  public void recordWrite(long nowNanos) {
    rate.addAmount(1, nowNanos);
  }

  public void recordRead(long nowNanos) {
    rate.addAmount(READ_WEIGHT, nowNanos);
  }

  public double getRequestsPerSecond(long nowNanos) {
    return rate.getAmountPerSecond(nowNanos);
  }
}
