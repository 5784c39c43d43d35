package dev.mover.storage.replica;

/** An amount per second, in which older events count exponentially less. Thread-safe. */
final class DecayingRate {
  private static final double PERIOD_SECONDS = 10;

  private double amountPerSecond;
  private long updateNanos;

  synchronized void addAmount(double amount, long nowNanos) {
    amountPerSecond = getAmountPerSecond(nowNanos) + amount / PERIOD_SECONDS;
    updateNanos = nowNanos;
  }

  synchronized double getAmountPerSecond(long nowNanos) {
    return amountPerSecond == 0
        ? 0
        : amountPerSecond * Math.exp(Math.min(0, updateNanos - nowNanos) / 1e9 / PERIOD_SECONDS);
  }
}
