package dev.mover.faults.schedules;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import dev.mover.cli.cluster.ClusterSpec;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.config.Settings;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** P5: a cutover ends although every coordinator is dead. */
class CoordinatorOutageTest extends ScheduleTestBase {
  private static final Duration MAX_PAUSE = Duration.ofSeconds(20);

  /** An election would end a pause early. */
  @Override
  ClusterSpec createSpec(Settings settings) {
    return new ClusterSpec(2, 1, 2, 3, settings.with("log.leaderTimeout", "10s"));
  }

  @Test
  void heldWritesSucceedWithin20SecondsWhenEveryCoordinatorIsKilledDuringAPause()
      throws IOException {
    List<TestResource> resources = createResources(2);
    Map<TestResource, ScriptedMove> moves = pauseSources(resources);
    Stopwatch sincePause = Stopwatch.createStarted();
    cluster.killNodes(cluster.getCoordinatorIds());

    ParallelTasks.runAll(
        resources,
        resources.size(),
        resource -> {
          resource.assertContent();
          cluster.assertCopyState(resource, SOURCE, 1, CopyState.PAUSED);
          resource.writeNewKey();
          assertThat(sincePause.elapsed()).isLessThanOrEqualTo(MAX_PAUSE);
          cluster.assertCopyState(resource, SOURCE, 1, CopyState.ACTIVE);
          moves.get(resource).awaitPauseExpiry();
        });

    finishMoves(moves);
  }

  @Test
  void theSourceActivatesTheDestinationWhenEveryCoordinatorIsKilledAfterSeal() throws IOException {
    Breakpoint watchdog = blockActivationBySource();
    Map<TestResource, ScriptedMove> moves = sealSourcesAndKillCoordinators();

    watchdog.releaseThreads();

    for (TestResource resource : moves.keySet()) {
      cluster.awaitCopyState(resource, DESTINATION, 2, CopyState.ACTIVE);
      assertWritableAtDestination(resource);
    }
    finishMoves(moves);
  }

  @Test
  void aGatewayActivatesTheDestinationWhenEveryCoordinatorIsKilledAfterSeal() throws IOException {
    Breakpoint watchdog = blockActivationBySource();
    Map<TestResource, ScriptedMove> moves = sealSourcesAndKillCoordinators();
    watchdog.awaitReached();

    for (TestResource resource : moves.keySet()) {
      assertWritableAtDestination(resource);
    }
    finishMoves(moves);
  }

  private Breakpoint blockActivationBySource() throws IOException {
    return cluster.armFailpoint(
        faults.getMemberIds(SOURCE), "storage.activateSuccessor", Action.BLOCK);
  }

  private Map<TestResource, ScriptedMove> pauseSources(List<TestResource> resources)
      throws IOException {
    Map<TestResource, ScriptedMove> moves = new LinkedHashMap<>();
    for (TestResource resource : resources) {
      moves.put(resource, new ScriptedMove(cluster, resource));
      resource.writeNewKey();
    }
    ParallelTasks.runAll(moves.values(), moves.size(), ScriptedMove::pauseSource);
    return moves;
  }

  private Map<TestResource, ScriptedMove> sealSourcesAndKillCoordinators() throws IOException {
    Map<TestResource, ScriptedMove> moves = pauseSources(createResources(2));
    ParallelTasks.runAll(moves.values(), moves.size(), move -> move.advanceTo("after.Seal"));
    cluster.killNodes(cluster.getCoordinatorIds());
    for (TestResource resource : moves.keySet()) {
      cluster.assertCopyState(resource, SOURCE, 1, CopyState.SEALED);
      cluster.assertCopyState(resource, DESTINATION, 2, CopyState.STAGING);
    }
    return moves;
  }

  private void assertWritableAtDestination(TestResource resource) throws IOException {
    CopyRecord source = cluster.readCopy(resource, SOURCE, 1);
    resource.writeNewKey();
    resource.assertContent();
    assertThat(cluster.readCopy(resource, DESTINATION, 2).getVersion())
        .isGreaterThan(source.getVersion());
    assertThat(cluster.readCopy(resource, SOURCE, 1)).isEqualTo(source);
    assertThat(resource.showResource().get("namespace").asText())
        .as("the directory's route")
        .isEqualTo(SOURCE);
  }

  private void finishMoves(Map<TestResource, ScriptedMove> moves) throws IOException {
    cluster.healFaults();
    for (Map.Entry<TestResource, ScriptedMove> entry : moves.entrySet()) {
      entry.getValue().finishMove();
      cluster.assertConverges(entry.getKey(), DESTINATION);
    }
  }
}
