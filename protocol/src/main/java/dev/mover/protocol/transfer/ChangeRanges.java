package dev.mover.protocol.transfer;

import dev.mover.protocol.Attributes;
import dev.mover.protocol.Change;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.GetChangesResponse;
import dev.mover.protocol.namespace.Copies;
import java.util.List;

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

  /**
   * Returns the attributes for the {@code changes} of {@code source} after {@code baseVersion}.
   * Recover can activate the destination at their end, so the last import must not be a later one.
   * The other attributes describe no content, and are the latest.
   */
  public static Attributes computeAttributes(
      CopyRecord source, long baseVersion, List<Change> changes) {
    long endVersion = baseVersion + changes.size();
    if (endVersion == source.getVersion() || !source.getAttributes().hasLastImport()) {
      return source.getAttributes();
    }
    return changes.reversed().stream()
        .filter(Change::hasAttributes)
        .findFirst()
        .map(
            change ->
                source.getAttributes().toBuilder()
                    .setLastImport(change.getAttributes().getLastImport())
                    .build())
        .orElseGet(() -> Copies.invalidateLastImport(source, endVersion));
  }

  public static boolean isSmallRemainder(GetChangesResponse changes) {
    return isComplete(changes)
        && changes.getSerializedSize() <= SMALL_REMAINDER_BYTES
        && changes.getRange().getChangesCount() <= SMALL_REMAINDER_CHANGE_COUNT;
  }
}
