package dev.mover.protocol.plan;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * The number of moves that a drain runs at once. It starts small, because the first moves cost
 * several times as much while the nodes compile their code. It changes once per round of as many
 * moves as ran at once, by the least of three ratios between a target and a median of the round.
 *
 * <ul>
 *   <li>The duration of small moves. Once more concurrency only lengthens them, it adds no
 *       throughput. A long round trip raises the target with the base duration.
 *   <li>The commit latency of the source, and that of the destinations. A move's commands wait in
 *       the same queues as clients' writes.
 * </ul>
 *
 * Not thread-safe.
 */
final class DrainWindow {
  static final int INITIAL_SIZE = 3;

  /**
   * The lowest size after the start. Concurrent moves share the commits of a slow source, so a
   * smaller window would only keep its busy resources there for longer.
   */
  static final int MIN_SIZE = 24;

  /** The start also ends if its moves are long. */
  private static final Duration START_DOUBLING_TIME = Duration.ofMillis(750);

  private static final double MAX_FACTOR = 2;

  /** A target is this multiple of the lowest median. */
  private static final double TARGET_FACTOR = 1.5;

  /** Concurrent moves share file system syncs, which start only a few times a second. */
  private static final Duration MIN_BASE_DURATION = Duration.ofMillis(200);

  /** A shorter commit varies too much with the scheduling of its threads. */
  private static final Duration MIN_BASE_COMMIT = Duration.ofMillis(10);

  private static final class Signal {
    final Duration minBase;
    final List<Long> samplesNanos = new ArrayList<>();
    long baseNanos = Long.MAX_VALUE;

    Signal(Duration minBase) {
      this.minBase = minBase;
    }

    /** Returns the ratio between the target and the round's median. */
    double finishRound(boolean resetsBase) {
      if (samplesNanos.isEmpty()) {
        return MAX_FACTOR;
      }
      Collections.sort(samplesNanos);
      long medianNanos = Math.max(1, samplesNanos.get(samplesNanos.size() / 2));
      samplesNanos.clear();
      baseNanos = resetsBase ? medianNanos : Math.min(baseNanos, medianNanos);
      return TARGET_FACTOR * (double) Math.max(baseNanos, minBase.toNanos()) / (double) medianNanos;
    }
  }

  private final Signal smallDuration = new Signal(MIN_BASE_DURATION);
  private final Signal sourceCommit = new Signal(MIN_BASE_COMMIT);
  private final Signal destinationCommit = new Signal(MIN_BASE_COMMIT);
  private boolean wasRoundSlow;
  private int roundMoveCount;
  private int maxConcurrentCount;
  private int size = INITIAL_SIZE;
  private int startSize = INITIAL_SIZE;

  int getSize() {
    return Math.max(size, Math.min(startSize, MIN_SIZE));
  }

  /** Returns the limit of all moves, with those that need no room in the window. */
  int getMaxTotalCount() {
    return Math.max(size, startSize);
  }

  /** {@code drainAge} is the time since the drain has begun or changed its coordinator. */
  void advanceTime(Duration drainAge) {
    double doublingCount = (double) drainAge.toMillis() / (double) START_DOUBLING_TIME.toMillis();
    startSize = Math.max(startSize, (int) (INITIAL_SIZE * Math.pow(2, doublingCount)));
  }

  void recordSourceCommit(Duration latency) {
    sourceCommit.samplesNanos.add(latency.toNanos());
  }

  void recordDestinationCommit(Duration latency) {
    destinationCommit.samplesNanos.add(latency.toNanos());
  }

  /**
   * Takes a move that has ended as one of {@code concurrentCount}. The window grows only as far as
   * it is used.
   */
  void recordMove(long sizeBytes, Duration duration, int concurrentCount) {
    if (DrainQueue.isSmall(sizeBytes)) {
      smallDuration.samplesNanos.add(duration.toNanos());
    }
    maxConcurrentCount = Math.max(maxConcurrentCount, concurrentCount);
    if (++roundMoveCount < Math.max(Math.min(getSize(), MIN_SIZE), maxConcurrentCount)) {
      return;
    }
    // The minimum size measures the bases again, in case the cluster is slow for another reason.
    double factor =
        Stream.of(smallDuration, sourceCommit, destinationCommit)
            .mapToDouble(
                signal -> signal.finishRound(/* resetsBase= */ maxConcurrentCount <= MIN_SIZE))
            .min()
            .orElseThrow();
    // One slow round usually has another cause, such as a checkpoint.
    boolean isFirstSlowRound = factor < 1 && !wasRoundSlow;
    wasRoundSlow = factor < 1;
    factor = isFirstSlowRound ? 1 : Math.clamp(factor, 1 / MAX_FACTOR, MAX_FACTOR);
    size = Math.max(INITIAL_SIZE, (int) (Math.min(getSize(), maxConcurrentCount) * factor));
    roundMoveCount = 0;
    maxConcurrentCount = 0;
  }
}
