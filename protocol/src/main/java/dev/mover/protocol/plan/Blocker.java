package dev.mover.protocol.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Why a drain or a sweep cannot continue, for an operator.
 *
 * @param command the command line that removes the cause; null if there is none
 * @param count the number of resources or copies that wait for this cause; 0 if not counted
 * @param names the names of the first of them
 */
public record Blocker(
    Kind kind, String reason, @Nullable String command, long count, List<String> names) {
  private static final int MAX_NAME_COUNT = 5;

  static final Blocker SWEEP_PENDING =
      new Blocker(
          Kind.SWEEP_PENDING,
          "old copies wait for the drain or a sweep to check and delete them",
          "mover sweep run");

  /** In the order in which an operator resolves them. */
  public enum Kind {
    NAMESPACE_LOST,
    REMOVAL_UNFINISHED,
    NO_MAJORITY,
    NO_COORDINATOR,
    MEMBER_DOWN,
    REPLICA_SHORTAGE,
    NO_DESTINATION,
    MOVE_HELD,
    MOVE_NOT_CONVERGING,
    DRAIN_PAUSED,
    DRAIN_FAILED,
    DIVERGED,
    KEPT_BY_SWEEP,
    UNEXPLAINED_DATA,
    NO_EVIDENCE,
    WINDOW_CLOSED,
    QUEUED_IN_PLAN,
    SWEEP_PENDING,
    RETENTION;

    /** Returns whether the cause ends with time, even if the operator does nothing. */
    boolean isTemporary() {
      return compareTo(WINDOW_CLOSED) >= 0;
    }
  }

  Blocker(Kind kind, String reason, @Nullable String command) {
    this(kind, reason, command, 0, List.of());
  }

  Blocker withNames(List<String> allNames) {
    return new Blocker(
        kind, reason, command, allNames.size(), allNames.stream().limit(MAX_NAME_COUNT).toList());
  }

  /** Returns the reason and the command as one line. */
  String formatLine() {
    return command == null ? reason : reason + ": `" + command + "`";
  }
}
