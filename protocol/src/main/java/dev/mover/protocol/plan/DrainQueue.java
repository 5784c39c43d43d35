package dev.mover.protocol.plan;

import dev.mover.protocol.plan.DrainScheduler.Candidate;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The order of a drain, which proceeds from both ends. The largest resources start only as fast as
 * keeps the links busy. They therefore end one after another, and the sweep checks them while later
 * ones are copied. The smallest get the part of the concurrency that per-move work has in the
 * remaining work, so that it overlaps the transfers and comes in no burst. Small and large moves
 * each have a {@link DrainWindow}.
 */
final class DrainQueue {
  /** The fixed work of a move costs the nodes about as much as copying this. */
  static final long MOVE_COST_BYTES = 1 << 20;

  /** Enough for several destinations to receive at once. */
  static final int MIN_LARGE_CONCURRENCY = 8;

  /** Beyond that count, large moves start only while those in progress have fewer bytes. */
  static final long MAX_CONCURRENT_BYTES = 512 << 20;

  /** A small move mostly waits for shared syncs, whose cost does not grow with the concurrency. */
  static final int MIN_SMALL_WINDOW_SIZE = 64;

  static final int MIN_LARGE_WINDOW_SIZE = 24;

  private final NavigableSet<Candidate> candidates =
      new TreeSet<>(
          Comparator.comparingLong(Candidate::sizeBytes).thenComparing(Candidate::resourceId));
  private final DrainWindow smallWindow =
      new DrainWindow(/* initialSize= */ 2, MIN_SMALL_WINDOW_SIZE);
  private final DrainWindow largeWindow =
      new DrainWindow(/* initialSize= */ 1, MIN_LARGE_WINDOW_SIZE);
  private long queuedBytes;

  void add(Candidate candidate) {
    if (candidates.add(candidate)) {
      queuedBytes += candidate.sizeBytes();
    }
  }

  void clear() {
    candidates.clear();
    queuedBytes = 0;
  }

  boolean isEmpty() {
    return candidates.isEmpty();
  }

  /** Removes the candidate to start beside {@code moving}, or returns null if none may start. */
  @Nullable Candidate pollNext(List<Candidate> moving, int concurrency, Duration drainAge) {
    if (candidates.isEmpty()) {
      return null;
    }
    long largestBytes = candidates.last().sizeBytes();
    LongSummaryStatistics large =
        moving.stream()
            .mapToLong(Candidate::sizeBytes)
            .filter(sizeBytes -> sizeBytes >= largestBytes)
            .summaryStatistics();
    double fixedWorkFraction =
        (double) candidates.size() * MOVE_COST_BYTES / (queuedBytes + large.getSum());
    boolean hasLarge = !isSmall(candidates.last());
    Candidate next;
    if (hasLarge
        && (large.getCount() < MIN_LARGE_CONCURRENCY || large.getSum() < MAX_CONCURRENT_BYTES)
        && fitsWindow(candidates.last(), moving, drainAge)) {
      next = candidates.removeLast();
    } else if ((!hasLarge || moving.size() - large.getCount() < fixedWorkFraction * concurrency)
        && fitsWindow(candidates.first(), moving, drainAge)) {
      next = candidates.removeFirst();
    } else {
      return null;
    }
    queuedBytes -= next.sizeBytes();
    return next;
  }

  /** Takes the duration of the move of {@code candidate}, which {@code moving} still includes. */
  void recordDuration(Candidate candidate, Duration duration, List<Candidate> moving) {
    getWindow(candidate).recordMove(duration, countSizeClass(candidate, moving));
  }

  private boolean fitsWindow(Candidate candidate, List<Candidate> moving, Duration drainAge) {
    return countSizeClass(candidate, moving) < getWindow(candidate).getSize(drainAge);
  }

  private DrainWindow getWindow(Candidate candidate) {
    return isSmall(candidate) ? smallWindow : largeWindow;
  }

  private static int countSizeClass(Candidate candidate, List<Candidate> moving) {
    return (int) moving.stream().filter(each -> isSmall(each) == isSmall(candidate)).count();
  }

  private static boolean isSmall(Candidate candidate) {
    return candidate.sizeBytes() < MOVE_COST_BYTES;
  }
}
