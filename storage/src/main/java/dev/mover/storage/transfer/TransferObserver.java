package dev.mover.storage.transfer;

import java.io.IOException;

/** Follows one restore, and may slow or stop it. */
interface TransferObserver {
  /** Called after each read. Blocks to limit bandwidth, and throws to cancel the restore. */
  void recordReceivedBytes(int byteCount) throws IOException;

  /**
   * Returns whether {@link #recordReceivedBytes} may block, so that data must not be sent early.
   */
  default boolean limitsBandwidth() {
    return false;
  }

  /** See {@link SnapshotSource#reportRemainder}. */
  default void recordRemainder(long remainingBytes) {}
}
