package dev.mover.runtime.background;

/**
 * One request for admission to a resource.
 *
 * @param amount the estimated cost in the resource's first dimension
 * @param isMetadata whether it causes an unknown number of disk operations, instead of one
 * @param entersWindow whether it counts as in flight until it is reported as finished
 */
record Work(long amount, boolean isMetadata, boolean entersWindow) {
  /** Returns work whose whole cost is {@code amount}, and whose end is not reported. */
  static Work createCharge(long amount) {
    return new Work(amount, /* isMetadata= */ false, /* entersWindow= */ false);
  }

  static Work createTransfer(long byteCount) {
    return new Work(byteCount, /* isMetadata= */ false, /* entersWindow= */ true);
  }

  static Work createMetadataWork(boolean entersWindow) {
    return new Work(0, /* isMetadata= */ true, entersWindow);
  }
}
