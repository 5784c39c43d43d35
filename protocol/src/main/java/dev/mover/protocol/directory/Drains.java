package dev.mover.protocol.directory;

import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.DrainRecordOrBuilder;

/** Predicates on drain records. */
public final class Drains {
  private Drains() {}

  public static boolean isUnfinished(DrainRecordOrBuilder drain) {
    return drain.getState() == DrainRecord.State.RUNNING
        || drain.getState() == DrainRecord.State.PAUSED;
  }

  /** Returns whether {@code drain} empties its namespace, or has done so. */
  public static boolean isRetirement(DrainRecord drain) {
    return !drain.getPartial() && drain.getState() != DrainRecord.State.CANCELLED;
  }

  /** Returns whether only the evidence from the namespace's own log and disks is missing. */
  public static boolean awaitsConfirmation(DrainRecord drain) {
    return isUnfinished(drain)
        && drain.getNeedsConfirmation()
        && drain.getRemainingCount() == 0
        && drain.getActiveCount() == 0;
  }

  static DrainRecord endDrain(
      DrainRecord drain, DrainRecord.State state, String reason, long timeMillis) {
    return drain.toBuilder()
        .setState(state)
        .setFailureReason(reason)
        .setFinishedAtMillis(timeMillis)
        .build();
  }
}
