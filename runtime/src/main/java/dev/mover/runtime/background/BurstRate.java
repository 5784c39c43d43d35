package dev.mover.runtime.background;

/**
 * The highest rate that a counter has recently shown in a period of about one piece's transfer.
 * Behind a link's queue that is the link's capacity, however far the limit is above it. Not
 * thread-safe.
 */
final class BurstRate {
  /** In a shorter period, the credit of a traffic shaper would pass for capacity. */
  private static final double MIN_PERIOD_SECONDS = 0.012;

  private static final double DECAY_SECONDS = 60;

  private double periodUsage;
  private double periodSeconds;
  private double peakRate;

  void recordUsage(double usage, double seconds) {
    periodUsage += usage;
    periodSeconds += seconds;
    if (periodSeconds >= MIN_PERIOD_SECONDS) {
      peakRate =
          Math.max(
              periodUsage / periodSeconds, peakRate * Math.exp(-periodSeconds / DECAY_SECONDS));
      periodUsage = 0;
      periodSeconds = 0;
    }
  }

  /** Returns infinity if the counter has shown no use. */
  double getRate() {
    return peakRate > 0 ? peakRate : Double.POSITIVE_INFINITY;
  }
}
