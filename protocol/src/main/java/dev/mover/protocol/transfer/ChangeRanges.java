package dev.mover.protocol.transfer;

import dev.mover.protocol.GetChangesResponse;
import dev.mover.protocol.GetChangesResponseOrBuilder;

/** The predicates on a source's changes that both sides of a move evaluate. */
public final class ChangeRanges {
  /** A response of this size is committed about as quickly as an empty one. */
  private static final int SMALL_REMAINDER_BYTES = 256 << 10;

  private static final int SMALL_REMAINDER_CHANGE_COUNT = 64;

  private static final long MIN_SKIPPED_BYTES = 64 << 20;

  private ChangeRanges() {}

  /** Returns whether {@code changes} reach the source's version. */
  public static boolean isComplete(GetChangesResponse changes) {
    return changes.hasRange() && changes.getRemainingBytes() == 0;
  }

  public static boolean isSmallRemainder(GetChangesResponse changes) {
    return isComplete(changes)
        && changes.getSerializedSize() <= SMALL_REMAINDER_BYTES
        && changes.getRange().getChangesCount() <= SMALL_REMAINDER_CHANGE_COUNT;
  }

  /** Returns whether overwrites have made the changes far larger than another bulk copy. */
  public static boolean exceedsBulkCopy(GetChangesResponseOrBuilder changes) {
    return changes.getRemainingBytes() > Math.max(2 * changes.getSizeBytes(), MIN_SKIPPED_BYTES);
  }
}
