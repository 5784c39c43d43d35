package dev.mover.protocol.plan;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The number of small moves that a drain runs at once. A small move is a sequence of commits, so it
 * waits in the same queues as clients' writes: for processors, disks and logs. Once more concurrency
 * only lengthens the moves, it adds latency for clients and no throughput. Not thread-safe.
 */
final class DrainWindow {
  /** Also the initial size, because the nodes have not yet compiled the code of a move. */
  static final int MIN_SIZE = 16;

  /** The window grows while moves take less than this multiple of their base duration. */
  private static final double TARGET_DURATION_FACTOR = 1.5;

  private static final double MAX_GROWTH_FACTOR = 1.25;

  private final List<Long> roundDurationsNanos = new ArrayList<>();
  private double baseDurationNanos;
  private int maxConcurrentCount;
  private int size = MIN_SIZE;

  int getSize() {
    return size;
  }

  /**
   * Takes a small move that has ended as one of {@code concurrentCount}. The size changes once per
   * round of that many moves, and grows only as far as it is used.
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
    baseDurationNanos = size == MIN_SIZE ? medianNanos : Math.min(baseDurationNanos, medianNanos);
    double factor =
        Math.min(TARGET_DURATION_FACTOR * baseDurationNanos / medianNanos, MAX_GROWTH_FACTOR);
    size = Math.max(MIN_SIZE, (int) (Math.min(size, maxConcurrentCount) * factor));
    roundDurationsNanos.clear();
    maxConcurrentCount = 0;
  }
}
