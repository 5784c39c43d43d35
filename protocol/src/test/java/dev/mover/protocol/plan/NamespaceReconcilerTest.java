package dev.mover.protocol.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.mover.protocol.AccessResponse;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.DirectoryPage;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.SealCheck;
import dev.mover.protocol.directory.Resources;
import dev.mover.protocol.namespace.Admission;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.recovery.NamespaceLeader;
import dev.mover.protocol.recovery.NamespaceReconciler;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** ns-1 loses entries. The simulator covers the orders in which several groups do. */
final class NamespaceReconcilerTest {
  private final ScriptedCluster cluster = ScriptedCluster.createWithResource();
  private boolean isDirectoryDown;
  private final Runnable rollBack = cluster.saveNamespace("ns-1");

  @Test
  void fencesACopyThatLostItsSealUntilTheGroupCanSupersedeIt() throws IOException {
    moveResource();
    rollBack.run();
    cluster.featureLevel = FeatureLevel.RELEASE_0_3;

    assertThat(reconcileCopies()).isFalse();
    assertThat(Admission.checkRead(getCopy(), 0)).isEqualTo(AccessResponse.Status.RETRY);

    cluster.featureLevel = FeatureLevel.RELEASE_0_4;
    assertThat(reconcileCopies()).isTrue();
    assertThat(getCopy().getState()).isEqualTo(CopyState.RETIRED);
    assertThat(getCopy().getSuccessor()).isEqualTo(cluster.getResource().getRoute());
  }

  @Test
  void supersedesACopyThatWasPinnedBelowTheEpochFloor() throws IOException {
    MoveRecord move = moveResource();
    rollBack.run();
    NamespaceCommand.Builder floor = NamespaceCommand.newBuilder();
    floor.getStoreBackupBuilder().getConfigurationBuilder().setDirectoryId("a").setEpochFloor(9);
    cluster.getNamespace("ns-1").apply(floor.build());

    assertThat(reconcileCopies()).isTrue();
    cluster.runSweep(createSweep());

    assertThat(cluster.readMove(move).getState()).isEqualTo(MoveRecord.State.DIVERGED);
  }

  @Test
  void raisesTheEpochFloorThatFencesThePinOfALostMove() throws IOException {
    cluster.updateDirectory(command -> command.getRecordReconciliationBuilder().setEpochFloor(9));
    reconcileCopies();

    NamespaceCommand.Builder pin = NamespaceCommand.newBuilder().setCopy(getCopy().getId());
    pin.getPinBuilder().setMoveEpoch(2);
    cluster.executeStep(new Step.Execute("ns-1", pin.build()));

    assertThat(getCopy().getPinEpoch()).isZero();
  }

  @Test
  void servesNoClientFromACopyWhosePurgeWasLost() throws IOException {
    cluster.writeFirstCopy(true);
    cluster.runSweep(createSweep());
    assertThat(cluster.getResource().getState()).isEqualTo(ResourceRecord.State.RELEASED);
    rollBack.run();

    reconcileCopies();

    assertThat(Admission.checkRead(getCopy(), 0)).isEqualTo(AccessResponse.Status.RETRY);
  }

  @Test
  void purgeKeepsAFencedCopy() {
    cluster.writeFirstCopy(true);
    cluster.updateFirstCopy(command -> command.getSetRecoveryFenceBuilder().setMoveEpoch(2));

    cluster.runSweep(createSweep());

    assertThat(getCopy().getState()).isEqualTo(CopyState.ACTIVE);
  }

  @Test
  void delayedCreateDoesNotReviveAMovedResource() throws IOException {
    moveResource();
    cluster.eraseNamespace("ns-1");
    reconcileCopies();

    NamespaceCommand.Builder create = NamespaceCommand.newBuilder().setCopy(getCopy().getId());
    create.getCreateBuilder().setSpec(cluster.getResource().getSpec()).setHistoryNumber(0);
    cluster.executeStep(new Step.Execute("ns-1", create.build()));

    assertThat(Admission.checkRead(getCopy(), 0)).isNotEqualTo(AccessResponse.Status.OK);
  }

  @Test
  void delayedReportOfALostPurgeLeavesAServedCopyListed() throws IOException {
    cluster.writeFirstCopy(true);
    SweepProcedure sweep = createSweep();
    while (!getCopy().getPurged()) {
      assertThat(cluster.runSweep(sweep, 1)).isNotEmpty();
    }
    cluster.runSweep(sweep, 1);
    rollBack.run();
    reconcileCopies();

    cluster.runSweep(sweep);

    assertThat(Resources.isLive(cluster.getResource()))
        .isEqualTo(Copies.isCurrent(getCopy()) && !Admission.hasRecoveryFence(getCopy()));
  }

  @Test
  void copyWhosePurgeWasLostServesOnceTheDirectoryRejectsTheDelayedReport() throws IOException {
    cluster.writeFirstCopy(true);
    SweepProcedure sweep = createSweep();
    assertThat(cluster.runSweep(sweep, 5)).endsWith("PURGE", "INSPECT");
    rollBack.run();
    assertThat(reconcileCopies()).isFalse();

    registerHistory();
    assertThat(reconcileCopies()).isTrue();
    assertThat(cluster.runSweep(sweep)).containsExactly("RECORD_DELETED");

    assertThat(Resources.isLive(cluster.getResource())).isTrue();
    assertThat(Admission.checkRead(getCopy(), 0)).isEqualTo(AccessResponse.Status.OK);
  }

