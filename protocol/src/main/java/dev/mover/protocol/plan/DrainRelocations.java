package dev.mover.protocol.plan;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * Finds the move that would end a drain much later than its repetition with another destination. A
 * resource is relocated at most once. Not thread-safe.
 */
final class DrainRelocations {
  private static final Duration MIN_TRANSFER_TIME = Duration.ofSeconds(5);

  /** The time to abort a move, and to start the next. */
  private static final double RESTART_SECONDS = 2;

  /** Rates vary, so a relocation must promise to shorten the rest of the drain by this factor. */
  private static final double MIN_GAIN_FACTOR = 2;

  /** Bounds the bytes that are sent twice, as a fraction of the drain's. */
  private static final double MAX_REPEATED_FRACTION = 0.1;

  private static final double SAMPLE_WEIGHT = 0.3;

  private record Relocation(String moveId, String slowDestination) {}

  /** The moving average of the rate of one move. */
  private final Map<String, Double> bytesPerSecondByDestination = new HashMap<>();

  private final Map<String, Relocation> relocationsByResourceId = new HashMap<>();
  private long copiedBytes;
  private long repeatedBytes;

  /** Follows {@link DrainMove#recordRound}. */
  void recordProgress(DrainMove move, long addedBytes) {
    copiedBytes += addedBytes;
    if (DrainMove.isBulk(move.getCandidate())) {
      bytesPerSecondByDestination.merge(
          move.getDestination(),
          move.getBytesPerSecond(),
          (average, sample) -> average + SAMPLE_WEIGHT * (sample - average));
    }
  }

  /**
   * Returns a move to abort.
   *
   * @param hasSpace selects the destinations that have space for a move's resource
   */
  Optional<DrainMove> selectMove(
      Collection<DrainMove> moves,
      long queuedBytes,
      Duration drainAge,
      BiPredicate<DrainMove, String> hasSpace) {
    long remainingBytes =
        queuedBytes + moves.stream().mapToLong(DrainMove::getRemainingBytes).sum();
    double drainBytesPerSecond =
        1e3 * (double) copiedBytes / (double) Math.max(1, drainAge.toMillis());
    for (DrainMove move : moves) {
      if (!mayRepeat(move, copiedBytes + remainingBytes)) {
        continue;
      }
      double repetitionSeconds =
          RESTART_SECONDS
              + (double) move.getCandidate().sizeBytes()
                  / findMedianOtherRate(move, name -> hasSpace.test(move, name));
      // The other slow moves may be relocated too, so they count at the rate of the whole drain.
      double otherSeconds =
          (double) (remainingBytes - move.getRemainingBytes()) / drainBytesPerSecond;
      if ((double) move.getRemainingBytes() / move.getBytesPerSecond()
          > MIN_GAIN_FACTOR * Math.max(repetitionSeconds, otherSeconds)) {
        repeatedBytes += move.getTransferredBytes();
        relocationsByResourceId.put(
            move.getCandidate().resourceId(), new Relocation(move.getId(), move.getDestination()));
        return Optional.of(move);
      }
    }
    return Optional.empty();
  }

  boolean isRelocated(DrainMove move) {
    Relocation relocation = relocationsByResourceId.get(move.getCandidate().resourceId());
    return relocation != null && relocation.moveId().equals(move.getId());
  }

  /** Returns the destination that the resource has been taken from, or an empty string. */
  String getSlowDestination(String resourceId) {
    Relocation relocation = relocationsByResourceId.get(resourceId);
    return relocation == null ? "" : relocation.slowDestination();
  }

  private boolean mayRepeat(DrainMove move, long drainBytes) {
    return DrainMove.isBulk(move.getCandidate())
        && move.getRemainingBytes() > 0
        && move.getTransferTime().compareTo(MIN_TRANSFER_TIME) >= 0
        && !relocationsByResourceId.containsKey(move.getCandidate().resourceId())
        && (double) (repeatedBytes + move.getTransferredBytes())
            <= MAX_REPEATED_FRACTION * (double) drainBytes;
  }

  /**
   * Returns 0 if no other destination has a known rate. The best of many noisy rates would promise
   * a gain that the repetition does not get.
   */
  private double findMedianOtherRate(DrainMove move, Predicate<String> hasSpace) {
    double[] rates =
        bytesPerSecondByDestination.entrySet().stream()
            .filter(entry -> !entry.getKey().equals(move.getDestination()))
            .filter(entry -> hasSpace.test(entry.getKey()))
            .mapToDouble(Map.Entry::getValue)
            .sorted()
            .toArray();
    return rates.length == 0 ? 0 : rates[rates.length / 2];
  }
}
