package dev.mover.protocol.plan;

import dev.mover.protocol.plan.DrainScheduler.Candidate;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The order of a drain's small resources, and that of its large ones. Busy resources go first, by
 * the load that a move removes per unit of its cost. The other large ones go largest first, so that
 * none becomes the tail. Not thread-safe.
 */
final class DrainQueue {
  /** The fixed work of a move costs the nodes about as much as copying this. */
  static final long MOVE_COST_BYTES = 1 << 20;

  /** A larger copy does not fit the first answer of its snapshot, which a run shares. */
  static final long MAX_RUN_RESOURCE_BYTES = 448 << 10;

  /** A resource with more than this fraction of the remaining bytes risks being the tail. */
  private static final double CRITICAL_SIZE_FRACTION = 1.0 / 128;

  /** A resource with fewer requests is rarely written during a run, and so stays in it. */
  private static final double MIN_SINGLE_REQUESTS_PER_SECOND = 1;

  private final Map<String, Candidate> candidatesById = new HashMap<>();
  private final NavigableSet<Candidate> largeCandidates =
      new TreeSet<>(
          Comparator.comparingLong(Candidate::sizeBytes).thenComparing(Candidate::resourceId));

  /** In the order of the listing, which is random, so that every run has about the same size. */
  private final SequencedSet<Candidate> runCandidates = new LinkedHashSet<>();

  private final SequencedSet<Candidate> otherSmallCandidates = new LinkedHashSet<>();

  private Map<String, Double> requestRatesById = Map.of();

  // These may name resources that have left the queue.
  private final Deque<String> busySmallIds = new ArrayDeque<>();
  private final Deque<String> busyRunIds = new ArrayDeque<>();
  private final Deque<String> busyLargeIds = new ArrayDeque<>();

  private long queuedBytes;

  static boolean isSmall(long sizeBytes) {
    return sizeBytes < MOVE_COST_BYTES;
  }

  void add(Candidate candidate) {
    if (candidatesById.putIfAbsent(candidate.resourceId(), candidate) == null) {
      selectSet(candidate).add(candidate);
      queuedBytes += candidate.sizeBytes();
    }
  }

  void remove(Candidate candidate) {
    candidatesById.remove(candidate.resourceId());
    selectSet(candidate).remove(candidate);
    queuedBytes -= candidate.sizeBytes();
  }

  void clear() {
    candidatesById.clear();
    runCandidates.clear();
    otherSmallCandidates.clear();
    largeCandidates.clear();
    queuedBytes = 0;
  }

  boolean isEmpty() {
    return candidatesById.isEmpty();
  }

  int getSmallCount() {
    return runCandidates.size() + otherSmallCandidates.size();
  }

  long getQueuedBytes() {
    return queuedBytes;
  }

  double getRequestsPerSecond(Candidate candidate) {
    return requestRatesById.getOrDefault(candidate.resourceId(), 0.0);
  }

  /** Replaces the ranking of the busy resources. Those that are not queued are ignored. */
  void setRequestRates(Map<String, Double> requestRatesById) {
    this.requestRatesById = requestRatesById;
    busySmallIds.clear();
    busyRunIds.clear();
    busyLargeIds.clear();
    requestRatesById.keySet().stream()
        .map(candidatesById::get)
        .filter(Objects::nonNull)
        .sorted(
            Comparator.comparingDouble(
                    (Candidate candidate) ->
                        (candidate.sizeBytes() + MOVE_COST_BYTES)
                            / requestRatesById.getOrDefault(candidate.resourceId(), 0.0))
                .thenComparing(Candidate::resourceId))
        .forEach(candidate -> selectBusyIds(candidate).add(candidate.resourceId()));
  }

  /** Returns a small resource that is busy, or too large for a run. */
  @Nullable Candidate peekSingleSmall() {
    Candidate busiest = peekBusy(busySmallIds);
    return busiest != null || otherSmallCandidates.isEmpty()
        ? busiest
        : otherSmallCandidates.getFirst();
  }

  @Nullable Candidate peekRunMember() {
    Candidate busiest = peekBusy(busyRunIds);
    return busiest != null || runCandidates.isEmpty() ? busiest : runCandidates.getFirst();
  }

  @Nullable Candidate peekLargest() {
    return largeCandidates.isEmpty() ? null : largeCandidates.last();
  }

  /** A critical resource precedes the busy ones, but for the busiest. */
  @Nullable Candidate peekLarge(Collection<Candidate> largeMoving, long maxCriticalCount) {
    Candidate busiest = peekBusy(busyLargeIds);
    return busiest != null
            && (largeMoving.isEmpty() || peekCritical(largeMoving, maxCriticalCount) == null)
        ? busiest
        : peekLargest();
  }

  /**
   * Returns the largest resource if it risks being the tail and fewer than {@code maxCount} moves
   * of at least its size are in progress.
   */
  @Nullable Candidate peekCritical(Collection<Candidate> largeMoving, long maxCount) {
    Candidate largest = peekLargest();
    return largest != null
            && largest.sizeBytes() > CRITICAL_SIZE_FRACTION * queuedBytes
            && largeMoving.stream()
                    .filter(other -> other.sizeBytes() >= largest.sizeBytes())
                    .count()
                < maxCount
        ? largest
        : null;
  }

  private SequencedSet<Candidate> selectSet(Candidate candidate) {
    if (candidate.sizeBytes() <= MAX_RUN_RESOURCE_BYTES) {
      return runCandidates;
    }
    return isSmall(candidate.sizeBytes()) ? otherSmallCandidates : largeCandidates;
  }

  private Deque<String> selectBusyIds(Candidate candidate) {
    if (candidate.sizeBytes() <= MAX_RUN_RESOURCE_BYTES
        && getRequestsPerSecond(candidate) < MIN_SINGLE_REQUESTS_PER_SECOND) {
      return busyRunIds;
    }
    return isSmall(candidate.sizeBytes()) ? busySmallIds : busyLargeIds;
  }

  private @Nullable Candidate peekBusy(Deque<String> busyIds) {
    while (!busyIds.isEmpty() && !candidatesById.containsKey(busyIds.getFirst())) {
      busyIds.removeFirst();
    }
    return busyIds.isEmpty() ? null : candidatesById.get(busyIds.getFirst());
  }
}