  @Test
  void closedCopyAcceptsNoWriteWhileTheDirectoryMayAcceptADelayedReport() throws IOException {
    cluster.writeFirstCopy(true);

    assertDelayedReportHidesNoWrite(cluster.saveNamespace("ns-1"));
  }

  @Test
  @ExpectedToFail(
      value = "delayed-purge-report-unlists-copy",
      withExceptions = AssertionError.class)
  void copyThatLostItsCloseAcceptsNoWriteWhileTheDirectoryMayAcceptADelayedReport()
      throws IOException {
    cluster.writeFirstCopy(true);

    assertDelayedReportHidesNoWrite(rollBack);
  }

  @Test
  void purgeThatSurvivesARecoveryIsRecorded() throws IOException {
    cluster.writeFirstCopy(true);
    assertThat(cluster.runSweep(createSweep(), 4)).endsWith("PURGE");
    reconcileCopies();
    registerHistory();

    cluster.runSweep(createSweep());

    assertThat(cluster.getResource().getState()).isEqualTo(ResourceRecord.State.RELEASED);
  }

  @Test
  void delayedPurgeKeepsACopyWhoseClosedHintWasLost() {
    cluster.writeFirstCopy(true);
    SweepProcedure sweep = createSweep();
    assertThat(cluster.runSweep(sweep, 3)).containsExactly("READ", "SET_CLOSED", "SET_CLOSED");
    NamespaceCommand.Builder floor = NamespaceCommand.newBuilder();
    floor.getStoreBackupBuilder().getConfigurationBuilder().setDirectoryId("a").setEpochFloor(9);
    cluster.getNamespace("ns-1").apply(floor.build());

    assertThat(cluster.runSweep(sweep)).startsWith("PURGE");

    assertThat(getCopy().getState()).isEqualTo(CopyState.ACTIVE);
  }

  /** The namespace loses a Purge, and serves before the directory learns of either. */
  private void assertDelayedReportHidesNoWrite(Runnable loseEntries) {
    SweepProcedure sweep = createSweep();
    assertThat(cluster.runSweep(sweep, 5)).endsWith("PURGE", "INSPECT");
    loseEntries.run();
    NamespaceCommand.Builder backup = NamespaceCommand.newBuilder();
    backup.getStoreBackupBuilder().getConfigurationBuilder().setDirectoryId("a");
    cluster.getNamespace("ns-1").apply(backup.build());
    isDirectoryDown = true;
    assertThatIOException().isThrownBy(this::reconcileCopies);
    assertThat(cluster.getNamespace("ns-1").getSealCheck().getRebuildCount()).isOne();

    cluster.runSweep(sweep);

    assertThat(Resources.isLive(cluster.getResource()) || Admission.hasRecoveryFence(getCopy()))
        .as("the copy is listed, or accepts no write")
        .isTrue();
  }

  private void registerHistory() {
    cluster.updateDirectory(
        command ->
            command
                .getRegisterNamespaceBuilder()
                .setNamespace("ns-1")
                .addMembers(NodeAddress.getDefaultInstance())
                .setHistoryNumber(1));
  }

  private MoveRecord moveResource() {
    MoveRecord move = cluster.beginMove("ns-2", false);
    cluster.runMove(cluster.createProcedure(move));
    return move;
  }

  private CopyRecord getCopy() {
    return cluster.getCopy("ns-1", 1);
  }

  private SweepProcedure createSweep() {
    SweepPolicy policy = new SweepPolicy(Duration.ZERO, Duration.ZERO, Duration.ZERO);
    return new SweepProcedure(cluster.getResource(), Map.of(), policy, false);
  }

  private boolean reconcileCopies() throws IOException {
    boolean isServing = cluster.getNamespace("ns-1").getSealCheck().getRebuildCount() > 0;
    return new NamespaceReconciler("ns-1", cluster.getNamespace("ns-1"), new Environment())
        .reconcileCopies(SealCheck.newBuilder().setRebuildCount(1).setHistoryNumber(1), isServing);
  }

  private final class Environment implements NamespaceReconciler.Environment {
    @Override
    public int getFeatureLevel() {
      return cluster.featureLevel;
    }

    @Override
    public CopyRecord proposeCommand(NamespaceCommand command) {
      return ((Reply.CopyReply) cluster.executeStep(new Step.Execute("ns-1", command)))
          .result()
          .getRecord();
    }

    @Override
    public void proposeConcurrently(List<NamespaceCommand> commands) {
      commands.forEach(this::proposeCommand);
    }

    @Override
    public DirectoryPage queryDirectory(DirectoryQuery query) throws IOException {
      if (isDirectoryDown) {
        throw new IOException("the directory does not answer");
      }
      return cluster.queryDirectory(query);
    }

    @Override
    public NamespaceLeader connect(NamespaceRecord namespace) {
      throw new IllegalStateException("no move is open, and the directory answers");
    }

    @Override
    public void logWarning(String message) {}
  }
}
