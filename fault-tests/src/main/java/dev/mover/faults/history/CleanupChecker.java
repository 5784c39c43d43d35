package dev.mover.faults.history;

import dev.mover.faults.history.Operation.SetDeleted;
import dev.mover.faults.history.Violation.Promise;
import java.util.List;
import java.util.function.Consumer;

/** Checks that one resource is reported as missing only while a delete can be in effect. */
final class CleanupChecker {
  private CleanupChecker() {}

  static void checkCalls(List<Call> calls, Consumer<Violation> violations) {
    List<Call> deletes =
        calls.stream()
            .filter(
                call ->
                    call.operation().equals(new SetDeleted(true)) && !call.outcome().isRefusal())
            .toList();
    List<Call> restores =
        calls.stream()
            .filter(
                call ->
                    call.operation().equals(new SetDeleted(false)) && call.outcome() == Outcome.OK)
            .toList();
    calls.stream()
        .filter(call -> call.outcome() == Outcome.NOT_FOUND)
        .filter(call -> !(call.operation() instanceof Operation.StartMove move && move.deletable()))
        .filter(call -> !isRecordLostInRebuild(call, calls))
        .filter(call -> deletes.stream().noneMatch(delete -> canAffect(delete, call, restores)))
        .findFirst()
        .map(
            call ->
                new Violation(
                    Promise.SAFE_CLEANUP, "a resource that is not deleted was not found: " + call))
        .ifPresent(violations);
  }

  /** A rebuilt directory has every name, but may lack a move or a drain. */
  private static boolean isRecordLostInRebuild(Call call, List<Call> calls) {
    return call.operation() instanceof Operation.ApiRequest request
        && (request.path().startsWith("/moves/") || request.path().startsWith("/drains/"))
        && calls.stream()
            .anyMatch(
                other ->
                    other.operation() instanceof Operation.Fault fault
                        && fault.kind().equals("REBUILD_DIRECTORY")
                        && other.startMicros() <= call.endMicros());
  }

  private static boolean canAffect(Call delete, Call call, List<Call> restores) {
    return delete.startMicros() <= call.endMicros()
        && (delete.outcome() == Outcome.UNKNOWN
            || restores.stream()
                .noneMatch(
                    restore ->
                        delete.endMicros() < restore.startMicros()
                            && restore.endMicros() < call.startMicros()));
  }
}
