package dev.mover.storage.transfer;

import java.io.IOException;

/** Follows one restore, and may slow or stop it. */
interface TransferObserver {
  /** Called after each read. Blocks to limit bandwidth, and throws to cancel the restore. */
  void recordReceivedBytes(int byteCount) throws IOException;

  /** See {@link SnapshotSource#reportRemainder}. */
  default void recordRemainder(long remainingBytes) {}
}
