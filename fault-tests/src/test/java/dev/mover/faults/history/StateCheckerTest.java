package dev.mover.faults.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.faults.history.Violation.Promise;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class StateCheckerTest {
  @Test
  void detectsDivergedAndUnfinishedMoves() {
    assertThat(StateChecker.checkMove("COMPLETED", "")).isEmpty();
    assertThat(StateChecker.checkMove("DIVERGED", "").map(Violation::promise))
        .contains(Promise.GUARDED_DELETION);
    assertThat(StateChecker.checkMove("SWITCHED", "").map(Violation::promise))
        .contains(Promise.MOVES_END);
  }

  @Test
  void detectsHalfAppliedMove() {
    assertThat(StateChecker.checkCopies("name", List.of("ACTIVE"))).isEmpty();
    assertThat(StateChecker.checkCopies("name", List.of("ACTIVE", "ACTIVE"))).isPresent();
    assertThat(StateChecker.checkCopies("name", List.of("PAUSED"))).isPresent();
  }

  @Test
  void detectsDifferentOrMissingReplica() {
    assertThat(StateChecker.checkReplicas("name", "x", Map.of("1", "x", "2", "x", "3", "x")))
        .isEmpty();
    assertThat(StateChecker.checkReplicas("name", "x", Map.of("1", "x", "2", "x", "3", "y")))
        .isPresent();
    assertThat(StateChecker.checkReplicas("name", "x", Map.of("1", "x", "2", "x"))).isPresent();
  }

  @Test
  void detectsHaltsAndDamageThatNoFailpointCaused() {
    String log =
        """
        2027-01-01 ERROR Fatal - Halting: failpoint log.sync
        2027-01-01 ERROR Fatal - Halting: cannot flush
        java.io.IOException: injected failure at failpoint storage.flush
        2027-01-01 ERROR Fatal - Halting: cannot flush
        java.io.IOException: Bad file descriptor
        2027-01-01 WARN Replica - Replica 00-1 is DAMAGED: checksum mismatch
        """;
    assertThat(StateChecker.checkLog("node", log, List.of("00-2")))
        .map(Violation::promise)
        .containsExactly(Promise.NO_UNEXPECTED_EXIT, Promise.EQUAL_REPLICAS);
    assertThat(StateChecker.checkLog("node", log, List.of("00-1")))
        .map(Violation::promise)
        .containsExactly(Promise.NO_UNEXPECTED_EXIT);
  }
}
