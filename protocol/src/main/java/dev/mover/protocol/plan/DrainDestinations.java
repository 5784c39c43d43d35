package dev.mover.protocol.plan;

import dev.mover.protocol.MoveProgress;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NamespaceStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The backlog of each destination of a drain: its inbound moves, those of other drains and of
 * operators included, multiplied by how much longer its moves have taken than equal ones elsewhere.
 * Not thread-safe.
 */
final class DrainDestinations {
  /** A move occupies several threads of its destination's leader. */
  static final int MAX_MOVE_COUNT = 256;

  /** A destination counts as slow only beyond this multiple of the usual duration. */
  private static final double SLOWNESS_TOLERANCE = 1.5;

  /**
   * One move that waits for another reason, such as its writers, must not exclude a destination.
   */
  private static final double MAX_LOG_RATIO = Math.log(16);

  private static final double SAMPLE_WEIGHT = 0.3;
  private static final double REFERENCE_SAMPLE_WEIGHT = 0.05;

  /** A destination that gets no move yields no sample, so its slowness must expire. */
  private static final double SLOWNESS_DECAY_PER_REFRESH = 0.97;

  private static final class Load {
    long moveCount;
    long sizeBytes;
    long remainingBytes;

    void addMove(int sign, long moveSizeBytes, long moveRemainingBytes) {
      moveCount += sign;
      sizeBytes += sign * moveSizeBytes;
      remainingBytes += sign * moveRemainingBytes;
    }
  }

  private static final class Destination {
    final Load own = new Load();
    Load other = new Load();

    // Moving averages of the logarithm of a duration relative to the reference.
    double smallLogRatio;
    double largeLogRatio;
  }

  private final Map<String, Destination> destinations = new HashMap<>();

  /** The moving average of the logarithm of nanoseconds per byte, by the size's power of two. */
  private final Map<Integer, Double> referencesBySizeClass = new HashMap<>();

  void addMove(String namespace, long sizeBytes, long remainingBytes) {
    getDestination(namespace).own.addMove(1, sizeBytes, remainingBytes);
  }

  void removeMove(String namespace, long sizeBytes, long remainingBytes) {
    getDestination(namespace).own.addMove(-1, sizeBytes, remainingBytes);
  }

  /** Replaces the open moves that are not the drain's own. Call this about once a second. */
  void refreshOtherMoves(List<MoveRecord> moves) {
    for (Destination destination : destinations.values()) {
      destination.other = new Load();
      destination.smallLogRatio *= SLOWNESS_DECAY_PER_REFRESH;
      destination.largeLogRatio *= SLOWNESS_DECAY_PER_REFRESH;
    }
    for (MoveRecord move : moves) {
      MoveProgress progress = move.getProgress();
      long remainingBytes = Math.max(0, progress.getTotalBytes() - progress.getTransferredBytes());
      getDestination(move.getDestination().getNamespace())
          .other
          .addMove(1, remainingBytes, remainingBytes);
    }
  }

  void recordDuration(String namespace, long sizeBytes, Duration duration) {
    long costBytes = Math.max(sizeBytes, DrainQueue.MOVE_COST_BYTES);
    double sample = Math.log((double) Math.max(1, duration.toNanos()) / (double) costBytes);
    boolean isSmall = DrainQueue.isSmall(sizeBytes);
    int sizeClass = isSmall ? 0 : Long.SIZE - Long.numberOfLeadingZeros(sizeBytes);
    double reference = referencesBySizeClass.getOrDefault(sizeClass, sample);
    double logRatio = Math.clamp(sample - reference, -MAX_LOG_RATIO, MAX_LOG_RATIO);
    referencesBySizeClass.put(sizeClass, reference + REFERENCE_SAMPLE_WEIGHT * logRatio);
    Destination destination = getDestination(namespace);
    if (isSmall) {
      destination.smallLogRatio += SAMPLE_WEIGHT * (logRatio - destination.smallLogRatio);
    } else {
      destination.largeLogRatio += SAMPLE_WEIGHT * (logRatio - destination.largeLogRatio);
    }
  }

  boolean hasCapacity(String namespace) {
    return getDestination(namespace).own.moveCount < MAX_MOVE_COUNT;
  }

  /** Returns the backlog of {@code namespace} with a new move, or infinity if it takes no more. */
  double computeBacklog(String namespace, long sizeBytes) {
    Destination destination = getDestination(namespace);
    if (destination.own.moveCount >= MAX_MOVE_COUNT) {
      return Double.POSITIVE_INFINITY;
    }
    if (DrainQueue.isSmall(sizeBytes)) {
      return (destination.own.moveCount + destination.other.moveCount + 1)
          * computeSlowness(destination.smallLogRatio);
    }
    return (destination.own.remainingBytes + destination.other.remainingBytes + sizeBytes)
        * computeSlowness(Math.max(destination.smallLogRatio, destination.largeLogRatio));
  }

  /** A status is seconds old and most moves take milliseconds, so its move count is replaced. */
  NamespaceStatus addPendingLoad(NamespaceStatus status) {
    Destination destination = getDestination(status.getRecord().getName());
    return status.toBuilder()
        .setRecord(
            status.getRecord().toBuilder()
                .setInboundMoveCount(destination.own.moveCount + destination.other.moveCount))
        .setFreeBytes(
            status.getFreeBytes() - destination.own.sizeBytes - destination.other.sizeBytes)
        .build();
  }

  private static double computeSlowness(double logRatio) {
    return logRatio <= 0 ? 1 : Math.max(1, Math.exp(logRatio) / SLOWNESS_TOLERANCE);
  }

  private Destination getDestination(String namespace) {
    return destinations.computeIfAbsent(namespace, _ -> new Destination());
  }
}
