package dev.mover.faults.schedules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.schedules.TestResource.Kind;
import dev.mover.runtime.concurrent.ParallelTasks;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;

/**
 * Kills a node at one protocol step while a repository and a volume are written, restarts it, and
 * requires the operation to finish with every acknowledged write and no leftover copy.
 */
abstract class CrashTestBase extends ScheduleTestBase {
  /** The part of a resource's life that a test sets up before it arms the crash. */
  enum Phase {
    /** The name is not reserved yet. */
    CREATE,
    /** The move has not begun. */
    COPY,
    /** The destination has caught up, and the source has later writes. */
    REMAINDER,
    /** The destination has caught up, and a later write forces a pause. */
    PAUSE,
    /** The source is paused. */
    CUTOVER,
    /** The source is paused, and the remainder cannot be appended. */
    RESUME,
    /** The source is paused, and only a gateway can send Activate. */
    FORWARD,
    /** The move is held, and is then cancelled. */
    CANCEL,
    /** The move has switched, and its old copy is then swept. */
    RECLAIM,
    /** The resource is closed and swept. */
    PURGE
  }

  /** Arms the crash. The future completes once the killed node is ready again. */
  private interface Crash {
    CompletableFuture<Void> armCrash() throws IOException;
  }

  /**
   * Crashes the leader of {@code group} before it proposes each command, and after each has
   * committed.
   */
  Stream<DynamicTest> createLeaderTests(String group, Phase phase, String... commands) {
    String role = group.equals(FaultCluster.DIRECTORY_GROUP) ? "directory" : "storage";
    return Stream.of(commands)
        .flatMap(
            command ->
                createTests(
                    faults.getMemberIds(group),
                    phase,
                    role + ".beforePropose." + command,
                    role + ".afterCommit." + command));
  }

  /** Crashes the first of {@code nodeIds} to reach each failpoint. A test fails if none does. */
  Stream<DynamicTest> createTests(List<String> nodeIds, Phase phase, String... failpoints) {
    return Stream.of(failpoints)
        .map(
            failpoint -> {
              String name = failpoint + " in phase " + phase;
              return DynamicTest.dynamicTest(
                  name,
                  () ->
                      assertDoesNotThrow(
                          () -> runSchedule(phase, () -> armCrash(nodeIds, failpoint)), name));
            });
  }

  private CompletableFuture<Void> armCrash(List<String> nodeIds, String failpoint)
      throws IOException {
    Breakpoint breakpoint = cluster.armFailpoint(nodeIds, failpoint, Action.BLOCK);
    return Tasks.startTask(
        () -> {
          faults.killNode(breakpoint.awaitReached());
          breakpoint.releaseThreads();
          faults.getCluster().start();
        });
  }

  private void runSchedule(Phase phase, Crash crash) throws IOException {
    List<TestResource> resources = createResources(2);
    try (BackgroundWriters writers = new BackgroundWriters(resources)) {
      try {
        switch (phase) {
          case CREATE -> crashDuringCreate(crash);
          case COPY -> crashDuringCopy(resources, crash);
          case REMAINDER, PAUSE, CUTOVER, RESUME, FORWARD ->
              crashDuringCutover(phase, resources, crash);
          case CANCEL -> crashDuringCancel(resources, crash);
          case RECLAIM -> crashDuringReclaim(resources, crash);
          case PURGE -> crashDuringPurge(crash);
        }
      } finally {
        cluster.healFaults();
      }
      writers.awaitProgress();
    }
    boolean isMoved = !EnumSet.of(Phase.CREATE, Phase.CANCEL, Phase.PURGE).contains(phase);
    for (TestResource resource : resources) {
      cluster.assertConverges(resource, isMoved ? DESTINATION : SOURCE);
    }
    ScheduleCluster.waitUntil(
        "every move is COMPLETED or ABORTED",
        () -> {
          cluster.runSweep(0);
          return cluster.getApi(0).list("/moves", Map.of()).stream()
              .allMatch(
                  move -> Set.of("COMPLETED", "ABORTED").contains(move.get("state").asText()));
        });
  }

  private void crashDuringCreate(Crash crash) throws IOException {
    CompletableFuture<Void> recovery = crash.armCrash();
    TestResource created = createResource(Kind.REPOSITORY);
    recovery.join();
    cluster.assertConverges(created, SOURCE);
  }

  private void crashDuringCopy(List<TestResource> resources, Crash crash) throws IOException {
    CompletableFuture<Void> recovery = crash.armCrash();
    moveResources(resources);
    recovery.join();
  }

  private void crashDuringCutover(Phase phase, List<TestResource> resources, Crash crash)
      throws IOException {
    List<ScriptedMove> moves = new ArrayList<>();
    for (TestResource resource : resources) {
      moves.add(new ScriptedMove(cluster, resource));
      long copiedVersion = cluster.readCopy(resource, DESTINATION, 2).getVersion();
      ScheduleCluster.waitUntil(
          "a write follows the last transfer round",
          () -> cluster.readCopy(resource, SOURCE, 1).getVersion() > copiedVersion);
    }
    if (phase == Phase.PAUSE) {
      ParallelTasks.runAll(moves, moves.size(), ScriptedMove::forcePause);
    } else if (phase != Phase.REMAINDER) {
      ParallelTasks.runAll(moves, moves.size(), ScriptedMove::pauseSource);
    }
    if (phase == Phase.RESUME) {
      cluster.armFailpoint(
          cluster.getCoordinatorIds(), "coordinator.before.AppendRemainder", Action.THROW);
    } else if (phase == Phase.FORWARD) {
      cluster.armFailpoint(
          cluster.getCoordinatorIds(), "coordinator.before.Activate", Action.BLOCK);
      cluster.armFailpoint(faults.getMemberIds(SOURCE), "storage.activateSuccessor", Action.BLOCK);
    }
    CompletableFuture<Void> recovery = crash.armCrash();
    CompletableFuture<Void> switches =
        Tasks.startTask(() -> ParallelTasks.runAll(moves, moves.size(), ScriptedMove::finishMove));
    recovery.join();
    cluster.healFaults();
    switches.join();
  }

  private void crashDuringCancel(List<TestResource> resources, Crash crash) throws IOException {
    List<String> moveIds = new ArrayList<>();
    for (TestResource resource : resources) {
      moveIds.add(cluster.holdMove(resource, DESTINATION));
    }
    CompletableFuture<Void> recovery = crash.armCrash();
    ParallelTasks.runAll(moveIds, moveIds.size(), cluster::cancelMove);
    recovery.join();
  }

  private void crashDuringReclaim(List<TestResource> resources, Crash crash) throws IOException {
    moveResources(resources);
    CompletableFuture<Void> recovery = crash.armCrash();
    for (TestResource resource : resources) {
      cluster.sweepUntilReplicaCount(resource, 3);
    }
    recovery.join();
  }

  private void crashDuringPurge(Crash crash) throws IOException {
    TestResource purged = createResource(Kind.VOLUME);
    CompletableFuture<Void> recovery = crash.armCrash();
    purged.closeResource();
    cluster.sweepUntilReplicaCount(purged, 0);
    recovery.join();
    cluster.runSweep(0);
    assertThat(TestResource.create(cluster, Kind.VOLUME, purged.getName()).getId())
        .isNotEqualTo(purged.getId());
  }

  private void moveResources(List<TestResource> resources) throws IOException {
    ParallelTasks.runAll(
        resources, resources.size(), resource -> cluster.moveResource(resource, DESTINATION));
  }
}
