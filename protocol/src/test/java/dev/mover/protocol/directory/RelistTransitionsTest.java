package dev.mover.protocol.directory;

import static dev.mover.protocol.directory.DirectoryScript.beginMove;
import static dev.mover.protocol.directory.DirectoryScript.formatId;
import static dev.mover.protocol.directory.DirectoryScript.recordDeleted;
import static dev.mover.protocol.directory.DirectoryScript.recordPurged;
import static dev.mover.protocol.directory.DirectoryScript.reserveName;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.CopyState;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryResult;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.namespace.Copies;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RelistTransitionsTest {
  private static final String ID = formatId(1);
  private final DirectoryScript directory = new DirectoryScript();

  @BeforeEach
  void completeMove() {
    directory.createResource(ID, "name", "ns-1");
    directory.assertAccepted(beginMove("first", ID, "ns-2"));
    directory.switchMove("first");
    directory.assertAccepted(recordDeleted(ID, 1));
  }

  @Test
  void listsTheCopyOnceUntilItIsDeletedAgain() {
    DirectoryResult result = directory.assertAccepted(relistCopy("second", 1));

    assertThat(result.getResource().getCopiesList())
        .map(copy -> copy.getRoute().getEpoch() + " " + copy.getRole())
        .containsExactly("1 OLD", "2 CURRENT");
    assertThat(directory.getNamespace("ns-1").getCopyCount()).isEqualTo(1);
    directory.assertRejected(relistCopy("third", 1), "is listed");
    directory.assertAccepted(recordDeleted(ID, 1));
    assertThat(directory.getMove("second").getState()).isEqualTo(MoveRecord.State.COMPLETED);
    assertThat(directory.getNamespace("ns-1").getCopyCount()).isZero();
  }

  @Test
  void refusesTheSourceOfAMoveThatTheDirectoryHasLost() {
    directory.assertRejected(relistCopy("second", 3), "not the source of a committed move");
  }

  @Test
  void reservesTheNameOfAPurgedResourceAgain() {
    directory.assertAccepted(recordPurged(ID, 2));

    directory.assertAccepted(relistCopy("second", 1));

    directory.assertRejected(reserveName(formatId(2), "name", "ns-1"), "is reserved until");
    assertThat(directory.assertAccepted(recordDeleted(ID, 1)).getResource().getState())
        .isEqualTo(ResourceRecord.State.RELEASED);
  }

  @Test
  void leavesAReusedNameWithItsOwner() {
    directory.assertAccepted(recordPurged(ID, 2));
    directory.createResource(formatId(2), "name", "ns-1");

    directory.assertAccepted(relistCopy("second", 1));
    directory.assertAccepted(recordDeleted(ID, 1));

    assertThat(directory.runQuery(query -> query.setResourceName("name")).getResourcesList())
        .map(ResourceRecord::getId)
        .containsExactly(formatId(2));
  }

  private static DirectoryCommand.Builder relistCopy(String moveId, long epoch) {
    DirectoryCommand.Builder command = DirectoryCommand.newBuilder();
    command
        .getRelistCopyBuilder()
        .setMoveId(moveId)
        .setNamespace("ns-1")
        .getCopyBuilder()
        .setId(Copies.createId(ID, epoch))
        .setState(CopyState.RETIRED)
        .getSuccessorBuilder()
        .setNamespace("ns-2")
        .setEpoch(epoch + 1);
    return DirectoryScript.reviseRules(command);
  }
}
