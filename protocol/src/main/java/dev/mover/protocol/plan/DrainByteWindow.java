package dev.mover.protocol.plan;

import java.time.Duration;

/**
 * The bytes that a drain's large moves may have outstanding: what the drain has recently copied in
 * {@link #HORIZON}. While each move is limited by its own path, more moves raise that rate and with
 * it the window. Once the source is the limit, the window stays. Not thread-safe.
 */
final class DrainByteWindow {
  /** A move counts at most this, since it transfers only a part of a large resource at a time. */
  static final long MAX_BYTES_PER_MOVE = 64 << 20;

  /** Enough for several destinations to receive at once. */
  static final long MIN_SIZE_BYTES = 8 * MAX_BYTES_PER_MOVE;

  private static final Duration HORIZON = Duration.ofSeconds(2);

  /** A move reports its progress about once a second. */
  private static final Duration RATE_PERIOD = Duration.ofSeconds(2);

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

  private long getSizeBytes(long maxBytesPerSecond) {
    double sizeBytes =
        Math.max(MIN_SIZE_BYTES, copiedBytesInPeriod * HORIZON.toMillis() / RATE_PERIOD.toMillis());
    if (maxBytesPerSecond > 0) {
      // With few moves, each has enough of the limit to outrun its writers.
      sizeBytes = Math.min(sizeBytes, (double) maxBytesPerSecond * HORIZON.toSeconds());
    }
    return (long) sizeBytes;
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
