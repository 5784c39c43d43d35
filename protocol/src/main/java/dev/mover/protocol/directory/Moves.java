package dev.mover.protocol.directory;

import dev.mover.protocol.MoveRecord;

/** Predicates on move records. */
public final class Moves {
  /** Enough for the moves of small resources to share commits and file system syncs. */
  public static final int DEFAULT_DRAIN_CONCURRENCY = 256;

  private Moves() {}

  /** Returns whether a coordinator still has to drive {@code move}. */
  public static boolean isUnfinished(MoveRecord move) {
    return switch (move.getState()) {
      case QUEUED, COPYING, HELD, CUTOVER -> true;
      case SWITCHED, COMPLETED, ABORTED, DIVERGED, STATE_UNSPECIFIED, UNRECOGNIZED -> false;
    };
  }

  /** Returns whether {@code move} is neither committed nor aborted. */
  public static boolean isOpen(MoveRecord move) {
    return isUnfinished(move) && !move.getCommitted();
  }
}
