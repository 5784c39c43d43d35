package dev.mover.runtime.background;

import dev.mover.runtime.background.BackgroundScheduler.DiskOperation;
import java.io.IOException;

/**
 * Describes the disk operations for one piece of a transfer to the {@link BackgroundScheduler}.
 * journal/critical-moves.md has the reasons.
 *
 * @param isSent whether the piece is read for another node, instead of written
 * @param isCritical whether its move may be the last of a drain. Cheap operations then do not pass
 *     it
 */
public record PieceWork(boolean isSent, boolean isCritical) {
  /** Sending costs a node's clients far less than the small moves that share their limit. */
  private static final int SENT_COST_DIVISOR = 8;

  private static final PieceWork ORDINARY = new PieceWork(false, false);
  private static final ScopedValue<PieceWork> CURRENT = ScopedValue.newInstance();

  /** Applies this description to the disk operations of the current thread in {@code operation}. */
  public <T> T runOperation(DiskOperation<T> operation) throws IOException {
    return ScopedValue.where(CURRENT, this).call(operation::runOperation);
  }

  static PieceWork getCurrent() {
    return CURRENT.orElse(ORDINARY);
  }

  /** Returns {@code diskWork} as the {@link WorkRateQueue} counts it. */
  Work applyDiscount(Work diskWork) {
    return isSent && !diskWork.isMetadata()
        ? Work.createTransfer(diskWork.amount() / SENT_COST_DIVISOR)
        : diskWork;
  }
}
