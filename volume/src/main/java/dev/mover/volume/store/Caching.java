package dev.mover.volume.store;

import dev.mover.runtime.background.BackgroundScheduler;

/** Whether data passes through the page cache. */
enum Caching {
  BUFFERED,
  DIRECT,
  /** Direct, and through {@link BackgroundScheduler} so that it does not delay the log. */
  BULK,
  /** Buffered, and through {@link BackgroundScheduler}. */
  BUFFERED_BULK,
  /** A read like {@link #BULK}, unless the page cache has the whole range. */
  CACHED_OR_BULK;

  /** Below this length, a device round trip costs more than the page cache does. */
  private static final int MIN_DIRECT_BYTES = 128 << 10;

  static Caching forBulkTransfer(ChunkRange range) {
    return range.getLengthBytes() >= MIN_DIRECT_BYTES ? BULK : BUFFERED_BULK;
  }

  static Caching forClientAccess(ChunkRange range) {
    return range.getLengthBytes() >= MIN_DIRECT_BYTES ? DIRECT : BUFFERED;
  }

  boolean isDirect() {
    return this == DIRECT || this == BULK || this == CACHED_OR_BULK;
  }

  boolean isBackground() {
    return this != BUFFERED && this != DIRECT;
  }
}
