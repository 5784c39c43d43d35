package dev.mover.protocol.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.CommandResult;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.Digest;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.ForkPoint;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.TransferRoundResponse;
import dev.mover.protocol.namespace.Copies;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class ForkProcedureTest {
  private static final long STALL_MILLIS = 1_000;
  private static final ResourceRecord SOURCE =
      ResourceRecord.newBuilder().setId("source").setState(ResourceRecord.State.LIVE).build();
  private static final CopyRecord STAGED =
      CopyRecord.newBuilder()
          .setId(Copies.createId("fork", 1))
          .setState(CopyState.STAGING)
          .setForkPoint(ForkPoint.getDefaultInstance())
          .build();

  private final ForkProcedure procedure =
      new ForkProcedure(
          ResourceRecord.newBuilder().setId("fork").build(), Duration.ofMillis(STALL_MILLIS));

  @BeforeEach
  void acceptSource() {
    procedure.acceptSource(SOURCE);
  }

  @Test
  void pollsWithoutNewBytesDoNotEndAStall() {
    acceptRound("no sender", 0, 0);
    acceptRound("", 0, STALL_MILLIS);
    assertThat(getNextStepName()).isEqualTo("TransferRound");

    acceptRound("no sender", 0, STALL_MILLIS + 1);

    assertThat(getNextStepName()).isEqualTo("Discard");
    acceptRecord(STAGED.toBuilder().setState(CopyState.DELETED));
    assertThat(getNextCommand().getAbortCreate().getReason()).contains("no sender");
  }

  @Test
  void newBytesEndAStall() {
    acceptRound("no sender", 0, 0);
    acceptRound("", 1, STALL_MILLIS);

    acceptRound("no sender", 1, STALL_MILLIS + 1);

    assertThat(getNextStepName()).isEqualTo("TransferRound");
  }

  @Test
  void forkThatFinishesBeforeItsDiscardIsCommitted() {
    procedure.acceptSource(SOURCE.toBuilder().setState(ResourceRecord.State.PURGED).build());
    assertThat(getNextStepName()).isEqualTo("Discard");
    ForkPoint point = ForkPoint.newBuilder().setVersion(7).build();

    acceptRecord(STAGED.toBuilder().setState(CopyState.ACTIVE).setForkPoint(point));

    assertThat(getNextCommand().getCommitCreate().getForkPoint()).isEqualTo(point);
  }

  @Test
  void finishForkIsRejectedBelowTheVersionOfARestage() {
    NamespaceCommand.Builder restage = NamespaceCommand.newBuilder();
    restage.getRestageBuilder().setSourceVersion(7);
    CopyRecord restaged = Copies.predictResult(STAGED, restage.build()).getRecord();

    assertThat(finishFork(restaged, 6).getState()).isEqualTo(CopyState.STAGING);
    assertThat(finishFork(restaged, 7).getState()).isEqualTo(CopyState.ACTIVE);
    assertThat(finishFork(finishFork(restaged, 7), 8).getVersion()).isEqualTo(7);
  }

  private static CopyRecord finishFork(CopyRecord copy, long version) {
    NamespaceCommand.Builder command = NamespaceCommand.newBuilder();
    command.getFinishForkBuilder().setVersion(version).setDigest(Digest.EMPTY.toBytes());
    return Copies.predictResult(copy, command.build()).getRecord();
  }

  private void acceptRound(String failure, long transferredBytes, long nowMillis) {
    procedure.acceptReply(
        new Reply.TransferReply(
            TransferRoundResponse.newBuilder()
                .setRecord(STAGED)
                .setFailure(failure)
                .setTransferredBytes(transferredBytes)
                .build()),
        nowMillis);
  }

  private void acceptRecord(CopyRecord.Builder record) {
    procedure.acceptReply(
        new Reply.CopyReply(CommandResult.newBuilder().setRecord(record).build()), 0);
  }

  private String getNextStepName() {
    return procedure.planNext().orElseThrow().getName();
  }

  private DirectoryCommand getNextCommand() {
    return ((Step.UpdateDirectory) procedure.planNext().orElseThrow()).command();
  }
}
