package dev.mover.protocol.plan;

import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.directory.Drains;
import dev.mover.protocol.directory.Moves;
import dev.mover.protocol.directory.Placement;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The space that unfinished drains and operators' moves will fill in each namespace. A drain's
 * remaining bytes are divided among its destinations in proportion to their unclaimed space, and
 * drains with fewer destinations claim first. The claims are estimates; the directory reserves the
 * space of each move that a drain begins. Not thread-safe.
 */
public final class SpaceClaims {
  private record Demand(List<NamespaceStatus> destinations, long remainingBytes) {}

  private final Map<String, Long> claimedBytesByName = new HashMap<>();
  private final Deque<Demand> demands;

  /** Starts without a claim. */
  SpaceClaims(ClusterWork work) {
    demands =
        work.drains().stream()
            .filter(Drains::isUnfinished)
            .map(
                drain ->
                    new Demand(
                        work.listDestinations(drain),
                        Math.max(0, drain.getPlannedBytes() - drain.getMovedBytes())))
            .sorted(Comparator.comparingInt(demand -> demand.destinations().size()))
            .collect(Collectors.toCollection(ArrayDeque::new));
  }

  /** Returns the namespaces with the free space that remains after all of {@code work}. */
  public static List<NamespaceStatus> subtractAllClaims(ClusterWork work) {
    SpaceClaims claims = new SpaceClaims(work);
    claims.addOperatorMoves(work.unfinishedMoves());
    var _ = claims.addDrains(Integer.MAX_VALUE);
    return work.namespaces().stream().map(claims::subtractClaim).toList();
  }

  /**
   * Returns the bytes, by namespace, that {@code drain} leaves to drains with fewer destinations.
   */
  public static Map<String, Long> computePriorClaims(ClusterWork work, DrainRecord drain) {
    List<DrainRecord> others =
        work.drains().stream()
            .filter(other -> !other.getDestinationsList().equals(drain.getDestinationsList()))
            .toList();
    SpaceClaims claims =
        new SpaceClaims(new ClusterWork(work.namespaces(), others, List.of(), work.nowMillis()));
    var _ = claims.addDrains(work.listDestinations(drain).size() - 1);
    return claims.claimedBytesByName;
  }

  static long getRemainingBytes(MoveRecord move) {
    return Math.max(
        0, move.getProgress().getTotalBytes() - move.getProgress().getTransferredBytes());
  }

  void addOperatorMoves(List<MoveRecord> moves) {
    moves.stream()
        .filter(move -> Moves.isOpen(move) && move.getDrainId().isEmpty())
        .forEach(move -> addClaim(move.getDestination().getNamespace(), getRemainingBytes(move)));
  }

  /**
   * Adds the drains with at most {@code maxDestinationCount} destinations that are not yet added.
   * Returns their bytes that do not fit.
   */
  long addDrains(int maxDestinationCount) {
    long excessBytes = 0;
    while (!demands.isEmpty() && demands.getFirst().destinations().size() <= maxDestinationCount) {
      Demand demand = demands.removeFirst();
      long usableBytes = demand.destinations().stream().mapToLong(this::getUnclaimedBytes).sum();
      double fraction = Math.min(1, (double) demand.remainingBytes() / Math.max(1, usableBytes));
      for (NamespaceStatus status : demand.destinations()) {
        addClaim(status.getRecord().getName(), Math.round(fraction * getUnclaimedBytes(status)));
      }
      excessBytes += Math.max(0, demand.remainingBytes() - usableBytes);
    }
    return excessBytes;
  }

  void addClaim(String namespace, long sizeBytes) {
    claimedBytesByName.merge(namespace, sizeBytes, Long::sum);
  }

  long getClaimedBytes(NamespaceStatus status) {
    return claimedBytesByName.getOrDefault(status.getRecord().getName(), 0L);
  }

  NamespaceStatus subtractClaim(NamespaceStatus status) {
    return status.toBuilder().setFreeBytes(status.getFreeBytes() - getClaimedBytes(status)).build();
  }

  private long getUnclaimedBytes(NamespaceStatus status) {
    return Math.max(0, Placement.getUsableBytes(status) - getClaimedBytes(status));
  }
}
