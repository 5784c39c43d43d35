package dev.mover.runtime.background;

import java.util.Optional;

/** Summarizes the delay samples of one resource for each interval. Thread-safe. */
interface DelaySignal {
  /**
   * One interval's summary.
   *
   * @param queueSeconds how long the resource needs for the work in its queue
   * @param targetSeconds the longest queue that is no sign of saturation
   * @param growthSeconds the part of the queue that this interval has added, if the resource's
   *     usage counter may already include it
   */
  record Delay(double queueSeconds, double targetSeconds, double growthSeconds) {}

  /** Returns the present delay, for a reaction before the interval ends. */
  default double getPendingSeconds(long nowNanos) {
    return 0;
  }

  /**
   * Ends an interval of {@code seconds}. Returns empty if every probe is unanswered, so that a
   * queue may be growing unseen.
   */
  Optional<Delay> finishInterval(double seconds, long nowNanos);
}
