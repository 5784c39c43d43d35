package dev.mover.protocol.directory;

import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.StorageReport;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/**
 * Chooses namespaces for new copies by free space and load. Not thread-safe.
 *
 * <p>A namespace's weight is its usable free space, divided by one plus its write rate relative to
 * the mean. Each choice takes the namespace with the fewest pending copies per unit of weight,
 * where inbound moves and this object's earlier choices are pending. A burst is thus spread in
 * proportion to the weights. Namespaces within 5% of the best are ranked by resource count, so that
 * single choices from fresh reports spread too.
 */
public final class Placement {
  private static final double RESERVED_CAPACITY_FRACTION = 0.02;
  private static final double COST_TOLERANCE = 1.05;

  /** Write rates far below this one have little effect on the weight. */
  private static final double BASE_WRITES_PER_SECOND = 100;

  private static final class Candidate {
    final NamespaceStatus status;
    final String name;
    final long freeReplicaCount;
    long usableBytes;
    long chosenCount;

    /** As of the latest choice. */
    double cost;

    Candidate(NamespaceStatus status) {
      this.status = status;
      this.name = status.getRecord().getName();
      this.usableBytes = getUsableBytes(status);
      this.freeReplicaCount =
          status.getReportsList().stream()
              .filter(StorageReport::hasFreeReplicaCount)
              .mapToLong(StorageReport::getFreeReplicaCount)
              .min()
              .orElse(Long.MAX_VALUE);
    }

    long getResourceCount() {
      return status.getRecord().getResourceCount() + getPendingCount();
    }

    long getPendingCount() {
      return status.getRecord().getInboundMoveCount() + chosenCount;
    }
  }

  private final List<Candidate> candidates;
  private final double referenceWritesPerSecond;

  /** Considers those of {@code namespaces} that are OPEN, available and fully replicated. */
  public Placement(List<NamespaceStatus> namespaces) {
    candidates =
        namespaces.stream()
            .filter(
                status ->
                    status.getAvailable()
                        && Redundancy.ofNamespace(status).isFull()
                        && status.getRecord().getState() == NamespaceRecord.State.OPEN)
            .map(Candidate::new)
            .toList();
    referenceWritesPerSecond =
        BASE_WRITES_PER_SECOND
            + candidates.stream()
                .mapToDouble(candidate -> candidate.status.getWritesPerSecond())
                .average()
                .orElse(0);
  }

  /** Returns the free space that placement may fill. The rest is left to existing resources. */
  public static long getUsableBytes(NamespaceStatus status) {
    return Math.max(
        0, status.getFreeBytes() - (long) (status.getCapacityBytes() * RESERVED_CAPACITY_FRACTION));
  }

  /** Returns whether the namespaces together have {@code sizeBytes} and inodes for the copies. */
  public boolean hasTotalSpace(long sizeBytes, long copyCount) {
    return candidates.stream().mapToDouble(candidate -> candidate.usableBytes).sum() > sizeBytes
        && candidates.stream().mapToDouble(candidate -> candidate.freeReplicaCount).sum()
            >= copyCount;
  }

  /**
   * Returns an {@code eligible} namespace that may hold {@code name}, with more than {@code
   * sizeBytes} of usable space and inodes for another copy.
   */
  public Optional<String> chooseNamespace(String name, long sizeBytes, Predicate<String> eligible) {
    return chooseForCopies(name, sizeBytes, 1, eligible);
  }

  /**
   * Like {@link #chooseNamespace}, for {@code copyCount} copies with {@code sizeBytes} together.
   */
  public Optional<String> chooseForCopies(
      String name, long sizeBytes, int copyCount, Predicate<String> eligible) {
    return chooseCandidate(
        name,
        sizeBytes,
        copyCount,
        candidate ->
            eligible.test(candidate.name)
                ? candidate.getPendingCount() + 1
                : Double.POSITIVE_INFINITY);
  }

  /**
   * Like {@link #chooseNamespace}, with {@code backlogs} in place of the counts of pending copies.
   * A backlog includes the new copy, and is infinite for a namespace that is not eligible.
   */
  public Optional<String> chooseByBacklog(
      String name, long sizeBytes, ToDoubleFunction<String> backlogs) {
    return chooseCandidate(name, sizeBytes, 1, candidate -> backlogs.applyAsDouble(candidate.name));
  }

  private Optional<String> chooseCandidate(
      String name, long sizeBytes, int copyCount, ToDoubleFunction<Candidate> backlogs) {
    double minCost = Double.POSITIVE_INFINITY;
    for (Candidate candidate : candidates) {
      boolean fits =
          candidate.usableBytes > sizeBytes
              && candidate.getPendingCount() + copyCount <= candidate.freeReplicaCount
              && PlacementRules.permitsName(candidate.status.getRecord(), name);
      double load = 1 + candidate.status.getWritesPerSecond() / referenceWritesPerSecond;
      candidate.cost =
          fits
              ? backlogs.applyAsDouble(candidate) * load / candidate.usableBytes
              : Double.POSITIVE_INFINITY;
      minCost = Math.min(minCost, candidate.cost);
    }
    Candidate chosen = null;
    for (Candidate candidate : candidates) {
      if (Double.isFinite(candidate.cost)
          && candidate.cost <= COST_TOLERANCE * minCost
          && (chosen == null || candidate.getResourceCount() < chosen.getResourceCount())) {
        chosen = candidate;
      }
    }
    if (chosen == null) {
      return Optional.empty();
    }
    chosen.usableBytes -= sizeBytes;
    chosen.chosenCount += copyCount;
    return Optional.of(chosen.name);
  }
}
