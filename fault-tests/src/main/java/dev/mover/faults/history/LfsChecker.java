package dev.mover.faults.history;

import dev.mover.faults.history.Operation.LfsRead;
import dev.mover.faults.history.Operation.LfsWrite;
import dev.mover.faults.history.Violation.Promise;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Checks that the LFS objects of one repository behave as a linearizable set that only grows. */
final class LfsChecker {
  private LfsChecker() {}

  static void checkCalls(List<Call> calls, Consumer<Violation> violations) {
    // For each oid, the earliest time of each kind.
    Map<String, Long> sentMicros = new HashMap<>();
    Map<String, Long> acknowledgedMicros = new HashMap<>();
    Map<String, Long> seenMicros = new HashMap<>();
    for (Call call : calls) {
      boolean isOk = call.outcome() == Outcome.OK;
      if (call.operation() instanceof LfsRead read && isOk) {
        read.presentOids().forEach(oid -> seenMicros.merge(oid, call.endMicros(), Math::min));
      } else if (call.operation() instanceof LfsWrite write && !call.outcome().isRefusal()) {
        if (write.isValid()) {
          sentMicros.merge(write.oid(), call.startMicros(), Math::min);
        } else if (isOk) {
          violations.accept(new Violation(Promise.NO_PHANTOM_WRITES, "wrong content: " + call));
        }
        if (isOk) {
          acknowledgedMicros.merge(write.oid(), call.endMicros(), Math::min);
        }
      }
    }
    for (Call call : calls) {
      if (!(call.operation() instanceof LfsRead read) || call.outcome() != Outcome.OK) {
        continue;
      }
      if (!read.isIntact()) {
        violations.accept(new Violation(Promise.DURABLE_WRITES, "wrong content: " + call));
      }
      for (String oid : read.presentOids()) {
        if (sentMicros.getOrDefault(oid, Long.MAX_VALUE) > call.endMicros()) {
          violations.accept(
              new Violation(Promise.NO_PHANTOM_WRITES, oid + " was not uploaded before " + call));
        }
      }
      for (String oid : read.oid().isEmpty() ? sentMicros.keySet() : Set.of(read.oid())) {
        if (read.presentOids().contains(oid)) {
          continue;
        }
        if (acknowledgedMicros.getOrDefault(oid, Long.MAX_VALUE) < call.startMicros()) {
          violations.accept(new Violation(Promise.DURABLE_WRITES, oid + " is lost in " + call));
        } else if (seenMicros.getOrDefault(oid, Long.MAX_VALUE) < call.startMicros()) {
          violations.accept(new Violation(Promise.MONOTONIC_READS, oid + " is gone in " + call));
        }
      }
    }
  }
}
