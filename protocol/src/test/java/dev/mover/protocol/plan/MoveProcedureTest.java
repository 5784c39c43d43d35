package dev.mover.protocol.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mover.protocol.CopyLocation;
import dev.mover.protocol.Digest;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.TransferRoundResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class MoveProcedureTest {
  private final ScriptedCluster cluster = ScriptedCluster.createWithResource();
  private final MoveRecord move = cluster.beginMove("ns-2", false);
  private final MoveProcedure procedure = cluster.createProcedure(move);

  @Test
  void sealsAnIdleResourceWithoutAPause() {
    assertThat(cluster.runMove(procedure))
        .containsExactly(
            "PIN",
            "STAGE",
            "UPDATE_MOVE",
            "TRANSFER_ROUND",
            "SEAL",
            "ACTIVATE",
            "COMMIT_MOVE",
            "RETIRE",
            "RECORD_RETIRED");
    assertThat(cluster.readMove(move).getState()).isEqualTo(MoveRecord.State.SWITCHED);
  }

  @Test
  void relocationAbortsAnUnsealedMove() {
    cluster.runMove(procedure, 2);
    procedure.requestRelocation();
    assertThat(cluster.runMove(procedure)).containsExactly("ABORT", "DISCARD", "ABORT_MOVE");
  }

  @Test
  void relocationLeavesASealedMoveToFinish() {
    assertThat(cluster.runMove(procedure, 3)).endsWith("SEAL");
    procedure.requestRelocation();
    cluster.runMove(procedure);
    assertThat(cluster.readMove(move).getState()).isEqualTo(MoveRecord.State.SWITCHED);
  }

  @Test
  void sendsNothingToTheDirectoryInsideThePause() {
    pauseSource();
    assertThat(cluster.runMove(procedure)).startsWith("APPEND", "SEAL", "ACTIVATE", "COMMIT_MOVE");
    assertThat(cluster.getCopy("ns-2", 2).getVersion()).isEqualTo(1);
    assertThat(cluster.readMove(move).getProgress().getPauseCount()).isEqualTo(1);
  }

  @Test
  void resumesWritersWhenThePauseBudgetElapses() {
    pauseSource();
    cluster.nowMillis += 501;
    assertThat(cluster.runMove(procedure)).startsWith("RESUME", "TRANSFER_ROUND", "SEAL");
  }

  @Test
  void resumesWritersWhenTheDestinationFailsInsideThePause() {
    pauseSource();
    cluster.unreachableNamespaces.add("ns-2");
    assertThat(cluster.runMove(procedure, 4))
        .containsExactly("APPEND", "RESUME", "TRANSFER_ROUND", "READ", "TRANSFER_ROUND", "READ");
  }

  @Test
  void resumesAnotherCoordinatorsPauseWhenTheDestinationIsUnreachable() {
    pauseSource();
    cluster.unreachableNamespaces.add("ns-2");
    assertThat(cluster.runMove(cluster.createProcedure(cluster.readMove(move)), 2))
        .containsExactly("PIN", "STAGE", "RESUME");
  }

  @Test
  void abortsAMoveWhoseEpochTheSourceHasSealedForAnotherNamespace() {
    cluster.updateFirstCopy(command -> command.getPinBuilder().setMoveEpoch(2));
    ByteString digest = Digest.EMPTY.toBytes();
    cluster.updateFirstCopy(
        command ->
            command
                .getSealBuilder()
                .setDigest(digest)
                .setSourceDigest(digest)
                .getDestinationBuilder()
                .setNamespace("ns-3")
                .setEpoch(2));

    assertThat(cluster.runMove(procedure)).endsWith("DISCARD", "ABORT_MOVE");
    assertThat(cluster.readMove(move).getFailureReason()).contains("already moved to ns-3");
  }

  @Test
  void finishesAnAbortThatACrashedCoordinatorBegan() {
    cluster.runMove(procedure, 1);
    cluster.updateFirstCopy(command -> command.getAbortBuilder().setMoveEpoch(2));
    cluster.unreachableNamespaces.add("ns-2");
    assertThat(cluster.runMove(procedure))
        .containsExactly("TRANSFER_ROUND", "TRANSFER_ROUND", "READ", "DISCARD", "ABORT_MOVE");
  }

  @Test
  void rollsForwardWhenCancelledAfterSeal() {
    assertThat(cluster.runMove(procedure, 3)).endsWith("SEAL");
    assertThat(cluster.runMove(cluster.createProcedure(cancelMove())))
        .containsExactly("ABORT", "ACTIVATE", "COMMIT_MOVE", "RETIRE", "RECORD_RETIRED");
  }

  @Test
  void abortsWithoutWaitingForAnUnreachableDestination() {
    cluster.runMove(procedure, 1);
    cluster.unreachableNamespaces.add("ns-2");
    procedure.acceptMove(cancelMove());
    procedure.acceptMove(move);
    assertThat(cluster.runMove(procedure)).containsExactly("ABORT", "DISCARD", "ABORT_MOVE");
    assertThat(cluster.getResource().getCopies(1).getRole()).isEqualTo(CopyLocation.Role.ABORTED);
    assertThat(cluster.getCopy("ns-1", 1).getPinEpoch()).isZero();
  }

  @Test
  void abortsWhenTheDigestsDifferAtOneVersion() {
    cluster.sourceDigest = ByteString.copyFromUtf8("other");
    assertThat(cluster.runMove(procedure)).doesNotContain("ACTIVATE").endsWith("ABORT_MOVE");
    assertThat(cluster.readMove(move).getFailureReason()).contains("digest");
  }

  @Test
  void abortsAStalledMoveOnlyIfItBelongsToADrain() {
    MoveProcedure drainMove =
        cluster.createProcedure(
            move.toBuilder().setState(MoveRecord.State.COPYING).setDrainId("drain").build());
    cluster.unreachableNamespaces.add("ns-2");
    cluster.nowMillis += 61_000;
    assertThat(cluster.runMove(procedure)).doesNotContain("ABORT");
    assertThat(procedure.getFailure()).isEqualTo("ns-2 is unreachable");
    assertThat(cluster.runMove(drainMove)).endsWith("ABORT_MOVE");
    assertThat(cluster.readMove(move).getFailureReason())
        .isEqualTo("no progress for 60 s: ns-2 is unreachable");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void pollsOfARunningRoundPostponeTheStallTimeoutOnlyWithProgress(int bytesPerRound) {
    MoveProcedure drainMove =
        cluster.createProcedure(
            move.toBuilder().setState(MoveRecord.State.COPYING).setDrainId("drain").build());
    assertThat(cluster.runMove(drainMove, 1)).containsExactly("PIN", "STAGE");
    Step round = new Step.TransferRound("ns-2", cluster.getCopy("ns-2", 2).getId());

    for (int index = 1; index <= 8; index++) {
      cluster.nowMillis += 10_000;
      TransferRoundResponse.Builder response =
          TransferRoundResponse.newBuilder().setTransferredBytes((long) index * bytesPerRound);
      drainMove.acceptReply(round, new Reply.TransferReply(response.build()), cluster.nowMillis);
      response.setFailure("cannot connect");
      drainMove.acceptReply(round, new Reply.TransferReply(response.build()), cluster.nowMillis);
    }

    assertThat(cluster.runMove(drainMove))
        .endsWith(bytesPerRound == 0 ? "ABORT_MOVE" : "RECORD_RETIRED");
  }

  @Test
  void recordsAPurgeThatTheDirectoryHasMissedWhenItAborts() {
    cluster.writeFirstCopy(true);
    cluster.updateFirstCopy(command -> command.getPurgeBuilder().setVersion(1));

    assertThat(cluster.runMove(procedure)).endsWith("ABORT_MOVE");

    assertThat(cluster.readMove(move).getFailureReason()).isEqualTo("the resource was purged");
    assertThat(cluster.getResource().getState()).isEqualTo(ResourceRecord.State.PURGED);
  }

  @Test
  void repeatsTransferRoundsWhileHeld() {
    cluster.runMove(procedure);
    MoveRecord heldMove = cluster.beginMove("ns-1", true);
    MoveProcedure held = cluster.createProcedure(heldMove);
    assertThat(cluster.runMove(held)).endsWith("TRANSFER_ROUND", "UPDATE_MOVE");
    assertThat(cluster.runMove(held)).containsExactly("TRANSFER_ROUND");
    held.acceptMove(
        cluster
            .updateDirectory(command -> command.getReleaseMoveBuilder().setMoveId(heldMove.getId()))
            .getMove());
    assertThat(cluster.runMove(held))
        .startsWith("TRANSFER_ROUND", "SEAL")
        .endsWith("RECORD_RETIRED");
  }

  @Test
  void countsTheCutoverFromTheSeal() {
    cluster.runMove(procedure, 2);
    cluster.nowMillis += 30;
    cluster.runMove(procedure);

    assertThat(cluster.readMove(move).getProgress().getFirstPauseAtMillis())
        .isEqualTo(cluster.nowMillis);
  }

  private void pauseSource() {
    cluster.runMove(procedure, 2);
    cluster.writeFirstCopy(false);
    assertThat(cluster.runMove(procedure, 2)).containsExactly("SEAL", "PAUSE");
  }

  private MoveRecord cancelMove() {
    return cluster
        .updateDirectory(command -> command.getCancelMoveBuilder().setMoveId(move.getId()))
        .getMove();
  }
}
