package dev.mover.faults.history;

import dev.mover.faults.history.Operation.PolicyProbe;
import dev.mover.faults.history.Operation.PolicyRead;
import dev.mover.faults.history.Operation.PolicyWrite;
import dev.mover.faults.history.Violation.Promise;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Checks that one repository's policy behaves as a register, and decides each probe. One client
 * reads and probes in turn, so a probe between two reads of one generation has met that policy.
 */
final class PolicyChecker {
  private PolicyChecker() {}

  static void checkCalls(List<Call> calls, Consumer<Violation> violations) {
    Map<Long, Call> writesByGeneration = new HashMap<>();
    for (Call call : calls) {
      if (call.operation() instanceof PolicyWrite write) {
        writesByGeneration.put(write.generation(), call);
      }
    }
    PolicyRead previous = null;
    List<Call> probes = new ArrayList<>();
    Set<Long> seenGenerations = new HashSet<>();
    for (Call call : calls) {
      if (call.operation() instanceof PolicyProbe) {
        probes.add(call);
      } else if (call.operation() instanceof PolicyRead read && call.outcome() == Outcome.OK) {
        if (!isCurrent(call, read, writesByGeneration)
            || (!read.equals(previous) && !seenGenerations.add(read.generation()))) {
          violations.accept(
              new Violation(
                  Promise.ENFORCED_POLICY, "the policy was replaced or never written: " + call));
        } else if (read.equals(previous)) {
          probes.forEach(probe -> checkProbe(probe, read).ifPresent(violations));
        }
        probes.clear();
        previous = read;
      }
    }
  }

  /** A write with an unknown outcome may take effect after later ones. */
  private static boolean isCurrent(Call call, PolicyRead read, Map<Long, Call> writesByGeneration) {
    Call write = writesByGeneration.get(read.generation());
    boolean isWritten =
        write == null
            ? read.equals(new PolicyRead(0, Set.of()))
            : write.operation().equals(new PolicyWrite(read.generation(), read.rules()))
                && !write.outcome().isRefusal()
                && write.startMicros() <= call.endMicros();
    long writtenMicros =
        write == null
            ? Long.MIN_VALUE
            : write.outcome() == Outcome.OK ? write.endMicros() : Long.MAX_VALUE;
    return isWritten
        && writesByGeneration.values().stream()
            .noneMatch(
                later ->
                    later.outcome() == Outcome.OK
                        && later.startMicros() > writtenMicros
                        && later.endMicros() < call.startMicros());
  }

  private static Optional<Violation> checkProbe(Call call, PolicyRead policy) {
    boolean isAllowed =
        Collections.disjoint(((PolicyProbe) call.operation()).refusingRules(), policy.rules());
    return call.outcome() == (isAllowed ? Outcome.REFUSED : Outcome.OK)
        ? Optional.of(new Violation(Promise.ENFORCED_POLICY, call + " contradicts " + policy))
        : Optional.empty();
  }
}
