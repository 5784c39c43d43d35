package dev.mover.protocol.directory;

import dev.mover.protocol.DrainRecord;

/** Predicates on drain records. */
public final class Drains {
  private Drains() {}

  /** Returns whether only the evidence from the namespace's own log and disks is missing. */
  public static boolean awaitsConfirmation(DrainRecord drain) {
    return DrainProgress.isUnfinished(drain)
        && drain.getNeedsConfirmation()
        && drain.getRemainingCount() == 0
        && drain.getActiveCount() == 0;
  }
}
