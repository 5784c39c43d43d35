package dev.mover.protocol.plan;

import dev.mover.protocol.SentPieces;
import java.time.Duration;

/**
 * The bytes that a drain's large moves may have outstanding: at least what the drain has recently
 * copied in {@link #HORIZON}. While most pieces leave the source without a queue, the destinations
 * are the limit, and the window grows to use more of them. Not thread-safe.
 */
final class DrainByteWindow {
  /** A move counts at most this, since it transfers only a part of a large resource at a time. */
  static final long MAX_BYTES_PER_MOVE = 64 << 20;

  /** Enough for several destinations to receive at once. */
  static final long MIN_SIZE_BYTES = 8 * MAX_BYTES_PER_MOVE;

  private static final Duration HORIZON = Duration.ofSeconds(2);

  /** A move reports its progress about once a second. */
  private static final Duration RATE_PERIOD = Duration.ofSeconds(2);

  /** With more, a destination would only divide its rate among its moves. */
  private static final long MAX_BYTES_PER_DESTINATION = 2 * MAX_BYTES_PER_MOVE;

  // For each report of the source, which come four times a second.
  private static final double GROWTH_FACTOR = 1.25;
  private static final double REDUCTION_FACTOR = 0.9;

  private double probedSizeBytes = MIN_SIZE_BYTES;
  private boolean isSourceSaturated;
  private double copiedBytesInPeriod;
  private Duration lastUpdateAge = Duration.ZERO;
  private long outstandingBytes;
  private int moveCount;

  /** Returns whether another large move may start. {@code maxBytesPerSecond} is 0 if unlimited. */
  boolean hasCapacity(long maxBytesPerSecond) {
    return moveCount < 2 || outstandingBytes < getSizeBytes(maxBytesPerSecond);
  }

  /** Returns how many of the largest moves fill half of the window. */
  long getHalfMoveCount(long maxBytesPerSecond) {
    return Math.ceilDiv(getSizeBytes(maxBytesPerSecond), 2 * MAX_BYTES_PER_MOVE);
  }

  /** Returns the recent rate of all large moves. */
  double getBytesPerSecond() {
    return copiedBytesInPeriod / RATE_PERIOD.toSeconds();
  }

  private long getSizeBytes(long maxBytesPerSecond) {
    double sizeBytes = Math.max(probedSizeBytes, getBytesPerSecond() * HORIZON.toSeconds());
    if (maxBytesPerSecond > 0) {
      // With few moves, each has enough of the limit to outrun its writers.
      sizeBytes = Math.min(sizeBytes, (double) maxBytesPerSecond * HORIZON.toSeconds());
    }
    return (long) sizeBytes;
  }

  /** Takes the pieces that the source has sent since the previous call. */
  void recordSentPieces(SentPieces pieces, int destinationCount) {
    if (pieces.getPromptCount() + pieces.getDelayedCount() == 0) {
      return;
    }
    isSourceSaturated = pieces.getDelayedCount() > pieces.getPromptCount();
    double sizeBytes =
        isSourceSaturated
            ? REDUCTION_FACTOR * probedSizeBytes
            : Math.max(
                probedSizeBytes,
                GROWTH_FACTOR * Math.min(probedSizeBytes, (double) outstandingBytes));
    probedSizeBytes =
        Math.max(
            MIN_SIZE_BYTES,
            Math.min(sizeBytes, (double) destinationCount * MAX_BYTES_PER_DESTINATION));
  }

  boolean isSourceSaturated() {
    return isSourceSaturated;
  }

  void addMove(long remainingBytes) {
    moveCount++;
    outstandingBytes += computeWeight(remainingBytes);
  }

  void removeMove(long remainingBytes) {
    moveCount--;
    outstandingBytes -= computeWeight(remainingBytes);
  }

  /** Takes {@code byteCount} more bytes that were copied by {@code drainAge}. */
  void recordCopiedBytes(long byteCount, Duration drainAge) {
    double periodCount =
        (double) drainAge.minus(lastUpdateAge).toNanos() / (double) RATE_PERIOD.toNanos();
    copiedBytesInPeriod = copiedBytesInPeriod * Math.exp(-periodCount) + byteCount;
    lastUpdateAge = drainAge;
  }

  private static long computeWeight(long remainingBytes) {
    return Math.clamp(remainingBytes, DrainQueue.MOVE_COST_BYTES, MAX_BYTES_PER_MOVE);
  }
}
