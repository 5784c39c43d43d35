package dev.mover.protocol.directory;

import dev.mover.protocol.MoveRecord;

/** Predicates on move records. */
public final class Moves {
  /** A ceiling: a drain's windows keep it to what the nodes sustain. */
  public static final int DEFAULT_DRAIN_CONCURRENCY = 2_048;

  /** The default in a StartDrain below feature level 4. */
  static final int RELEASE_0_3_DRAIN_CONCURRENCY = 256;

  private Moves() {}

  /** Returns whether a coordinator still has to drive {@code move}. */
  public static boolean isUnfinished(MoveRecord move) {
    return switch (move.getState()) {
      case QUEUED, COPYING, HELD, CUTOVER -> true;
      case SWITCHED, COMPLETED, ABORTED, DIVERGED, STATE_UNSPECIFIED, UNRECOGNIZED -> false;
    };
  }

  /** Returns the latest recorded time that does not follow the Seal of {@code move}. */
  public static long getSealTimeBoundMillis(MoveRecord move) {
    long firstPauseAtMillis = move.getProgress().getFirstPauseAtMillis();
    if (firstPauseAtMillis != 0) {
      return firstPauseAtMillis;
    }
    // A move that a directory rebuild has restored is created after its switch.
    return move.getSwitchedAtMillis() == 0
        ? move.getCreatedAtMillis()
        : Math.min(move.getCreatedAtMillis(), move.getSwitchedAtMillis());
  }

  /** Returns whether {@code move} is neither committed nor aborted. */
  public static boolean isOpen(MoveRecord move) {
    return isUnfinished(move) && !move.getCommitted();
  }
}
