package dev.mover.protocol.plan;

import dev.mover.protocol.plan.DrainScheduler.Candidate;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The order of a drain. Large resources start largest first, so that no long transfer starts last,
 * but only so many at once that each keeps a useful share of the bandwidth. Small ones fill the
 * remaining concurrency, smallest first, so that their per-move work overlaps those transfers.
 */
final class DrainQueue {
  static final long MIN_LARGE_BYTES = 1 << 20;
  static final int MIN_LARGE_CONCURRENCY = 50;
  private static final int MOVES_PER_LARGE_MOVE = 5;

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
  @Nullable Candidate pollNext(Stream<Candidate> moving, int concurrency) {
    if (candidates.isEmpty()) {
      return null;
    }
    int maxLargeCount = Math.max(MIN_LARGE_CONCURRENCY, concurrency / MOVES_PER_LARGE_MOVE);
    if (isLarge(candidates.last()) && moving.filter(DrainQueue::isLarge).count() < maxLargeCount) {
      return candidates.pollLast();
    }
    return isLarge(candidates.first()) ? null : candidates.pollFirst();
  }

  private static boolean isLarge(Candidate candidate) {
    return candidate.sizeBytes() >= MIN_LARGE_BYTES;
  }
}
