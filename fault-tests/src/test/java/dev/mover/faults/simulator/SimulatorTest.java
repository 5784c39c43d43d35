package dev.mover.faults.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class SimulatorTest {
  private static final long SEED_COUNT = Long.getLong("mover.simulator.seedCount", 500);

  @Test
  void keepsEveryInvariantAndConverges() {
    Simulator.Summary summary = Simulator.runSeeds(1, SEED_COUNT);

    assertThat(summary.failures()).as("failures by seed; see Simulator --replay").isEmpty();
    assertThat(summary.eventCounts())
        .as("the rare paths that the seeds must reach at the highest feature level")
        .containsKeys(
            "PAUSE",
            "RESUME",
            "RESTAGE",
            "RESTAGE rejected",
            "VERIFY rejected",
            "fault: interrupted restore",
            "SEAL rejected",
            "WRITE rejected",
            "ABORT rejected",
            "ABORT_MOVE",
            "ABORT_CREATE",
            "CREATE rejected",
            "PURGE rejected",
            "RECORD_DIVERGED",
            "RESOLVE",
            "fault: crash before a flush",
            "fault: modified replica",
            "log pinned",
            "log released by peers",
            "repair: crash during a restore",
            "repair: patch",
            "repair: rebase",
            "repair: rebase failed",
            "repair: redo",
            "repair: restore",
            "replica log: DELETED",
            "replica log: DIVERGED",
            "transfer: PERMANENT",
            "transfer: TRANSIENT",
            "transfer: corrupt piece",
            "transfer: relay bypassed",
            "transfer: sender bypassed",
            "transfer: slow member left out",
            "write activates",
            "write failed: FENCED",
            "write failed: UNAVAILABLE",
            "write failed: UNKNOWN_OUTCOME",
            "write MOVED",
            "write deduplicated",
            "write RECEIPT_EVICTED");
    assertThat(summary.eventCounts().keySet())
        .as("the coordinator crashes for which StatelessNodeCrashTest relies on the seeds")
        .containsAll(
            Stream.of(
                    "Pin",
                    "Stage",
                    "TransferRound",
                    "Seal",
                    "Activate",
                    "CommitMove",
                    "Retire",
                    "Abort",
                    "Discard",
                    "Inspect",
                    "Quarantine",
                    "Reclaim",
                    "RecordDeleted")
                .map(step -> "crash after " + step)
                .toList());
  }

  @Test
  void convergesWhenEveryGatewayIsMoreMovesBehindThanItHasAttempts() {
    Simulation.Result result = Simulation.runSeed(22015720);

    assertThat(result.failure()).isEmpty();
    assertThat(result.trace().countByKind(0)).containsKey("write redirected MAX_ATTEMPTS times");
  }

  @Test
  void replaysASeedExactly() {
    for (long seed = 1; seed <= 5; seed++) {
      assertThat(Simulation.runSeed(seed).trace().formatLines())
          .isEqualTo(Simulation.runSeed(seed).trace().formatLines())
          .isNotEqualTo(Simulation.runSeed(seed + 1).trace().formatLines());
    }
  }
}
