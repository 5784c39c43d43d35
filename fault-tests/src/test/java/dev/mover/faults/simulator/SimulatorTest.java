package dev.mover.faults.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.WriteRequest.Operation;
import dev.mover.protocol.plan.SweepPolicy;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class SimulatorTest {
  private static final long SEED_COUNT = Long.getLong("mover.simulator.seedCount", 500);

  /** In this seed, the Pin of a move that the directory has lost follows the reconciliation. */
  @Test
  void releasesThePinOfAMoveThatTheDirectoryHasLost() {
    assertThat(Simulation.runSeed(22_016_755).failure()).isEmpty();
  }

  /**
   * In this seed, a source loses its Seal while the directory is down, and its successor is purged.
   */
  @Test
  void fencesACopyWhoseSuccessorHasOnlyATombstone() {
    assertThat(Simulation.runSeed(3_786).failure()).isEmpty();
  }

  /**
   * In this seed, the fence of a former leader is applied after its successor's attempt has ended.
   */
  @Test
  void releasesAFenceThatFollowsTheReconciliation() {
    assertThat(Simulation.runSeed(22_016_830).failure()).isEmpty();
  }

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
            "EXPIRE_CHANGES",
            "EXPIRE_CHANGES rejected",
            "remainder stored",
            "remainder fetched",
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
            "SET_RECOVERY_FENCE",
            "SUPERSEDE",
            "RECONCILE_RESOURCE",
            "fault: directory loses entries",
            "fault: namespace loses entries",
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
            "transfer: late relay abandoned",
            "transfer: late sender abandoned",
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
    Trace trace = new Trace();
    EventLoop loop = new EventLoop(1, trace);
    SimulatedCluster cluster =
        new SimulatedCluster(loop, FeatureLevel.CURRENT, new SafetyChecker());
    cluster.getNetwork().healFaults();
    SweepPolicy policy = new SweepPolicy(Duration.ZERO, Duration.ZERO, Duration.ofSeconds(2));
    new SimulatedCoordinator(cluster, cluster.createClock(), policy).startProcess();
    SimulatedGateway gateway = new SimulatedGateway(cluster);
    gateway.createResource("stale");
    loop.advanceTime(5_000);
    gateway.writeResource("stale", Operation.ATTACH);
    for (int count = 0; count < 28; count++) {
      loop.advanceTime(5_000);
      startMove(cluster, "stale");
    }
    loop.advanceTime(5_000);

    gateway.writeResource("stale", Operation.CLOSE);
    loop.advanceTime(60_000);

    assertThat(trace.countByKind(0)).containsKey("write redirected MAX_ATTEMPTS times");
    assertThat(new ConvergenceChecker(cluster).findRemainingResource()).isEmpty();
  }

  @Test
  void replaysASeedExactly() {
    for (long seed = 1; seed <= 5; seed++) {
      assertThat(Simulation.runSeed(seed).trace().formatLines())
          .isEqualTo(Simulation.runSeed(seed).trace().formatLines())
          .isNotEqualTo(Simulation.runSeed(seed + 1).trace().formatLines());
    }
  }

  private static void startMove(SimulatedCluster cluster, String name) {
    ResourceRecord resource = cluster.readDirectory(Queries.findByName(name)).getResources(0);
    List<String> namespaces = SimulatedCluster.NAMESPACES;
    int sourceIndex = namespaces.indexOf(resource.getRoute().getNamespace());
    cluster.sendCommand(
        command ->
            command
                .getBeginMoveBuilder()
                .setMoveId(cluster.getLoop().generateId())
                .setResourceId(resource.getId())
                .setDestination(namespaces.get((sourceIndex + 1) % namespaces.size())));
  }
}
