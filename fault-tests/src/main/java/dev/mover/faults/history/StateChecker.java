package dev.mover.faults.history;

import com.google.common.base.Splitter;
import dev.mover.faults.history.Violation.Promise;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Judges observations of a healed cluster. */
public final class StateChecker {
  public static final int REPLICA_COUNT = 3;

  private StateChecker() {}

  public static Optional<Violation> checkMove(String state, String description) {
    return switch (state) {
      case "COMPLETED", "ABORTED" -> Optional.empty();
      case "DIVERGED" ->
          Optional.of(
              new Violation(
                  Promise.GUARDED_DELETION, "an unmodified old copy is DIVERGED: " + description));
      default ->
          Optional.of(new Violation(Promise.MOVES_END, "a move has not ended: " + description));
    };
  }

  /** Checks that no move is half applied: exactly one copy remains, and it is ACTIVE. */
  public static Optional<Violation> checkCopies(String name, List<String> copyStates) {
    return copyStates.equals(List.of("ACTIVE"))
        ? Optional.empty()
        : Optional.of(
            new Violation(
                Promise.SINGLE_WRITER, name + " has copies " + copyStates + "; expected [ACTIVE]"));
  }

  /** {@code replicaContents} maps the path of each replica to its content or its read error. */
  public static Optional<Violation> checkReplicas(
      String name, String servedContent, Map<String, String> replicaContents) {
    return List.copyOf(replicaContents.values())
            .equals(Collections.nCopies(REPLICA_COUNT, servedContent))
        ? Optional.empty()
        : Optional.of(
            new Violation(
                Promise.EQUAL_REPLICAS,
                "%s serves %s, but its replicas hold %s"
                    .formatted(name, servedContent, replicaContents)));
  }

  /** Checks the log of a node whose files no fault has modified. */
  public static List<Violation> checkLog(String nodeId, String log) {
    return checkLog(nodeId, log, List.of());
  }

  /**
   * Returns the halts that no failpoint caused, and the reports of damage outside {@code
   * corruptedCopyIds}.
   */
  public static List<Violation> checkLog(
      String nodeId, String log, Collection<String> corruptedCopyIds) {
    List<Violation> violations = new ArrayList<>();
    // A message extends to the next line that begins with a timestamp.
    for (String message : Splitter.onPattern("\n(?=\\d)").split(log)) {
      if (message.contains("failpoint ")) {
        continue;
      }
      if (message.contains("Halting: ")
          || message.contains("OutOfMemoryError")
          || message.contains("A fatal error")) {
        violations.add(new Violation(Promise.NO_UNEXPECTED_EXIT, nodeId + ": " + message));
      } else if ((message.contains(" is DAMAGED: ") || message.contains(" is UNREADABLE: "))
          && corruptedCopyIds.stream().noneMatch(id -> message.contains(id + " is "))) {
        violations.add(new Violation(Promise.EQUAL_REPLICAS, nodeId + ": " + message));
      }
    }
    return violations;
  }
}
