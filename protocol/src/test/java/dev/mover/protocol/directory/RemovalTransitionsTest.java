package dev.mover.protocol.directory;

import static dev.mover.protocol.IncarnationVerdict.CONFIRMED;
import static dev.mover.protocol.IncarnationVerdict.FENCED;
import static dev.mover.protocol.IncarnationVerdict.REFUSED;
import static dev.mover.protocol.directory.DirectoryScript.abortMove;
import static dev.mover.protocol.directory.DirectoryScript.beginMove;
import static dev.mover.protocol.directory.DirectoryScript.formatId;
import static dev.mover.protocol.directory.DirectoryScript.reserveName;
import static dev.mover.protocol.directory.DirectoryScript.setNamespaceState;
import static dev.mover.protocol.directory.DirectoryScript.startDrain;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryCommand.DropLostCopies;
import dev.mover.protocol.DirectoryCommand.FenceNamespace;
import dev.mover.protocol.DirectoryCommand.FinishRemoval;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.SettledResource;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RemovalTransitionsTest {
  private static final String ID = formatId(1);

  private final DirectoryScript directory = new DirectoryScript();

  @BeforeEach
  void recordIncarnation() {
    directory.reportEmpty("ns-1", "first");
  }

  @Test
  void removalFencesAnEmptyNamespaceAndThenFreesItsName() {
    directory.assertRejected(finishRemoval(), "not fenced");
    directory.assertAccepted(DirectoryCommand.newBuilder().setBeginRemoval(createFence()));

    assertThat(directory.reportEstablished("ns-1", "first")).isEqualTo(FENCED);
    directory.assertRejected(reserveName(ID, "acme/web", "ns-1"), "being removed");
    assertThat(directory.reportEmpty("ns-1", "second")).isEqualTo(REFUSED);

    directory.assertAccepted(finishRemoval());
    directory.assertRejected(setNamespaceState("ns-1", NamespaceRecord.State.OPEN), "was removed");
    assertThat(directory.reportEmpty("ns-1", "second")).isEqualTo(CONFIRMED);
    directory.createResource(ID, "acme/web", "ns-1");
    directory.assertRejected(declareLost(), "has incarnation 'second'");
    directory.assertRejected(finishRemoval(), "not fenced");
  }

  @Test
  void noMoveBeginsOutOfANamespaceThatIsDeclaredLost() {
    directory.createResource(ID, "acme/web", "ns-1");
    directory.assertAccepted(declareLost());

    directory.assertRejected(
        DirectoryScript.reviseRules(DirectoryScript.beginMove("move", ID, "ns-2")),
        "declared LOST");
  }

  @Test
  void recoveryEventStatesNoTimeThatARebuildHasSet() {
    // As after a rebuild, the resource and its move have the same creation time.
    directory.assertAccepted(reserveName(ID, "acme/web", "ns-2").setTimeMillis(5_000));
    directory.assertAccepted(DirectoryScript.commitCreate(ID));
    directory.assertAccepted(DirectoryScript.beginMove("move", ID, "ns-1").setTimeMillis(5_000));
    directory.switchMove("move");
    directory.assertAccepted(declareLost());
    DirectoryCommand.Builder recovery = DirectoryScript.reviseRules(DirectoryCommand.newBuilder());
    recovery
        .getRecoverResourceBuilder()
        .setMoveId("recovery")
        .setResourceId(ID)
        .setOldEpoch(1)
        .setDestination("ns-3");

    directory.assertAccepted(recovery);

    assertThat(
            directory
                .runQuery(query -> query.setTable(DirectoryQuery.Table.EVENTS))
                .getEvents(0)
                .getDetail())
        .endsWith("as of an unknown time");
  }

  @Test
  void firstSettlementIsKeptUntilAnotherIncarnationIsFenced() {
    directory.createResource(ID, "acme/web", "ns-1");
    directory.assertAccepted(declareLost());
    for (String outcome : List.of("LOST", "INTACT")) {
      DirectoryCommand.Builder drop = DirectoryScript.reviseRules(dropCopies(ID, false));
      drop.getDropLostCopiesBuilder().getSettlementBuilder().setOutcome(outcome);
      directory.assertAccepted(drop);
      directory.assertAccepted(declareLost());
    }
    directory.assertAccepted(finishRemoval());
    assertThat(listSettlements()).extracting(SettledResource::getOutcome).containsExactly("LOST");

    directory.reportEmpty("ns-1", "second");
    DirectoryCommand.Builder declaration = declareLost();
    declaration.getDeclareLostBuilder().setIncarnationId("second");
    directory.assertAccepted(declaration);

    assertThat(listSettlements()).isEmpty();
  }

  private List<SettledResource> listSettlements() {
    return directory.runQuery(query -> query.setSettledResources("ns-1")).getSettledResourcesList();
  }

  @Test
  void copyThatArrivesAfterTheEvidencePreventsTheRemoval() {
    directory.assertAccepted(reserveName(ID, "acme/web", "ns-1"));
    directory.assertRejected(
        DirectoryCommand.newBuilder().setBeginRemoval(createFence()), "not empty");
  }

  @Test
  void declarationEndsTheDrainFreesTheNamesAndFencesTheReturningDisks() {
    directory.createResource(ID, "acme/web", "ns-1");
    directory.assertAccepted(reserveName(formatId(2), "acme/reserved", "ns-1"));
    directory.assertAccepted(startDrain("drain-1", "ns-1", 1));
    directory.assertRejected(dropCopies(ID, false), "not declared lost");

    directory.assertAccepted(declareLost());
    directory.assertAcceptedWithoutEffect(declareLost());

    assertThat(directory.getDrain("ns-1").getState()).isEqualTo(DrainRecord.State.CANCELLED);
    assertThat(directory.reportEstablished("ns-1", "first")).isEqualTo(FENCED);
    assertThat(directory.reportEmpty("ns-1", "second")).isEqualTo(REFUSED);
    directory.assertRejected(finishRemoval(), "not empty");
    directory.assertAccepted(dropCopies(ID, false));
    directory.assertAccepted(dropCopies(formatId(2), false));
    directory.assertAccepted(finishRemoval());
    directory.createResource(formatId(3), "acme/web", "ns-2");
    directory.createResource(formatId(4), "acme/reserved", "ns-2");

    assertThat(directory.reportEmpty("ns-1", "second")).isEqualTo(CONFIRMED);
    assertThat(directory.reportEstablished("ns-1", "first")).isEqualTo(FENCED);
    assertThat(directory.getNamespace("ns-1").getState()).isEqualTo(NamespaceRecord.State.CLOSED);
    assertThat(directory.getNamespace("ns-1").getCondition())
        .isEqualTo(NamespaceRecord.Condition.NORMAL);
  }

  @Test
  void lostCopyIsNotDroppedWhileAnOldCopyCouldReplaceIt() {
    directory.createResource(ID, "acme/web", "ns-2");
    directory.assertAccepted(beginMove("move-1", ID, "ns-1"));
    directory.switchMove("move-1");
    directory.assertAccepted(declareLost());

    directory.assertRejected(dropCopies(ID, false), "has an old copy");
    directory.assertAccepted(dropCopies(ID, true));
  }

  @Test
  void moveFromALostSourceEndsOnlyByItsDestination() {
    directory.createResource(ID, "acme/web", "ns-1");
    directory.assertAccepted(beginMove("move-1", ID, "ns-2"));
    directory.assertAccepted(declareLost());

    directory.assertRejected(dropCopies(ID, true), "has the open move");
    directory.assertRejected(abortMove("move-1", false), "must be discarded first");
    DirectoryCommand.Builder fencedAbort = abortMove("move-1", false);
    fencedAbort.getAbortMoveBuilder().setDestinationFenced(true);
    directory.assertAccepted(fencedAbort);
    directory.assertAccepted(dropCopies(ID, false));
  }

  private static FenceNamespace.Builder createFence() {
    return FenceNamespace.newBuilder().setNamespace("ns-1").setIncarnationId("first");
  }

  @Test
  void declarationNeedsItsSuspensionToBeInForce() {
    DirectoryCommand.Builder declaration = declareLost();
    declaration.getDeclareLostBuilder().setSuspensionId("second");
    directory.assertAccepted(suspendNamespace("first", /* cancel= */ false));
    directory.assertRejected(declaration, "another declaration has begun");

    directory.assertAccepted(suspendNamespace("second", /* cancel= */ false));
    var _ = directory.reportEstablished("ns-1", declaration.getDeclareLost().getIncarnationId());
    directory.assertRejected(declaration, "a member has reported");

    directory.assertAccepted(suspendNamespace("second", /* cancel= */ false));
    directory.assertAccepted(suspendNamespace("first", /* cancel= */ true));
    directory.assertAccepted(declaration);
    assertThat(directory.getNamespace("ns-1").getSuspensionId()).isEmpty();
  }

  private static DirectoryCommand.Builder suspendNamespace(String suspensionId, boolean cancel) {
    return DirectoryCommand.newBuilder()
        .setSuspendNamespace(
            DirectoryCommand.SuspendNamespace.newBuilder()
                .setNamespace("ns-1")
                .setSuspensionId(suspensionId)
                .setCancel(cancel));
  }

  private static DirectoryCommand.Builder declareLost() {
    return DirectoryCommand.newBuilder().setDeclareLost(createFence());
  }

  private static DirectoryCommand.Builder dropCopies(String id, boolean abandonOldCopies) {
    return DirectoryCommand.newBuilder()
        .setDropLostCopies(
            DropLostCopies.newBuilder()
                .setNamespace("ns-1")
                .setResourceId(id)
                .setAbandonOldCopies(abandonOldCopies));
  }

  private static DirectoryCommand.Builder finishRemoval() {
    return DirectoryCommand.newBuilder()
        .setFinishRemoval(FinishRemoval.newBuilder().setNamespace("ns-1"));
  }
}
