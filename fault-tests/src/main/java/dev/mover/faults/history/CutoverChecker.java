package dev.mover.faults.history;

import dev.mover.faults.history.Operation.Fault;
import dev.mover.faults.history.Operation.Pause;
import dev.mover.faults.history.Violation.Promise;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Checks and counts the pauses and roll-forwards that a run has observed. */
public final class CutoverChecker {
  private static final long MAX_PAUSE_MICROS = TimeUnit.SECONDS.toMicros(20);

  /** Covers the scheduling delays of a host that runs every node. */
  private static final long TOLERANCE_MICROS = TimeUnit.SECONDS.toMicros(2);

  private CutoverChecker() {}

  static void checkCalls(List<Call> calls, Consumer<Violation> violations) {
    for (Call call : calls) {
      if (!(call.operation() instanceof Pause pause)) {
        continue;
      }
      listWrites(calls, call)
          .filter(write -> write.outcome() == Outcome.OK)
          .filter(
              write ->
                  call.startMicros() < write.startMicros() && write.endMicros() < call.endMicros())
          .findFirst()
          .map(
              write ->
                  new Violation(Promise.SINGLE_WRITER, write + " was acknowledged during " + call))
          .ifPresent(violations);
      if (isOverdue(call, pause, calls)) {
        violations.accept(new Violation(Promise.BOUNDED_PAUSE, "a pause did not expire: " + call));
      }
    }
  }

  /** Returns how often each kind of cutover event occurred. */
  public static Map<String, Long> countEvents(List<Call> calls) {
    Map<String, Long> counts = new TreeMap<>();
    for (Call call : calls) {
      if (call.operation() instanceof Operation.RollForward) {
        counts.merge("ROLL_FORWARD", 1L, Long::sum);
      } else if (call.operation() instanceof Pause pause) {
        counts.merge("PAUSE", 1L, Long::sum);
        if (pause.expired()
            && listWrites(calls, call).anyMatch(write -> isInProgress(write, call.endMicros()))) {
          counts.merge("EXPIRY_WITH_WAITING_WRITE", 1L, Long::sum);
        }
      }
    }
    return counts;
  }

  private static boolean isInProgress(Call call, long timeMicros) {
    return call.startMicros() <= timeMicros && timeMicros <= call.endMicros();
  }

  /** A fault defers the deadline only while it lasts, or until its namespace answers again. */
  private static boolean isOverdue(Call interval, Pause pause, List<Call> calls) {
    long deadlineMicros =
        calls.stream()
            .filter(
                call ->
                    call.operation() instanceof Fault fault
                        && !Collections.disjoint(fault.nodeIds(), pause.memberIds()))
            .filter(
                fault ->
                    fault.startMicros() <= interval.endMicros()
                        && interval.startMicros() <= fault.endMicros())
            .mapToLong(fault -> Math.max(fault.endMicros(), pause.availableSinceMicros()))
            .reduce(interval.startMicros() + MAX_PAUSE_MICROS, Math::max);
    return interval.endMicros() > deadlineMicros + TOLERANCE_MICROS;
  }

  private static Stream<Call> listWrites(List<Call> calls, Call pause) {
    return calls.stream()
        .filter(call -> call.resource().equals(pause.resource()))
        .filter(
            call ->
                call.operation() instanceof Operation.RefWrite
                    || call.operation() instanceof Operation.BlockWrite
                    || call.operation() instanceof Operation.Attach);
  }
}
