package dev.mover.faults.history;

import dev.mover.faults.history.Violation.Promise;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Checks that damage does not remain in a current copy. */
public final class RepairChecker {
  /** Four times the run's {@code scrub.interval}. */
  public static final long REPAIR_TIMEOUT_MICROS = TimeUnit.MINUTES.toMicros(2);

  private RepairChecker() {}

  static void checkCalls(List<Call> calls, Consumer<Violation> violations) {
    calls.stream()
        .filter(call -> call.operation() instanceof Operation.Corruption)
        .filter(call -> call.endMicros() - call.startMicros() > REPAIR_TIMEOUT_MICROS)
        .map(call -> new Violation(Promise.EQUAL_REPLICAS, "a replica was not repaired: " + call))
        .forEach(violations);
  }
}
