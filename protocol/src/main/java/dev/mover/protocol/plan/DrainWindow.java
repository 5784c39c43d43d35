package dev.mover.protocol.plan;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The number of moves that a drain runs at once. It starts small, because the first moves cost
 * several times as much while the nodes compile their code. It changes once per round of as many
 * moves as ran at once, by the ratio between a target and the median duration of the round's small
 * moves: once more concurrency only lengthens them, it adds no throughput. The storage nodes
 * protect their clients by slowing the moves, which thus also limits the window. Not thread-safe.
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

  /** The target is this multiple of the lowest median. */
  private static final double TARGET_FACTOR = 1.5;

  /** Concurrent moves share file system syncs, which start only a few times a second. */
  private static final Duration MIN_BASE_DURATION = Duration.ofMillis(200);

  /**
   * Each destination paces its runs for its own clients. The more destinations there are, the more
   * of a move's duration is such a wait, which no other destination's moves share.
   */
  private static final Duration BASE_DURATION_PER_DESTINATION = Duration.ofMillis(10);

  /** A smaller reduction changes the durations less than their noise does. */
  private static final double MAX_TESTED_FRACTION = 0.7;

  private record Round(int size, long medianNanos) {}

  private final List<Long> durationsNanos = new ArrayList<>();
  private long baseNanos = Long.MAX_VALUE;
  private long minBaseNanos = MIN_BASE_DURATION.toNanos();
  private @Nullable Round firstSlowRound;
  private int previousSize;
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

  void setDestinationCount(int destinationCount) {
    minBaseNanos =
        Math.max(
            MIN_BASE_DURATION.toNanos(),
            destinationCount * BASE_DURATION_PER_DESTINATION.toNanos());
  }

  /**
   * Takes a move that has ended as one of {@code concurrentCount}. The window grows only as far as
   * it is used.
   */
  void recordMove(long sizeBytes, Duration duration, int concurrentCount) {
    if (DrainQueue.isSmall(sizeBytes)) {
      durationsNanos.add(duration.toNanos());
    }
    maxConcurrentCount = Math.max(maxConcurrentCount, concurrentCount);
    if (++roundMoveCount < Math.max(Math.min(getSize(), MIN_SIZE), maxConcurrentCount)) {
      return;
    }
    size = Math.max(INITIAL_SIZE, computeNextSize(Math.min(getSize(), maxConcurrentCount)));
    durationsNanos.clear();
    roundMoveCount = 0;
    maxConcurrentCount = 0;
  }

  private int computeNextSize(int usedSize) {
    if (durationsNanos.isEmpty()) {
      return (int) (MAX_FACTOR * usedSize);
    }
    Collections.sort(durationsNanos);
    Round round = new Round(usedSize, Math.max(1, durationsNanos.get(durationsNanos.size() / 2)));
    // The minimum size measures the base again, in case the cluster is slow for another reason.
    baseNanos =
        maxConcurrentCount <= MIN_SIZE
            ? round.medianNanos()
            : Math.min(baseNanos, round.medianNanos());
    double targetNanos = TARGET_FACTOR * (double) Math.max(baseNanos, minBaseNanos);
    double factor =
        Math.clamp(targetNanos / (double) round.medianNanos(), 1 / MAX_FACTOR, MAX_FACTOR);
    int precedingSize = previousSize;
    previousSize = usedSize;
    if (factor >= 1) {
      firstSlowRound = null;
    } else if (firstSlowRound == null) {
      // One slow round usually has another cause, such as a checkpoint.
      firstSlowRound = round;
      return usedSize;
    } else if (isReductionIneffective(firstSlowRound, precedingSize, round)) {
      int restoredSize = firstSlowRound.size();
      baseNanos = round.medianNanos();
      firstSlowRound = null;
      return restoredSize;
    }
    return (int) (usedSize * factor);
  }

  /**
   * Moves that only wait for each other become shorter in proportion to the size. Those of {@code
   * round} may have begun under {@code precedingSize}.
   */
  private static boolean isReductionIneffective(Round first, int precedingSize, Round round) {
    double sizeFraction = (double) precedingSize / first.size();
    return sizeFraction <= MAX_TESTED_FRACTION
        && (double) round.medianNanos() > Math.sqrt(sizeFraction) * (double) first.medianNanos();
  }
}
