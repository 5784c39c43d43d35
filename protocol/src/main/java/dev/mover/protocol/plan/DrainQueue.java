package dev.mover.protocol.plan;

import dev.mover.protocol.plan.DrainScheduler.Candidate;
import java.util.Comparator;
import java.util.LongSummaryStatistics;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The order of a drain. Large resources start largest first, and only enough at once to keep the
 * links busy. They therefore end one after another, and the sweep checks them while later ones are
 * copied. Small ones fill the remaining concurrency, smallest first, so that their per-move work
 * overlaps those transfers.
 */
final class DrainQueue {
  static final long MIN_LARGE_BYTES = 1 << 20;

  /** Enough for several destinations to receive at once. */
  static final int MIN_LARGE_CONCURRENCY = 8;

  /** Beyond that count, large moves start only while those in progress have fewer bytes. */
  static final long MAX_CONCURRENT_BYTES = 512 << 20;

  private final NavigableSet<Candidate> candidates =
      new TreeSet<>(
          Comparator.comparingLong(Candidate::sizeBytes).thenComparing(Candidate::resourceId));

  void add(Candidate candidate) {
    candidates.add(candidate);
  }

  void clear() {
    candidates.clear();
  }

  boolean isEmpty() {
    return candidates.isEmpty();
  }

  /** Removes the candidate to start beside {@code moving}, or returns null if none may start. */
  @Nullable Candidate pollNext(Stream<Candidate> moving) {
    if (candidates.isEmpty()) {
      return null;
    }
    LongSummaryStatistics large =
        moving.filter(DrainQueue::isLarge).mapToLong(Candidate::sizeBytes).summaryStatistics();
    if (isLarge(candidates.last())
        && (large.getCount() < MIN_LARGE_CONCURRENCY || large.getSum() < MAX_CONCURRENT_BYTES)) {
      return candidates.pollLast();
    }
    return isLarge(candidates.first()) ? null : candidates.pollFirst();
  }

  private static boolean isLarge(Candidate candidate) {
    return candidate.sizeBytes() >= MIN_LARGE_BYTES;
  }
}
