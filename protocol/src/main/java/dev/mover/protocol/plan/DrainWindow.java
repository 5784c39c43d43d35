package dev.mover.protocol.plan;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The number of moves of one size class that a drain runs at once. A move waits in the same queues
 * as clients' writes: for processors, disks and logs. Once more concurrency only lengthens the
 * moves, it adds latency for clients and no throughput. Not thread-safe.
 */
final class DrainWindow {
  /** The first moves cost several times as much, as the nodes compile code and grow their heaps. */
  private static final double SLOW_START_DOUBLING_SECONDS = 1.5;

  /** The window grows while moves take less than this multiple of their base duration. */
  private static final double TARGET_DURATION_FACTOR = 1.5;

  private static final double MAX_GROWTH_FACTOR = 1.25;

  private final int initialSize;
  private final int minSize;
  private final List<Long> roundDurationsNanos = new ArrayList<>();
  private long baseDurationNanos;
  private int maxConcurrentCount;
  private int size;

  /** {@code minSize} is the size after the slow start, and from then on the lowest. */
  DrainWindow(int initialSize, int minSize) {
    this.initialSize = initialSize;
    this.minSize = minSize;
    size = minSize;
  }

  int getSize(Duration drainAge) {
    double doublingCount = drainAge.toMillis() / 1e3 / SLOW_START_DOUBLING_SECONDS;
    return (int) Math.min(size, initialSize * Math.pow(2, doublingCount));
  }

  /**
   * Takes a move that has ended as one of {@code concurrentCount}. The size changes once per round
   * of that many moves, and grows only as far as it is used.
   */
  void recordMove(Duration duration, int concurrentCount) {
    roundDurationsNanos.add(Math.max(1, duration.toNanos()));
    maxConcurrentCount = Math.max(maxConcurrentCount, concurrentCount);
    if (roundDurationsNanos.size() < size) {
      return;
    }
    Collections.sort(roundDurationsNanos);
    long medianNanos = roundDurationsNanos.get(size / 2);
    // The minimum size measures the base again, in case the cluster is slow for another reason.
    baseDurationNanos = size == minSize ? medianNanos : Math.min(baseDurationNanos, medianNanos);
    double factor =
        Math.min(
            TARGET_DURATION_FACTOR * (double) baseDurationNanos / (double) medianNanos,
            MAX_GROWTH_FACTOR);
    size = Math.max(minSize, (int) (Math.min(size, maxConcurrentCount) * factor));
    roundDurationsNanos.clear();
    maxConcurrentCount = 0;
  }
}
