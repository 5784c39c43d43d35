package dev.mover.protocol.directory;

import static dev.mover.protocol.directory.DirectoryScript.beginMove;
import static dev.mover.protocol.directory.DirectoryScript.formatId;
import static dev.mover.protocol.directory.DirectoryScript.recordPurged;
import static dev.mover.protocol.directory.DirectoryScript.reserveName;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.ChangePosition;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.ResourceRoute;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RenameTransitionsTest {
  private static final String FIRST = formatId(1);
  private static final String SECOND = formatId(2);
  private static final String THIRD = formatId(3);
  private final DirectoryScript directory = new DirectoryScript();

  @BeforeEach
  void createResources() {
    directory.createResource(FIRST, "old", "ns-1");
    directory.createResource(SECOND, "other", "ns-1");
  }

  @Test
  void bothNamesAreReservedUntilTheCommit() {
    directory.assertRejected(beginRename(FIRST, "old", "OTHER"), "other already exists");
    directory.assertAccepted(beginRename(FIRST, "old", "New"));
    directory.assertAcceptedWithoutEffect(beginRename(FIRST, "old", "New"));
    directory.assertRejected(beginRename(FIRST, "old", "third"), "is being renamed to New");
    directory.assertRejected(beginRename(SECOND, "other", "NEW"), "unfinished rename");
    directory.assertRejected(reserveName(THIRD, "new", "ns-1"), "unfinished rename");
    directory.assertRejected(reserveName(THIRD, "old", "ns-1"), "old already exists");

    ChangePosition position = directory.state.getPosition();
    directory.assertAccepted(commitRename(1));

    assertThat(directory.state.listChanges(position, 10).getRoutesList())
        .extracting(ResourceRoute::getName)
        .containsExactly("New");
    directory.assertRejected(reserveName(THIRD, "new", "ns-1"), "New already exists");
    directory.assertAccepted(reserveName(THIRD, "old", "ns-1"));
  }

  @Test
  void rotationMovesEveryNameOfACycleOnce() {
    directory.createResource(THIRD, "third", "ns-2");
    directory.assertRejected(rotateNames(FIRST, SECOND, FIRST), "old is listed twice");

    directory.assertAccepted(rotateNames(FIRST, SECOND, THIRD));

    assertThat(Stream.of("other", "third", "old"))
        .map(
            name ->
                directory.runQuery(query -> query.setResourceName(name)).getResources(0).getId())
        .containsExactly(FIRST, SECOND, THIRD);
    assertThat(
            directory.listNames(
                query ->
                    query.setResources(
                        DirectoryQuery.ListResources.newBuilder().setNamespace("ns-1"))))
        .containsExactly("other", "third");
    directory.assertAccepted(commitRename(1));
    directory.assertRejected(rotateNames(FIRST), "other was renamed or purged meanwhile");
  }

  private static DirectoryCommand.Builder rotateNames(String... resourceIds) {
    DirectoryCommand.Builder command = DirectoryCommand.newBuilder();
    for (String id : resourceIds) {
      command.getRotateNamesBuilder().addEntriesBuilder().setResourceId(id);
    }
    return DirectoryScript.reviseRules(command);
  }

  @Test
  void delayedCommandsDoNotAffectALaterRename() {
    directory.assertAccepted(beginRename(FIRST, "old", "OLD"));
    directory.assertAccepted(commitRename(1));
    directory.assertRejected(beginRename(FIRST, "old", "third"), "old was renamed to OLD");
    directory.assertAccepted(beginRename(FIRST, "OLD", "new"));
    directory.assertAcceptedWithoutEffect(commitRename(1));
  }

  @Test
  void aRenameThatTheCopyIgnoredGetsAHigherVersionInsteadOfItsCommit() {
    directory.assertAccepted(beginRename(FIRST, "old", "new"));
    DirectoryCommand.Builder conflict = DirectoryScript.reviseRules(commitRename(1));
    conflict.getCommitRenameBuilder().setConflictingNameVersion(2);

    directory.assertAccepted(conflict);

    directory.assertAcceptedWithoutEffect(conflict);
    directory.assertRejected(reserveName(THIRD, "old", "ns-1"), "old already exists");
    directory.assertAccepted(commitRename(3));
    directory.assertAccepted(reserveName(THIRD, "old", "ns-1"));
  }

  @Test
  void anOpenMoveFollowsTheRename() {
    directory.assertAccepted(beginMove("move", FIRST, "ns-2"));
    directory.assertAccepted(beginRename(FIRST, "old", "new"));
    directory.assertAccepted(commitRename(1));
    directory.switchMove("move");

    assertThat(directory.getMove("move").getResourceName()).isEqualTo("new");
    assertThat(
            directory.listNames(
                query ->
                    query.setResources(
                        DirectoryQuery.ListResources.newBuilder().setNamespace("ns-2"))))
        .containsExactly("new");
  }

  @Test
  void aPurgeFreesThePendingName() {
    directory.assertAccepted(beginRename(FIRST, "old", "new"));
    directory.assertAccepted(recordPurged(FIRST, 1));
    directory.createResource(THIRD, "new", "ns-1");
    directory.assertRejected(commitRename(1), "old was purged");
  }

  @Test
  void formerNameIsReservedUntilItsOldCopyIsDeletedExceptForItsOwner() {
    directory.assertAccepted(beginMove("move", FIRST, "ns-2"));
    directory.switchMove("move");
    renameFirst("old", "new", 2);
    renameFirst("new", "newer", 2);
    directory.assertAccepted(DirectoryScript.recordDiverged(FIRST, 1));

    directory.assertRejected(reserveName(THIRD, "OLD", "ns-1"), "old copies of newer");
    directory.assertRejected(beginRename(SECOND, "other", "old"), "old copies of newer");
    directory.assertAccepted(reserveName(formatId(4), "new", "ns-1"));
    renameFirst("newer", "old", 2);
    renameFirst("old", "newer", 2);
    directory.assertAccepted(recordPurged(FIRST, 2));
    directory.assertRejected(reserveName(THIRD, "old", "ns-1"), "old copies of newer");

    directory.assertAccepted(DirectoryScript.recordDeleted(FIRST, 1));
    directory.assertAccepted(reserveName(THIRD, "old", "ns-1"));
  }

  @Test
  void openMoveReservesNoName() {
    directory.assertAccepted(beginMove("move", FIRST, "ns-2"));
    renameFirst("old", "new", 1);
    directory.switchMove("move");

    directory.assertAccepted(reserveName(THIRD, "old", "ns-1"));
  }

  @Test
  void sealedSourceReservesItsNameBeforeTheMoveIsCommitted() {
    directory.assertAccepted(beginMove("move", FIRST, "ns-2"));
    renameFirst("old", "new", 2);

    directory.assertRejected(reserveName(THIRD, "old", "ns-1"), "old copies of new");
    directory.switchMove("move");
    directory.assertRejected(reserveName(THIRD, "old", "ns-1"), "old copies of new");
  }

  /** The copy with {@code epoch} takes the rename's write. */
  private void renameFirst(String name, String newName, long epoch) {
    long nameVersion =
        directory
            .assertAccepted(DirectoryScript.reviseRules(beginRename(FIRST, name, newName)))
            .getResource()
            .getNameVersion();
    DirectoryCommand.Builder commit = DirectoryScript.reviseRules(commitRename(nameVersion));
    commit.getCommitRenameBuilder().setEpoch(epoch);
    directory.assertAccepted(commit);
  }

  private static DirectoryCommand.Builder beginRename(String id, String name, String newName) {
    return DirectoryCommand.newBuilder()
        .setBeginRename(
            DirectoryCommand.BeginRename.newBuilder()
                .setResourceId(id)
                .setExpectedName(name)
                .setNewName(newName));
  }

  private static DirectoryCommand.Builder commitRename(long nameVersion) {
    return DirectoryCommand.newBuilder()
        .setCommitRename(
            DirectoryCommand.CommitRename.newBuilder()
                .setResourceId(FIRST)
                .setNameVersion(nameVersion));
  }
}
