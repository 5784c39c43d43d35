package dev.mover.protocol.transfer;

import dev.mover.protocol.RestoreProgress;
import java.util.SortedMap;

/** The end of a bulk copy, or of one attempt at it. */
public sealed interface BulkCopyOutcome {
  /**
   * A success.
   *
   * @param members the result of each voter that holds a checked, durable replica, by node id. They
   *     are a majority of {@code voterCount}
   */
  record Copied(SortedMap<String, RestoreProgress> members, int voterCount)
      implements BulkCopyOutcome {}

  record Failed(TransferFailure failure) implements BulkCopyOutcome {}
}
