package dev.mover.runtime.background;

/**
 * Keeps the rate below a link's capacity once that is known. A full link never empties its queue,
 * however short, and every client's burst then adds to it. Not thread-safe.
 *
 * <p>It alternates between a probe, which has no limit and ends when a queue persists, and a hold
 * below the highest rate that was recently used. Holds lengthen while probes find no more capacity.
 * A hold that does not remove the delay is abandoned, since the rate is then not its cause.
 */
final class Headroom {
  static final double HELD_FRACTION = 0.9;
  private static final double MIN_HOLD_SECONDS = 0.5;
  private static final double MAX_HOLD_SECONDS = 8;

  /** Both the time constant of {@link #usedBytesPerSecond}, and the age of a persistent queue. */
  private static final double USAGE_SECONDS = 0.1;

  /** A hold is abandoned when the delay persists for this long in spite of it. */
  private static final double MAX_HELD_QUEUED_SECONDS = 0.2;

  private static final double MIN_GROWTH_FACTOR = 1.05;

  /** A delay during the use of less than this part of the permitted rate has another cause. */
  private static final double MIN_USED_FRACTION = 0.6;

  private double usedBytesPerSecond;
  private double peakBytesPerSecond;
  private double previousPeakBytesPerSecond;
  private double limitBytesPerSecond = Double.POSITIVE_INFINITY;
  private double queuedSeconds;
  private double holdSeconds = MIN_HOLD_SECONDS;
  private double remainingHoldSeconds;
  private double heldQueuedSeconds;
  private double remainingBypassSeconds;

  boolean isHolding() {
    return remainingHoldSeconds > 0;
  }

  /**
   * Counts {@code grantedBytes} as used in {@code elapsedSeconds}, and returns the limit. {@code
   * permittedBytesPerSecond} is the controller's current estimate.
   */
  double updateLimit(
      long grantedBytes, double elapsedSeconds, double permittedBytesPerSecond, boolean hasQueue) {
    usedBytesPerSecond =
        usedBytesPerSecond * Math.exp(-elapsedSeconds / USAGE_SECONDS)
            + grantedBytes / USAGE_SECONDS;
    remainingHoldSeconds -= elapsedSeconds;
    remainingBypassSeconds -= elapsedSeconds;
    if (isHolding()) {
      heldQueuedSeconds =
          Math.max(
              0,
              heldQueuedSeconds
                  + Math.min(elapsedSeconds, USAGE_SECONDS / 4) * (hasQueue ? 1 : -0.5));
      if (heldQueuedSeconds < MAX_HELD_QUEUED_SECONDS) {
        return limitBytesPerSecond;
      }
      remainingHoldSeconds = 0;
      remainingBypassSeconds = holdSeconds;
    }
    if (remainingBypassSeconds > 0) {
      return Double.POSITIVE_INFINITY;
    }
    peakBytesPerSecond = Math.max(peakBytesPerSecond, usedBytesPerSecond);
    boolean isFull = hasQueue && usedBytesPerSecond > MIN_USED_FRACTION * permittedBytesPerSecond;
    queuedSeconds = isFull ? queuedSeconds + Math.min(elapsedSeconds, USAGE_SECONDS / 4) : 0;
    if (queuedSeconds > USAGE_SECONDS) {
      beginHold();
    }
    return Double.POSITIVE_INFINITY;
  }

  private void beginHold() {
    holdSeconds =
        peakBytesPerSecond > MIN_GROWTH_FACTOR * previousPeakBytesPerSecond
            ? MIN_HOLD_SECONDS
            : Math.min(2 * holdSeconds, MAX_HOLD_SECONDS);
    remainingHoldSeconds = holdSeconds;
    // A client's burst can end one probe early.
    limitBytesPerSecond = HELD_FRACTION * Math.max(peakBytesPerSecond, previousPeakBytesPerSecond);
    previousPeakBytesPerSecond = peakBytesPerSecond;
    peakBytesPerSecond = 0;
    queuedSeconds = 0;
    heldQueuedSeconds = 0;
  }
}
