package dev.mover.faults.schedules;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.faults.schedules.TestResource.Kind;
import dev.mover.protocol.CopyState;
import dev.mover.runtime.concurrent.ParallelTasks;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Cutovers whose Seal stores the writes that the destination lacks. */
class RemainderTest extends ScheduleTestBase {
  @ParameterizedTest
  @EnumSource
  void writesAfterTheLastRoundNeedNoPause(Kind kind) throws IOException {
    TestResource resource = createResource(kind);
    ScriptedMove move = startMoveWithRemainder(resource);

    move.finishMove();

    assertThat(move.readPauseCount()).isZero();
    cluster.assertConverges(resource, DESTINATION);
  }

  /** A member that is stopped writes a checkpoint, and so restarts without recent changes. */
  @ParameterizedTest
  @EnumSource
  void aGatewayCompletesTheMoveFromTheSealOfARestartedSource(Kind kind) throws IOException {
    TestResource resource = createResource(kind);
    ScriptedMove move = sealWithoutDeliveringRemainder(resource);

    List<String> sourceIds = faults.getMemberIds(SOURCE);
    ParallelTasks.runAll(sourceIds, sourceIds.size(), faults.getCluster()::stopNode);
    faults.getCluster().start();

    cluster.assertCopyState(resource, DESTINATION, 2, CopyState.STAGING);
    resource.assertContent();
    resource.writeNewKey();
    move.finishMove();
    cluster.assertConverges(resource, DESTINATION);
  }

  @ParameterizedTest
  @EnumSource
  void aNewLeaderOfTheSourceCompletesTheMove(Kind kind) throws IOException {
    TestResource resource = createResource(kind);
    ScriptedMove move = sealWithoutDeliveringRemainder(resource);

    faults.killNode(faults.awaitLeader(SOURCE));
    new Breakpoint(
            faults,
            faults.getMemberIds(SOURCE),
            resource.qualifyFailpoint("storage.activateSuccessor"))
        .releaseThreads();

    cluster.awaitCopyState(resource, DESTINATION, 2, CopyState.ACTIVE);
    resource.assertContent();
    cluster.healFaults();
    move.finishMove();
    cluster.assertConverges(resource, DESTINATION);
  }

  private ScriptedMove sealWithoutDeliveringRemainder(TestResource resource) throws IOException {
    cluster.failNamespace(DESTINATION, "storage.receiveRemainder", resource);
    cluster.failNamespace(SOURCE, "storage.activateSuccessor", resource);
    ScriptedMove move = startMoveWithRemainder(resource);
    move.advanceTo("before.Activate");
    cluster.assertCopyState(resource, SOURCE, 1, CopyState.SEALED);
    assertThat(cluster.readCopy(resource, DESTINATION, 2).getVersion())
        .isLessThan(cluster.readCopy(resource, SOURCE, 1).getVersion());
    return move;
  }

  /** Returns with one write in the Append that precedes Seal, and one after that Append. */
  private ScriptedMove startMoveWithRemainder(TestResource resource) throws IOException {
    ScriptedMove move = new ScriptedMove(cluster, resource);
    resource.writeNewKey();
    move.advanceTo(cluster.blockNamespace(SOURCE, "storage.closeGate", resource));
    resource.writeNewKey();
    return move;
  }
}
