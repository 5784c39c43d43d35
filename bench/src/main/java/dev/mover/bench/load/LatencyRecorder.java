package dev.mover.bench.load;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.zip.DataFormatException;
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

  /** A recorder's state for another process. {@code histogram} is in Base64. */
  public record Snapshot(long offeredCount, long lateCount, String histogram) {}

  private final Histogram latencyMicros;
  private final LongAdder offeredCount = new LongAdder();
  private final LongAdder lateCount = new LongAdder();

  public LatencyRecorder() {
    this(3);
  }

  LatencyRecorder(int significantDigitCount) {
    latencyMicros = new ConcurrentHistogram(significantDigitCount);
  }

  /** Summarizes the operations of all {@code snapshots}, which cover the same period. */
  public static Summary mergeSnapshots(List<Snapshot> snapshots, Duration elapsed)
      throws IOException {
    LatencyRecorder merged = new LatencyRecorder();
    for (Snapshot snapshot : snapshots) {
      merged.offeredCount.add(snapshot.offeredCount());
      merged.lateCount.add(snapshot.lateCount());
      try {
        merged.latencyMicros.add(
            Histogram.decodeFromCompressedByteBuffer(
                ByteBuffer.wrap(Base64.getDecoder().decode(snapshot.histogram())), 0));
      } catch (DataFormatException e) {
        throw new IOException("a latency histogram is corrupt", e);
      }
    }
    return merged.createSummary(elapsed);
  }

  Snapshot createSnapshot() {
    ByteBuffer buffer = ByteBuffer.allocate(latencyMicros.getNeededByteBufferCapacity());
    int sizeBytes = latencyMicros.encodeIntoCompressedByteBuffer(buffer);
    return new Snapshot(
        offeredCount.sum(),
        lateCount.sum(),
        Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), sizeBytes)));
  }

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
