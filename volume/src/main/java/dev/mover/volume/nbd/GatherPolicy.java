package dev.mover.volume.nbd;

import java.time.Duration;

/**
 * Decides how long queued writes wait for others to join their batch. Not thread-safe.
 *
 * <p>A client with a deep queue gets two batches, so that one is received and decided while the
 * other is committed. More would multiply the calls and the syncs. Other writes are sent at once.
 */
final class GatherPolicy {
  /** A client replaces the writes of an acknowledged batch within this time. */
  static final Duration MAX_WAIT = Duration.ofMillis(1);

  /** With at most this many outstanding writes, none waits. */
  private static final int MAX_SHALLOW_DEPTH = 4;

  private int depth;

  boolean isBatchComplete(int queuedWriteCount, int inFlightWriteCount) {
    int currentDepth = Math.max(depth, queuedWriteCount + inFlightWriteCount);
    return currentDepth <= MAX_SHALLOW_DEPTH || queuedWriteCount >= currentDepth / 2;
  }

  /** {@code outstandingWriteCount} includes the writes of the batch that has completed. */
  void recordCompletion(int outstandingWriteCount) {
    // The replacements of the previous batch may not have arrived yet.
    depth = Math.max(outstandingWriteCount, depth - Math.ceilDiv(depth, 8));
  }
}
