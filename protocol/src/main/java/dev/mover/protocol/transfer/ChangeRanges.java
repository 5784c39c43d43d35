package dev.mover.protocol.transfer;

import dev.mover.protocol.GetChangesResponse;

/** The predicates on a source's changes that both sides of a move evaluate. */
public final class ChangeRanges {
  /** A response of this size is committed about as quickly as an empty one. */
  private static final int SMALL_REMAINDER_BYTES = 256 << 10;

  private static final int SMALL_REMAINDER_CHANGE_COUNT = 64;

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
}
