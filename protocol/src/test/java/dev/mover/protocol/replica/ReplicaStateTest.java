package dev.mover.protocol.replica;

import static dev.mover.protocol.replica.ReplicaFault.Kind.DAMAGED;
import static dev.mover.protocol.replica.ReplicaFault.Kind.INCOMPLETE;
import static dev.mover.protocol.replica.ReplicaFault.Kind.UNREADABLE;
import static dev.mover.protocol.replica.ReplicaState.NO_VERSION;
import static dev.mover.protocol.replica.ReplicaState.RepairSource.LOG;
import static dev.mover.protocol.replica.ReplicaState.RepairSource.OLD_COPY;
import static dev.mover.protocol.replica.ReplicaState.RepairSource.PEERS;
import static dev.mover.protocol.replica.ReplicaState.RepairSource.PEER_PATCHES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.ReplicaReport;
import dev.mover.protocol.ReplicaReport.Condition;
import dev.mover.protocol.Route;
import dev.mover.protocol.replica.ReplicaState.RestoreAction;
import dev.mover.protocol.replica.ReplicaState.TruncationRequirement;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Decisions whose errors the simulator's faults do not turn into a lost write. */
final class ReplicaStateTest {
  private static final CopyRecord MOVED =
      CopyRecord.newBuilder()
          .setState(CopyState.ACTIVE)
          .setVersion(10)
          .setPredecessor(Route.newBuilder().setEpoch(1))
          .build();
  private static final CopyRecord RETIRED =
      MOVED.toBuilder()
          .setState(CopyState.RETIRED)
          .setSuccessor(Route.newBuilder().setEpoch(3))
          .build();

  private final ReplicaState flushed = ReplicaState.create(MOVED).recordFlush(8);

  @Test
  void sourcesThatKeepTheFilesCompleteComeFirst() {
    assertThat(flushed.listRepairSources(true)).isEmpty();
    assertThat(addFault(DAMAGED).listRepairSources(true))
        .containsExactly(PEER_PATCHES, PEERS, OLD_COPY);
    assertThat(addFault(INCOMPLETE).listRepairSources(true)).containsExactly(LOG, PEERS, OLD_COPY);
    assertThat(addFault(INCOMPLETE).invalidateFiles().listRepairSources(true))
        .containsExactly(PEERS, LOG, OLD_COPY);
  }

  @Test
  void filesAreNotReplacedByAVersionThatTheLogCannotContinue() {
    ReplicaState state = addFault(UNREADABLE);
    assertThat(state.decideRestore(NO_VERSION, 5, 6, _ -> false)).isEqualTo(RestoreAction.REFUSE);
    assertThat(state.decideRestore(NO_VERSION, 5, 5, _ -> false)).isEqualTo(RestoreAction.REPLACE);
  }

  @Test
  void failedRebaseIsRepeatedOnlyWithANewerSource() {
    ReplicaState state = addFault(DAMAGED).recordFailedRebase(5);
    assertThat(state.decideRestore(8, 5, 8, _ -> false)).isEqualTo(RestoreAction.REFUSE);
    assertThat(state.decideRestore(8, 6, 8, _ -> false)).isEqualTo(RestoreAction.REBASE);
  }

  @Test
  void filesAreDiscardedOnlyForAnIntactSourceWithAllTheirWrites() {
    ReplicaState state = addFault(DAMAGED).invalidateFiles();
    assertThat(state.mayDiscardFiles(createReport(Condition.INTACT, 8), 8)).isTrue();
    assertThat(state.mayDiscardFiles(createReport(Condition.INTACT, 7), 0)).isFalse();
    assertThat(state.mayDiscardFiles(createReport(Condition.INTACT, 8), 9)).isFalse();
    assertThat(state.mayDiscardFiles(createReport(Condition.MODIFIED, 8), 8)).isFalse();
    assertThat(state.withRecord(RETIRED).mayDiscardFiles(createReport(Condition.INTACT, 10), 8))
        .isFalse();
  }

  @Test
  void unreadableReplicaKeepsTheLogUntilEveryPeerHasTheVersion() {
    assertThat(addFault(UNREADABLE).decideTruncation(8))
        .isEqualTo(TruncationRequirement.PEER_REPORTS);
    List<ReplicaReport> reports =
        List.of(createReport(Condition.INTACT, 9), createReport(Condition.INTACT, 8));
    assertThat(ReplicaState.isFlushedByAll(reports, 8)).isTrue();
    assertThat(ReplicaState.isFlushedByAll(reports, 9)).isFalse();
    assertThat(ReplicaState.isFlushedByAll(List.of(), 0)).isFalse();
  }

  @Test
  void emptyReplicaIsCreatedOnlyWithEveryChange() {
    assertThat(flushed.mayCreate(0)).isTrue();
    assertThat(flushed.mayCreate(1)).isFalse();
  }

  @Test
  void laggingReplicaIsNeverReportedAsModified() {
    ReplicaState lagging = addFault(INCOMPLETE);
    assertThat(lagging.classifyFailedInspection(true)).isEqualTo(Condition.MISSING);
    assertThat(lagging.withRecord(RETIRED).classifyFailedInspection(true))
        .isEqualTo(Condition.UNREACHABLE);
    assertThat(lagging.withRecord(RETIRED).recordDivergence("").classifyFailedInspection(true))
        .isEqualTo(Condition.MODIFIED);
  }

  @Test
  void corruptionIsDivergenceUnlessTheLeaderDatesItBeforeSeal() {
    ReplicaState undated = flushed.recordFault(DAMAGED, "first", /* trustsRecord= */ false);
    assertThat(undated.needsSealCheck()).isTrue();
    assertThat(undated.isDiverged(RETIRED)).isTrue();

    ReplicaFault observed = new ReplicaFault(DAMAGED, "first", false);
    assertThat(undated.confirmBeforeSeal(observed).needsSealCheck()).isFalse();
    assertThat(undated.confirmBeforeSeal(observed).isDiverged(RETIRED)).isFalse();
    assertThat(undated.recordDivergence("later").confirmBeforeSeal(observed).isDiverged(RETIRED))
        .isTrue();
  }

  private ReplicaState addFault(ReplicaFault.Kind kind) {
    return flushed.recordFault(kind, "", /* trustsRecord= */ true);
  }

  private static ReplicaReport createReport(Condition condition, long version) {
    return ReplicaReport.newBuilder().setCondition(condition).setVersion(version).build();
  }
}
