package dev.mover.protocol.plan;

import static dev.mover.protocol.plan.ScriptedCluster.RESOURCE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.WriteRequest;
import dev.mover.protocol.directory.Resources;
import dev.mover.protocol.namespace.Admission;
import dev.mover.protocol.namespace.Copies;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A move from ns-1 to ns-2 loses one end after each of its plans. */
class LostNamespaceMoveTest {
  private final ScriptedCluster cluster = ScriptedCluster.createWithResource();
  private final MoveRecord move = cluster.beginMove("ns-2", false);
  private final MoveProcedure procedure = cluster.createProcedure(move);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6})
  void verifiedDestinationReplacesALostSourceAndAnyOtherIsDiscarded(int planCount) {
    cluster.runMove(procedure, planCount);
    CopyRecord before = cluster.getCopy("ns-2", 2);

    declareLost("ns-1");
    cluster.runMove(procedure);

    CopyRecord after = cluster.getCopy("ns-2", 2);
    boolean hasData = Copies.isVerified(before) || Copies.wasActivated(before);
    assertThat(after.getState()).isEqualTo(hasData ? CopyState.ACTIVE : CopyState.DELETED);
    assertThat(after.getRecovered()).isEqualTo(Copies.isVerified(before));
    assertThat(cluster.readMove(move).getState())
        .isEqualTo(hasData ? MoveRecord.State.SWITCHED : MoveRecord.State.ABORTED);
    dropCopies("ns-1");
    assertThat(cluster.getResource().getState())
        .isEqualTo(hasData ? ResourceRecord.State.LIVE : ResourceRecord.State.PURGED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void resourceSurvivesTheLossOfItsDestination(int planCount) {
    cluster.writeFirstCopy(false);
    cluster.runMove(procedure, planCount);
    boolean wasSealed = cluster.getCopy("ns-1", 1).hasSuccessor();

    declareLost("ns-2");
    cluster.runMove(procedure);
    if (wasSealed) {
      assertThat(cluster.runMove(cluster.createProcedure(beginRecovery())))
          .containsExactly(
              "READ", "STAGE", "TRANSFER_ROUND", "RECOVER", "COMMIT_MOVE", "RECORD_RETIRED");
    }
    dropCopies("ns-2");

    ResourceRecord resource = cluster.getResource();
    CopyRecord current =
        cluster.getCopy(resource.getRoute().getNamespace(), resource.getRoute().getEpoch());
    assertThat(current.getState()).isEqualTo(CopyState.ACTIVE);
    assertThat(current.getVersion()).isEqualTo(1);
    assertThat(current.getPinEpoch()).isZero();
    assertThat(current.getRecovered()).isEqualTo(wasSealed);
    assertThat(Resources.listCopiesIn(resource, "ns-2")).isEmpty();
  }

  @Test
  void verifyThatTheCoordinatorHasNotSeenIsNotDiscarded() {
    cluster.runMove(procedure, 1);
    cluster.runMove(cluster.createProcedure(cluster.readMove(move)), 2);
    cluster.updateDirectory(command -> command.getCancelMoveBuilder().setMoveId(move.getId()));

    declareLost("ns-1");

    assertThat(cluster.runMove(procedure)).startsWith("READ", "RECOVER");
  }

  @Test
  void moveThatLosesBothEndsIsAborted() {
    cluster.runMove(procedure, 3);

    declareLost("ns-1");
    declareLost("ns-2");

    assertThat(cluster.runMove(procedure)).containsExactly("ABORT_MOVE");
  }

  @Test
  void deletedResourceIsRecoveredAsDeleted() {
    cluster.runMove(procedure);
    cluster.updateDirectory(
        command ->
            command.getSetClosedBuilder().setResourceId(RESOURCE_ID).setClosed(true).setVersion(9));
    declareLost("ns-2");

    cluster.runMove(cluster.createProcedure(beginRecovery()));

    assertThat(cluster.getCopy("ns-3", 3).getAttributes().getClosed()).isTrue();
    assertThat(cluster.getResource().getClosedVersion()).isZero();
  }

  @Test
  void resourceThatIsRecoveredAsDeletedIsNotPurged() {
    cluster.writeFirstCopy(true);
    cluster.runMove(procedure);
    setClosedHint(true, 1);

    recoverFromOldCopy();
    dropCopies("ns-2");

    SweepPolicy policy = new SweepPolicy(Duration.ZERO, Duration.ZERO, Duration.ZERO);
    cluster.runSweep(new SweepProcedure(cluster.getResource(), Map.of(), policy, false));
    CopyRecord copy = cluster.getCopy("ns-3", 3);
    assertThat(copy.getState()).isEqualTo(CopyState.ACTIVE);
    assertThat(copy.getAttributes().getCloseUnconfirmed()).isTrue();
    WriteRequest close =
        WriteRequest.newBuilder()
            .setOperation(WriteRequest.Operation.CLOSE)
            .setKnownVersion(copy.getVersion())
            .build();
    assertThat(
            Admission.checkWrite(
                copy, cluster.getNamespace("ns-3").getReceipts(copy.getId()), close, 5_000))
        .isInstanceOfSatisfying(
            Admission.Accepted.class,
            accepted -> {
              assertThat(accepted.attributes().getCloseUnconfirmed()).isFalse();
              assertThat(accepted.attributes().getClosedAtMillis()).isEqualTo(5_000);
            });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyThatIsNewerThanTheHintDecidesWhetherItIsClosed(boolean isClosed) {
    cluster.writeFirstCopy(!isClosed);
    setClosedHint(!isClosed, 1);
    cluster.writeFirstCopy(isClosed);
    cluster.runMove(procedure);

    recoverFromOldCopy();

    assertThat(cluster.getCopy("ns-3", 3).getAttributes().getClosed()).isEqualTo(isClosed);
    assertThat(cluster.getResource().getClosedVersion()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void secondRecoveryFromOneOldCopyKeepsTheClosedFlagOfTheFirst(
      boolean isCopyClosed, boolean isHintNewer) {

    cluster.writeFirstCopy(!isCopyClosed);
    cluster.writeFirstCopy(isCopyClosed);
    cluster.runMove(procedure);
    setClosedHint(!isCopyClosed, isHintNewer ? 3 : 1);
    recoverFromOldCopy();
    boolean expected = isCopyClosed != isHintNewer;
    assertThat(cluster.getCopy("ns-3", 3).getAttributes().getClosed()).isEqualTo(expected);
    declareLost("ns-3");

    MoveRecord recovery =
        cluster
            .updateDirectory(
                command ->
                    command
                        .getRecoverResourceBuilder()
                        .setMoveId("second-recovery")
                        .setResourceId(RESOURCE_ID)
                        .setOldEpoch(1)
                        .setDestination("ns-1"))
            .getMove();
    cluster.runMove(cluster.createProcedure(recovery));

    assertThat(cluster.getCopy("ns-1", 4).getState()).isEqualTo(CopyState.ACTIVE);
    assertThat(cluster.getCopy("ns-1", 4).getAttributes().getClosed()).isEqualTo(expected);
    assertThat(cluster.getResource().getClosed()).isEqualTo(expected);
  }

  @Test
  void closedHintWhoseVersionAnOlderReleaseHasClearedStillCounts() {
    cluster.writeFirstCopy(false);
    cluster.runMove(procedure);
    setClosedHint(true, 0);

    recoverFromOldCopy();

    assertThat(cluster.getCopy("ns-3", 3).getAttributes().getClosed()).isTrue();
  }

  @Test
  void copyThatWasStagedBeforeARenameIsRecoveredUnderTheCurrentName() {
    cluster.runMove(procedure, 2);
    long nameVersion =
        cluster
            .updateDirectory(
                command ->
                    command
                        .getBeginRenameBuilder()
                        .setResourceId(RESOURCE_ID)
                        .setExpectedName("acme/web")
                        .setNewName("acme/app"))
            .getResource()
            .getNameVersion();
    cluster.updateDirectory(
        command ->
            command
                .getCommitRenameBuilder()
                .setResourceId(RESOURCE_ID)
                .setNameVersion(nameVersion));

    declareLost("ns-1");
    cluster.runMove(procedure);

    CopyRecord copy = cluster.getCopy("ns-2", 2);
    assertThat(copy.getRecovered()).isTrue();
    assertThat(copy.getAttributes().getName()).isEqualTo("acme/app");
  }

  private void setClosedHint(boolean closed, long version) {
    cluster.updateDirectory(
        command ->
            command
                .getSetClosedBuilder()
                .setResourceId(RESOURCE_ID)
                .setClosed(closed)
                .setVersion(version));
  }

  private void recoverFromOldCopy() {
    declareLost("ns-2");
    cluster.runMove(cluster.createProcedure(beginRecovery()));
  }

  private void declareLost(String namespace) {
    cluster.unreachableNamespaces.add(namespace);
    cluster.updateDirectory(command -> command.getDeclareLostBuilder().setNamespace(namespace));
    procedure.acceptMove(cluster.readMove(move));
  }

  private MoveRecord beginRecovery() {
    return cluster
        .updateDirectory(
            command ->
                command
                    .getRecoverResourceBuilder()
                    .setMoveId("recovery")
                    .setResourceId(RESOURCE_ID)
                    .setOldEpoch(1)
                    .setDestination("ns-3"))
        .getMove();
  }

  private void dropCopies(String namespace) {
    cluster.updateDirectory(
        command ->
            command.getDropLostCopiesBuilder().setNamespace(namespace).setResourceId(RESOURCE_ID));
    cluster.updateDirectory(command -> command.getFinishRemovalBuilder().setNamespace(namespace));
  }
}
