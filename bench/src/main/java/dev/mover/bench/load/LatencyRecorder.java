package dev.mover.bench.load;

import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Counts offered operations and records the latency of those that succeed. Thread-safe. */
public final class LatencyRecorder {
  /** An operation that succeeds later than this after its intended start is late. */
  public static final Duration DEADLINE = Duration.ofSeconds(2);

  /** Latencies are those of the operations that succeeded. */
  public record Summary(
      long offeredCount,
      long failedCount,
      long lateCount,
      double ratePerSecond,
      double p50Millis,
      double p99Millis,
      double p999Millis,
      double maxMillis) {
    public double computeOnTimePercent() {
      return offeredCount == 0
          ? 0
          : 100.0 * (offeredCount - failedCount - lateCount) / offeredCount;
    }

    /** Returns whether 99.9% of the offered operations succeeded within the deadline. */
    public boolean meetsDeadline() {
      return offeredCount > 0 && (failedCount + lateCount) * 1000 <= offeredCount;
    }
  }

  private final Histogram latencyMicros = new ConcurrentHistogram(3);
  private final LongAdder offeredCount = new LongAdder();
  private final LongAdder lateCount = new LongAdder();

  void recordOffer() {
    offeredCount.increment();
  }

  void recordSuccess(long latencyNanos) {
    latencyMicros.recordValue(latencyNanos / 1000);
    if (latencyNanos > DEADLINE.toNanos()) {
      lateCount.increment();
    }
  }

  long getSuccessCount() {
    return latencyMicros.getTotalCount();
  }

  /** An operation that is still in progress counts as failed. */
  Summary createSummary(Duration elapsed) {
    long offered = offeredCount.sum();
    return new Summary(
        offered,
        offered - getSuccessCount(),
        lateCount.sum(),
        offered * 1e9 / elapsed.toNanos(),
        latencyMicros.getValueAtPercentile(50) / 1e3,
        latencyMicros.getValueAtPercentile(99) / 1e3,
        latencyMicros.getValueAtPercentile(99.9) / 1e3,
        latencyMicros.getMaxValue() / 1e3);
  }
}
