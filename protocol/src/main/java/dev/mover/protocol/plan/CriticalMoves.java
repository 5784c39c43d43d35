package dev.mover.protocol.plan;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * Selects the moves that may end after the rest of their drain. One move's rate is limited by one
 * destination, so it cannot catch up once the others have ended.
 */
final class CriticalMoves {
  /** More would only compete with each other, and lengthen the source's queues. */
  private static final int MAX_COUNT = 4;

  /**
   * A move that needs less than this can catch up later. Until then it must not delay the busy
   * resources, whose clients use the source's links.
   */
  private static final double MIN_REQUIRED_BYTES_PER_SECOND = 32 << 20;

  /** A move should end this much sooner than the drain, since its read-back follows. */
  private static final double RATE_MARGIN_FACTOR = 2;

  private CriticalMoves() {}

  /** {@code drainBytesPerSecond} is the recent rate of all {@code moves} together. */
  static List<DrainMove> selectMoves(
      Collection<DrainMove> moves, long queuedBytes, double drainBytesPerSecond) {
    long remainingBytes =
        queuedBytes + moves.stream().mapToLong(DrainMove::getRemainingBytes).sum();
    double drainSeconds = (double) remainingBytes / drainBytesPerSecond;
    return moves.stream()
        .filter(move -> DrainMove.isBulk(move.getCandidate()))
        .filter(move -> move.getRemainingBytes() / drainSeconds > MIN_REQUIRED_BYTES_PER_SECOND)
        .filter(
            move ->
                move.getBytesPerSecond()
                    < RATE_MARGIN_FACTOR * move.getRemainingBytes() / drainSeconds)
        .sorted(Comparator.comparingLong(DrainMove::getRemainingBytes).reversed())
        .limit(MAX_COUNT)
        .toList();
  }
}
