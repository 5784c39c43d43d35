package dev.mover.faults.history;

import dev.mover.faults.history.Operation.Fault;
import dev.mover.faults.history.Violation.Promise;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Checks that a gateway without a fault of its own answers every push within its hold timeout. */
final class PauseChecker {
  private static final Duration HOLD_TIMEOUT = Duration.ofSeconds(20);

  /** Covers the upload and the scheduling delays of a host that runs every node. */
  private static final Duration TOLERANCE = Duration.ofSeconds(10);

  private PauseChecker() {}

  static void checkCalls(List<Call> calls, Consumer<Violation> violations) {
    long limitMicros = TimeUnit.MICROSECONDS.convert(HOLD_TIMEOUT.plus(TOLERANCE));
    List<Call> faults = calls.stream().filter(call -> call.operation() instanceof Fault).toList();
    calls.stream()
        .filter(call -> call.operation() instanceof Operation.RefWrite)
        // A push to the source of an import has no gateway.
        .filter(push -> !push.gateway().isEmpty())
        .filter(push -> push.endMicros() - push.startMicros() > limitMicros)
        .filter(push -> faults.stream().noneMatch(fault -> affectsGateway(fault, push)))
        .map(
            push ->
                new Violation(Promise.BOUNDED_PAUSE, "a push exceeded the hold timeout: " + push))
        .forEach(violations);
  }

  private static boolean affectsGateway(Call fault, Call push) {
    return ((Fault) fault.operation()).nodeIds().contains(push.gateway())
        && fault.startMicros() <= push.endMicros()
        && push.startMicros() <= fault.endMicros();
  }
}
