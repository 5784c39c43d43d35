package dev.mover.faults.nemesis;

import dev.mover.faults.history.Call;
import dev.mover.faults.history.CutoverChecker;
import dev.mover.faults.history.Operation;
import dev.mover.faults.history.Violation;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The result of a run.
 *
 * @param haltedFailpoints the failpoints at which a node crashed, as {@code role:name}
 * @param callCounts the number of client calls by operation and outcome
 * @param writeRates the rates of acknowledged writes by operation
 * @param cutoverCounts the number of pauses, expiries and roll-forwards that the run observed
 * @param moveCounts the number of moves by final state
 */
public record RunReport(
    long seed,
    long faultCount,
    Map<String, Long> faultCounts,
    Set<String> haltedFailpoints,
    Map<String, Long> callCounts,
    Map<String, WriteRate> writeRates,
    Map<String, Long> cutoverCounts,
    Map<String, Long> moveCounts,
    List<Violation> violations) {

  static RunReport create(
      long seed,
      List<Call> calls,
      Map<String, WriteRate> writeRates,
      Map<String, Long> moveCounts,
      List<Violation> violations) {
    Map<String, Long> faultCounts = new TreeMap<>();
    Map<String, Long> callCounts = new TreeMap<>();
    Set<String> haltedFailpoints = new TreeSet<>();
    for (Call call : calls) {
      if (call.operation() instanceof Operation.Fault fault) {
        faultCounts.merge(fault.kind(), 1L, Long::sum);
        if (fault.kind().equals(FaultKind.FAILPOINT_HALT.name())) {
          haltedFailpoints.add(call.detail());
        }
      } else if (!(call.operation() instanceof Operation.Pause
          || call.operation() instanceof Operation.Corruption
          || call.operation() instanceof Operation.RollForward)) {
        callCounts.merge(describeCall(call) + " " + call.outcome(), 1L, Long::sum);
      }
    }
    long faultCount = faultCounts.values().stream().mapToLong(Long::longValue).sum();
    return new RunReport(
        seed,
        faultCount,
        faultCounts,
        haltedFailpoints,
        callCounts,
        writeRates,
        CutoverChecker.countEvents(calls),
        moveCounts,
        violations);
  }

  private static String describeCall(Call call) {
    int groupBlocks = Operation.BlockRead.CHUNK_GROUP_BLOCKS;
    return switch (call.operation()) {
      case Operation.RefWrite _ when call.gateway().isEmpty() -> "SourcePush";
      case Operation.RefWrite write when write.force() -> "ForcePush";
      case Operation.RefWrite write when !write.linkedRefs().isEmpty() -> "AtomicPush";
      case Operation.RefWrite write when write.newId().equals(Operation.ABSENT_REF) ->
          "RefDeletion";
      case Operation.BlockWrite write when write.rank() != write.sequence() -> "OverlappingWrite";
      case Operation.BlockRead read
          when read.firstBlock() % groupBlocks + read.sequences().size() > groupBlocks ->
          "CrossGroupRead";
      case Operation.FeedRead page when page.resync() -> "FeedResync";
      case Operation.FeedRead page when page.complete() -> "CompleteFeedRead";
      default -> call.operation().getClass().getSimpleName();
    };
  }
}
