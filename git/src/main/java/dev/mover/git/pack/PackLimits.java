package dev.mover.git.pack;

import dev.mover.storage.spi.InvalidRequestException;

/** Limits on pushed packs. docs/limits.md lists them. */
public final class PackLimits {
  public static final long MAX_PACK_BYTES = 256L << 30;
  public static final int MAX_OBJECT_COUNT = 8_000_000;
  public static final long MAX_BLOB_BYTES = 4L << 30;

  /**
   * Limits objects that are decoded in memory: commits, trees, tags, and stored deltas with their
   * bases. {@code LargeDeltaExpander} stores larger blobs whole.
   */
  public static final int MAX_DECODED_BYTES = 128 << 20;

  /** The deepest chain that git can be configured to produce. */
  public static final int MAX_DELTA_DEPTH = 4095;

  private static final long EXPANSION_ALLOWANCE_BYTES = 1L << 30;
  private static final int MAX_EXPANSION_RATIO = 4000;

  private PackLimits() {}

  /** Returns the limit on the total size of the objects in a pack of {@code packBytes}. */
  public static long getMaxExpandedBytes(long packBytes) {
    return EXPANSION_ALLOWANCE_BYTES + packBytes * MAX_EXPANSION_RATIO;
  }

  public static void checkLimit(String quantity, long value, long limit)
      throws InvalidRequestException {
    if (value > limit) {
      throw new InvalidRequestException(quantity + " is " + value + "; the limit is " + limit);
    }
  }
}
