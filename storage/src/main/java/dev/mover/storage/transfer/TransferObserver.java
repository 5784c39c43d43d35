package dev.mover.storage.transfer;

import dev.mover.storage.peer.BandwidthLimit;
import java.io.IOException;

/** Follows one restore, and may stop it. */
interface TransferObserver {
  /** Called after each read. Throws to cancel the restore. */
  void recordReceivedBytes(int byteCount) throws IOException;

  /** Returns the limit for a restore that opens its own snapshot. */
  default BandwidthLimit getBandwidthLimit() {
    return BandwidthLimit.getDefaultInstance();
  }

  /** See {@link SnapshotSource#reportRemainder}. */
  default void recordRemainder(long remainingBytes) {}
}
