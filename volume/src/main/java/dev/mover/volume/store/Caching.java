package dev.mover.volume.store;

import dev.mover.runtime.background.BackgroundScheduler;

/** Whether data passes through the page cache. */
enum Caching {
  BUFFERED,
  DIRECT,
  /** Direct, and through {@link BackgroundScheduler} so that it does not delay the log. */
  BULK;

  /** Below this length, a device round trip costs more than the page cache does. */
  private static final int MIN_DIRECT_BYTES = 128 << 10;

  static Caching forBulkTransfer(ChunkRange range) {
    return range.getLengthBytes() >= MIN_DIRECT_BYTES ? BULK : BUFFERED;
  }

  static Caching forClientAccess(ChunkRange range) {
    return range.getLengthBytes() >= MIN_DIRECT_BYTES ? DIRECT : BUFFERED;
  }
}
