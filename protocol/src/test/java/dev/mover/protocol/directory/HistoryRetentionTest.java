package dev.mover.protocol.directory;

import static dev.mover.protocol.directory.DirectoryScript.abortMove;
import static dev.mover.protocol.directory.DirectoryScript.beginMove;
import static dev.mover.protocol.directory.DirectoryScript.commitMove;
import static dev.mover.protocol.directory.DirectoryScript.formatId;
import static dev.mover.protocol.directory.DirectoryScript.recordDeleted;
import static dev.mover.protocol.directory.DirectoryScript.recordDiverged;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.AuditEvent;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.MoveRecord;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HistoryRetentionTest {
  private static final int CAPACITY = 3;
  private static final String MOVED = formatId(1);
  private static final String OTHER = formatId(2);

  private final DirectoryScript directory = new DirectoryScript(CAPACITY);
  private int epoch = 1;

  @BeforeEach
  void createResources() {
    directory.createResource(MOVED, "acme/moved", "ns-1");
    directory.createResource(OTHER, "acme/other", "ns-1");
  }

  @Test
  void keyCountStopsGrowing() {
    completeMoves(CAPACITY);
    long keyCount = countKeysOutsideChangeStream();
    completeMoves(10);

    assertThat(countKeysOutsideChangeStream()).isEqualTo(keyCount);
    assertThat(listMoveIds()).containsExactly("move-11", "move-12", "move-13");
  }

  @Test
  void moveWithLeftoverCopyIsKept() {
    directory.assertAccepted(beginMove("aborted", OTHER, "ns-2"));
    directory.assertAccepted(abortMove("aborted", false));
    directory.assertAccepted(beginMove("diverged", OTHER, "ns-2"));
    directory.switchMove("diverged");
    directory.assertAccepted(recordDiverged(OTHER, 1));
    completeMoves(10);

    assertThat(listMoveIds()).containsExactly("aborted", "diverged", "move-8", "move-9", "move-10");
  }

  @Test
  void delayedCommandsOfPrunedMovesHaveNoEffect() {
    directory.assertAccepted(beginMove("aborted", OTHER, "ns-2"));
    directory.assertAccepted(abortMove("aborted", true));
    DirectoryCommand.Builder request =
        beginMove("requested", OTHER, "ns-3").setRequestId("request");
    directory.assertAccepted(request);
    directory.switchMove("requested");
    directory.assertAccepted(recordDeleted(OTHER, 1));
    completeMoves(10);

    directory.assertRejected(beginMove("aborted", OTHER, "ns-2"), "is ABORTED");
    directory.assertRejected(abortMove("aborted", true), "aborted");
    directory.assertAcceptedWithoutEffect(request);
    directory.assertRejected(beginMoveFromEpoch(1), "expected 1");
    directory.assertRejected(commitMove("move-1"), "move-1");
    directory.assertAcceptedWithoutEffect(recordDeleted(MOVED, 1));
  }

  @Test
  void copyDeletionsDoNotDisplaceOperatorActions() {
    for (; epoch <= 5; epoch++) {
      directory.assertAccepted(beginMoveFromEpoch(epoch));
      directory.switchMove("move-" + epoch);
    }
    for (int oldEpoch = 1; oldEpoch <= 5; oldEpoch++) {
      directory.assertAccepted(recordDeleted(MOVED, oldEpoch));
    }

    assertThat(
            directory
                .runQuery(query -> query.setTable(DirectoryQuery.Table.EVENTS))
                .getEventsList())
        .extracting(AuditEvent::getAction)
        .containsExactly(
            "copy.delete", "copy.delete", "copy.delete", "move.start", "move.start", "move.start");
  }

  private void completeMoves(int count) {
    for (int lastEpoch = epoch + count; epoch < lastEpoch; epoch++) {
      directory.assertAccepted(beginMoveFromEpoch(epoch));
      directory.switchMove("move-" + epoch);
      directory.assertAccepted(recordDeleted(MOVED, epoch));
    }
  }

  private static DirectoryCommand.Builder beginMoveFromEpoch(int sourceEpoch) {
    return beginMove("move-" + sourceEpoch, MOVED, "ns-" + (1 + sourceEpoch % 2))
        .mergeBeginMove(
            DirectoryCommand.BeginMove.newBuilder().setExpectedSourceEpoch(sourceEpoch).build());
  }

  private List<String> listMoveIds() {
    return directory
        .runQuery(query -> query.setMoves(DirectoryQuery.ListMoves.getDefaultInstance()))
        .getMovesList()
        .stream()
        .map(MoveRecord::getId)
        .toList();
  }

  private long countKeysOutsideChangeStream() {
    return directory.dumpState().stream()
        .filter(entry -> !entry.key().startsWith("change:"))
        .count();
  }
}
