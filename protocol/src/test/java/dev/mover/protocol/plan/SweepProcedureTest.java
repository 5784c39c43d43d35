package dev.mover.protocol.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.CopyState;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.SweptCopy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class SweepProcedureTest {
  private static final Duration RETENTION = Duration.ofSeconds(10);
  private static final SweepPolicy POLICY = new SweepPolicy(RETENTION, RETENTION, RETENTION);

  private ScriptedCluster cluster = ScriptedCluster.createWithResource();

  @Test
  void reclaimsAnOldCopyOnlyAfterItsRetention() {
    MoveRecord move = moveTo("ns-2");
    assertThat(runSweep().getKeptCopies())
        .extracting(SweptCopy::getReason)
        .containsExactly("retained until 1970-01-01T00:00:11Z");
    expireRetention();
    assertThat(cluster.runSweep(createSweep()))
        .containsExactly(
            "READ", "READ", "INSPECT", "QUARANTINE", "RECLAIM", "INSPECT", "RECORD_DELETED");
    assertThat(cluster.readMove(move).getState()).isEqualTo(MoveRecord.State.COMPLETED);
  }

  @Test
  void leavesTheReadBackToALeaderAtFeatureLevel4() {
    MoveRecord move = moveTo("ns-2");
    expireRetention();
    assertThat(cluster.runSweep(createSweepAtLevel(FeatureLevel.RELEASE_0_4)))
        .containsExactly("READ", "READ", "QUARANTINE", "RECLAIM", "INSPECT", "RECORD_DELETED");
    assertThat(cluster.readMove(move).getState()).isEqualTo(MoveRecord.State.COMPLETED);
  }

  /** A drain lists only the copy that it reclaims. */
  @Test
  void readsTheRecordOfACurrentCopyThatItDoesNotSweep() {
    moveTo("ns-2");
    expireRetention();
    ResourceRecord resource = cluster.getResource().toBuilder().removeCopies(1).build();
    assertThat(cluster.runSweep(createSweepAtLevel(resource, FeatureLevel.RELEASE_0_4)))
        .startsWith("READ", "READ", "QUARANTINE", "RECLAIM");
  }

  @Test
  void inspectsTheCurrentCopyForALeaderThatOmitsItsLinks() {
    moveTo("ns-2");
    expireRetention();
    assertThat(cluster.runSweep(createSweepAtLevel(FeatureLevel.RELEASE_0_3)))
        .startsWith("READ", "READ", "INSPECT", "QUARANTINE");
  }

  @Test
  void keepsTheOldCopyInQuarantineIfTheReadBackFails() {
    moveTo("ns-2");
    expireRetention();
    cluster.modifiedNamespaces.add("ns-2");
    SweepProcedure sweep = createSweepAtLevel(FeatureLevel.RELEASE_0_4);
    cluster.runSweep(sweep);
    assertThat(sweep.getKeptCopies().getFirst().getReason()).contains("ns-2 is not intact");
    assertThat(cluster.getCopy("ns-1", 1).getState()).isEqualTo(CopyState.QUARANTINED);
  }

  @Test
  void quarantinesNothingWhileTheCurrentCopyIsUnreachable() {
    moveTo("ns-2");
    expireRetention();
    cluster.unreachableNamespaces.add("ns-2");
    cluster.runSweep(createSweepAtLevel(FeatureLevel.RELEASE_0_4));
    assertThat(cluster.getCopy("ns-1", 1).getState()).isEqualTo(CopyState.RETIRED);
  }

  @Test
  void retainsAnOldCopyWhenTheCoordinatorClockIsAhead() {
    MoveRecord move = moveTo("ns-2");
    cluster.coordinatorSkewMillis = Duration.ofHours(2).toMillis();

    assertThat(runSweep().getKeptCopies())
        .extracting(SweptCopy::getState)
        .containsExactly(CopyState.RETIRED);

    expireRetention();
    assertThat(runSweep().getKeptCopies()).isEmpty();
    assertThat(cluster.readMove(move).getState()).isEqualTo(MoveRecord.State.COMPLETED);
  }

  @Test
  void retainsAnOldCopyWhenTheLeaderClockWasBehindAtTheMove() {
    cluster.coordinatorSkewMillis = Duration.ofHours(2).toMillis();
    moveTo("ns-2");
    cluster.nowMillis += cluster.coordinatorSkewMillis;
    cluster.coordinatorSkewMillis = 0;

    assertThat(runSweep().getKeptCopies())
        .extracting(SweptCopy::getState)
        .containsExactly(CopyState.RETIRED);

    expireRetention();
    assertThat(runSweep().getKeptCopies()).isEmpty();
  }

  @Test
  void groupWithAnEarlierReleaseIgnoresTheTimesThatItsMembersCannotRead() {
    cluster.featureLevel = FeatureLevel.RELEASE_0_3 - 1;
    cluster.coordinatorSkewMillis = Duration.ofHours(2).toMillis();
    moveTo("ns-2");
    assertThat(cluster.getCopy("ns-1", 1).getRetiredAtMillis()).isEqualTo(cluster.nowMillis);
    assertThat(cluster.runSweep(createSweep())).contains("QUARANTINE", "RECLAIM");
  }

  @Test
  void keepsTheOldCopyWhileTheCurrentCopyIsDamaged() {
    moveTo("ns-2");
    expireRetention();
    cluster.modifiedNamespaces.add("ns-2");
    assertThat(runSweep().getKeptCopies().getFirst().getReason()).contains("ns-2 is not intact");
    assertThat(cluster.getCopy("ns-1", 1).getState()).isEqualTo(CopyState.RETIRED);
  }

  @Test
  void repeatsAnInspectionThatADelayHasOutdated() {
    moveTo("ns-2");
    expireRetention();
    SweepProcedure sweep = createSweep();
    assertThat(cluster.runSweep(sweep, 4)).endsWith("INSPECT", "QUARANTINE");

    cluster.nowMillis += Duration.ofHours(1).toMillis();
    cluster.modifiedNamespaces.add("ns-2");

    assertThat(cluster.runSweep(sweep)).containsExactly("INSPECT");
    assertThat(cluster.getCopy("ns-1", 1).getState()).isEqualTo(CopyState.QUARANTINED);
  }

  @Test
  void purgesNothingEarlyWhenTheCoordinatorClockIsAhead() {
    cluster.writeFirstCopy(true);
    cluster.coordinatorSkewMillis = Duration.ofDays(30).toMillis();

    assertThat(runSweep().getKeptCopies())
        .extracting(SweptCopy::getState)
        .containsExactly(CopyState.ACTIVE);

    expireRetention();
    assertThat(runSweep().isNameReleased()).isTrue();
  }

  @Test
  void purgesNothingEarlyWhenTheLeaderClockWasBehindAtTheDeletion() {
    cluster.writeFirstCopy(true);
    cluster.nowMillis += Duration.ofDays(30).toMillis();

    assertThat(runSweep().getKeptCopies())
        .extracting(SweptCopy::getState)
        .containsExactly(CopyState.ACTIVE);

    expireRetention();
    assertThat(runSweep().isNameReleased()).isTrue();
  }

  @Test
  void keepsTheNameOfAPurgedResourceWithADivergedCopy() {
    closeResource();
    MoveRecord move = moveTo("ns-2");
    expireRetention();
    cluster.modifiedNamespaces.add("ns-1");
    assertThat(runSweep().getKeptCopies())
        .extracting(SweptCopy::getState)
        .containsExactly(CopyState.DIVERGED);
    assertThat(cluster.readMove(move).getState()).isEqualTo(MoveRecord.State.DIVERGED);
    assertThat(cluster.getResource().getState()).isEqualTo(ResourceRecord.State.PURGED);
  }

  @Test
  void reclaimsPastAnUnreachableIntermediateNamespace() {
    moveTo("ns-2");
    moveTo("ns-3");
    expireRetention();
    cluster.unreachableNamespaces.add("ns-2");
    SweepProcedure sweep = runSweep();
    assertThat(sweep.getReclaimedCopies())
        .extracting(SweptCopy::getNamespace)
        .containsExactly("ns-1");
    assertThat(sweep.getKeptCopies())
        .extracting(SweptCopy::getReason)
        .containsExactly("ns-2 is unreachable");
  }

  @Test
  void deletesNothingWithAStaleDirectoryRecord() {
    ResourceRecord stale = cluster.getResource();
    moveTo("ns-2");
    expireRetention();
    assertThat(cluster.runSweep(new SweepProcedure(stale, Map.of(), POLICY, false)))
        .containsExactly("READ");
  }

  @Test
  void losesToARestoreBetweenDecisionAndPurge() {
    closeResource();
    expireRetention();
    SweepProcedure sweep = createSweep();
    assertThat(cluster.runSweep(sweep, 2)).containsExactly("READ", "SET_CLOSED");
    cluster.writeFirstCopy(false);
    assertThat(cluster.runSweep(sweep)).containsExactly("PURGE", "SET_CLOSED");
    assertThat(cluster.getCopy("ns-1", 1).getState()).isEqualTo(CopyState.ACTIVE);
    assertThat(cluster.getResource().getClosed()).isFalse();
  }

  @Test
  void losesToARestoreBeforeThePurgeIsAnnounced() {
    closeResource();
    expireRetention();
    SweepProcedure sweep = createSweep();
    assertThat(cluster.runSweep(sweep, 1)).containsExactly("READ");
    cluster.writeFirstCopy(false);
    cluster.runSweep(sweep);
    assertThat(cluster.getCopy("ns-1", 1).getState()).isEqualTo(CopyState.ACTIVE);
    assertThat(cluster.getResource().getClosed()).isFalse();
  }

  @Test
  void theChangeStreamNamesARepositoryBeforeItsPurge() {
    closeResource();
    expireRetention();
    long revision = cluster.getResource().getRevision();

    SweepProcedure sweep = createSweep();
    while (!cluster.getCopy("ns-1", 1).getPurged()) {
      assertThat(cluster.runSweep(sweep, 1)).hasSize(1);
    }

    assertThat(cluster.getResource().getRevision()).isGreaterThan(revision);
  }

  @Test
  void releasesTheNameAfterAPurgeThatACrashLeftUnrecorded() {
    closeResource();
    expireRetention();
    assertThat(cluster.runSweep(createSweep(), 3)).endsWith("PURGE");
    assertThat(cluster.getResource().getClosed()).isTrue();
    assertThat(runSweep().isNameReleased()).isTrue();
  }

  @Test
  void keepsTheNameUntilEveryMemberHasUnlinkedEveryCopy() {
    closeResource();
    moveTo("ns-2");
    expireRetention();
    for (String namespace : List.of("ns-2", "ns-1")) {
      cluster.laggingNamespaces.add(namespace);
    }
    for (String namespace : List.of("ns-2", "ns-1")) {
      SweepProcedure sweep = runSweep();
      assertThat(sweep.isNameReleased()).isFalse();
      assertThat(sweep.getKeptCopies().getFirst().getReason())
          .contains("not yet unlinked on " + namespace);
      assertThat(cluster.getResource().getState()).isEqualTo(ResourceRecord.State.PURGED);
      cluster.laggingNamespaces.remove(namespace);
    }
    assertThat(runSweep().isNameReleased()).isTrue();
  }

  @Test
  void onlyReadsInADryRun() {
    closeResource();
    moveTo("ns-2");
    expireRetention();
    SweepProcedure dryRun = new SweepProcedure(cluster.getResource(), Map.of(), POLICY, true);
    assertThat(cluster.runSweep(dryRun)).containsOnly("READ");
    assertThat(dryRun.getReclaimedCopies())
        .extracting(SweptCopy::getState)
        .containsExactlyInAnyOrder(CopyState.RETIRED, CopyState.ACTIVE);
  }

  @Test
  void doesNotRecordADeletionInADryRun() {
    cluster.writeFirstCopy(true);
    expireRetention();
    SweepProcedure dryRun = new SweepProcedure(cluster.getResource(), Map.of(), POLICY, true);
    assertThat(cluster.runSweep(dryRun)).containsExactly("READ");
    assertThat(dryRun.getKeptCopies())
        .extracting(SweptCopy::getState)
        .containsExactly(CopyState.ACTIVE);
  }

  @Test
  void fencesAnExpiredReservationBeforeAbortingIt() {
    cluster = new ScriptedCluster();
    assertThat(cluster.runSweep(createSweep())).containsExactly("READ");
    expireRetention();
    assertThat(cluster.runSweep(createSweep())).containsExactly("READ", "DISCARD", "ABORT_CREATE");
  }

  @Test
  void commitsAReservationWhoseCreatePrecedesTheDiscard() {
    cluster = new ScriptedCluster();
    expireRetention();
    SweepProcedure sweep = createSweep();
    cluster.runSweep(sweep, 1);
    cluster.updateFirstCopy(NamespaceCommand.Builder::getCreateBuilder);
    assertThat(cluster.runSweep(sweep)).containsExactly("DISCARD", "COMMIT_CREATE");
  }

  @Test
  void keepsTheOldCopyIfTheCurrentOneIsDamagedBeforeTheReclaim() {
    moveTo("ns-2");
    expireRetention();
    SweepProcedure sweep = createSweep();
    cluster.runSweep(sweep, 4);

    cluster.modifiedNamespaces.add("ns-2");
    cluster.runSweep(sweep);

    assertThat(cluster.getCopy("ns-1", 1).getState()).isNotEqualTo(CopyState.DELETED);
    assertThat(sweep.getKeptCopies().getFirst().getReason()).contains("ns-2 is not intact");
  }

  @Test
  void purgesACopyThatWasClosedBeforeARecoveryIfTheDirectoryConfirmsIt() {
    closeResource();
    cluster.updateFirstCopy(NamespaceCommand.Builder::getMarkClosedBeforeRecoveryBuilder);
    expireRetention();
    assertThat(runSweep().isNameReleased()).isTrue();
  }

  @Test
  void keepsALostOldCopyListedIfAMemberDoesNotReportItsDisk() {
    MoveRecord move = moveTo("ns-2");
    cluster.eraseNamespace("ns-1");
    assertThat(runSweep().getKeptCopies().getFirst().getReason()).contains("may remain on ns-1");
    assertThat(cluster.readMove(move).getState()).isEqualTo(MoveRecord.State.SWITCHED);
  }

  @Test
  void endsAMoveWhoseSourceHasLostItsActivation() {
    MoveRecord inbound = moveTo("ns-2");
    MoveRecord outbound = moveTo("ns-3");
    cluster.eraseNamespace("ns-2");
    NamespaceCommand.Builder stage =
        NamespaceCommand.newBuilder().setCopy(cluster.getCopy("ns-2", 2).getId());
    stage.getStageBuilder().setSource(inbound.getSource()).setSpec(inbound.getSpec());
    cluster.executeStep(new Step.Execute("ns-2", stage.build()));
    expireRetention();

    runSweep();

    assertThat(cluster.readMove(outbound).getState()).isNotEqualTo(MoveRecord.State.SWITCHED);
  }

  private void closeResource() {
    cluster.writeFirstCopy(true);
    assertThat(cluster.runSweep(createSweep())).containsExactly("READ", "SET_CLOSED");
  }

  private MoveRecord moveTo(String namespace) {
    MoveRecord move = cluster.beginMove(namespace, false);
    cluster.runMove(cluster.createProcedure(move));
    return move;
  }

  private void expireRetention() {
    cluster.nowMillis += RETENTION.toMillis();
  }

  private SweepProcedure createSweep() {
    return new SweepProcedure(cluster.getResource(), Map.of(), POLICY, false);
  }

  private SweepProcedure createSweepAtLevel(int featureLevel) {
    return createSweepAtLevel(cluster.getResource(), featureLevel);
  }

  private static SweepProcedure createSweepAtLevel(ResourceRecord resource, int featureLevel) {
    NamespaceStatus.Builder source = NamespaceStatus.newBuilder().setAvailable(true);
    source.getRecordBuilder().setName("ns-1");
    source.addReportsBuilder().getBackupBuilder().setFeatureLevel(featureLevel);
    return new SweepProcedure(
        resource, Map.of(), POLICY, new ClusterHealth(List.of(source.build())), false);
  }

  private SweepProcedure runSweep() {
    SweepProcedure sweep = createSweep();
    cluster.runSweep(sweep);
    return sweep;
  }
}
