package dev.mover.protocol.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.CopyState;
import dev.mover.protocol.DirectoryConfiguration;
import dev.mover.protocol.MoveRecord;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The pass of a recovered directory. RebuildPlannerTest covers that of an erased one. */
final class ReconciliationPlannerTest {
  private final ScriptedCluster cluster = ScriptedCluster.createWithResource();

  @Test
  void keepsTheSuccessorOfAnUnreadCopyWhoseOwnSourceIsNotRetired() {
    MoveProcedure first = cluster.createProcedure(cluster.beginMove("ns-2", false));
    while (cluster.getResource().getRoute().getEpoch() == 1) {
      assertThat(cluster.runMove(first, 1)).isNotEmpty();
    }
    MoveRecord move = cluster.beginMove("ns-3", false);
    MoveProcedure second = cluster.createProcedure(move);
    while (!cluster.getCopy("ns-2", 2).hasSuccessor()) {
      assertThat(cluster.runMove(second, 1)).isNotEmpty();
    }
    assertThat(cluster.getCopy("ns-1", 1).getState()).isEqualTo(CopyState.SEALED);
    assertThat(cluster.getCopy("ns-3", 3).getState()).isEqualTo(CopyState.STAGING);
    ReconciliationPlanner planner =
        new ReconciliationPlanner(
            ScriptedCluster.RESOURCE_ID,
            cluster.getResource(),
            new ReconciliationPlanner.Pass(
                9,
                /* isRecovery= */ true,
                Set.of("ns-2"),
                DirectoryConfiguration.getDefaultInstance()));
    planner.addExistingCopy("ns-1", cluster.getCopy("ns-1", 1));
    planner.addExistingCopy("ns-3", cluster.getCopy("ns-3", 3));
    cluster.eraseNamespace("ns-2");

    for (Optional<Step.NamespaceStep> step = planner.planNext(/* dryRun= */ false);
        step.isPresent();
        step = planner.planNext(/* dryRun= */ false)) {
      Reply.CopyReply reply = (Reply.CopyReply) cluster.executeStep(step.get());
      planner.acceptRecord(step.get().namespace(), reply.result().getRecord());
    }

    assertThat(cluster.getCopy("ns-3", 3).getState()).isEqualTo(CopyState.STAGING);
  }
}
