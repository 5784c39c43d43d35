package dev.mover.faults.history;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Runs every checker over a history. */
public final class HistoryChecker {
  private HistoryChecker() {}

  public static List<Violation> findViolations(List<Call> calls) {
    List<Violation> violations = new ArrayList<>();
    for (List<Call> resourceCalls :
        calls.stream().collect(Collectors.groupingBy(Call::resource)).values()) {
      new RefChecker(violations::add).checkCalls(resourceCalls);
      new BlockChecker(violations::add).checkCalls(resourceCalls);
      CleanupChecker.checkCalls(resourceCalls, violations::add);
      new ReflogChecker(violations::add).checkCalls(resourceCalls);
      LfsChecker.checkCalls(resourceCalls, violations::add);
      PolicyChecker.checkCalls(resourceCalls, violations::add);
      SshKeyChecker.checkCalls(resourceCalls, violations::add);
    }
    PauseChecker.checkCalls(calls, violations::add);
    CutoverChecker.checkCalls(calls, violations::add);
    RepairChecker.checkCalls(calls, violations::add);
    FeedChecker.checkCalls(calls, violations::add);
    return violations;
  }
}
