package dev.mover.protocol.directory;

import static dev.mover.protocol.IncarnationVerdict.CONFIRMED;
import static dev.mover.protocol.IncarnationVerdict.REFUSED;
import static dev.mover.protocol.IncarnationVerdict.UNDECIDED;
import static dev.mover.protocol.directory.DirectoryScript.beginMove;
import static dev.mover.protocol.directory.DirectoryScript.formatId;
import static dev.mover.protocol.directory.DirectoryScript.reserveName;
import static dev.mover.protocol.directory.DirectoryScript.setNamespaceState;
import static dev.mover.protocol.directory.DirectoryScript.startDrain;
import static dev.mover.protocol.directory.DirectoryScript.updateDrain;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.DirectoryCommand.UpdateDrain;
import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceRecord.Condition;
import java.util.List;
import org.junit.jupiter.api.Test;

class IncarnationTransitionsTest {
  private final DirectoryScript directory = new DirectoryScript();

  @Test
  void erasedNamespaceIsRefusedAndReceivesNothing() {
    assertThat(directory.reportEmpty("ns-1", "first")).isEqualTo(CONFIRMED);
    directory.createResource(formatId(1), "acme/web", "ns-2");

    assertThat(directory.reportEmpty("ns-1", "second")).isEqualTo(REFUSED);

    assertThat(directory.getNamespace("ns-1").getIncarnationId()).isEqualTo("first");
    directory.assertRejected(reserveName(formatId(2), "acme/new", "ns-1"), "ns-1 is LOST");
    directory.assertRejected(beginMove("move-1", formatId(1), "ns-1"), "ns-1 is LOST");
    directory.assertRejected(startDrain("drain-1", "ns-1", 1), "ns-1 is LOST");
    for (var state : List.of(NamespaceRecord.State.OPEN, NamespaceRecord.State.REMOVED)) {
      directory.assertRejected(setNamespaceState("ns-1", state), "ns-1 is LOST");
    }
  }

  @Test
  void lossFailsTheDrainWhichResumesOnceTheRecordedIncarnationReturns() {
    directory.createResource(formatId(1), "acme/web", "ns-1");
    assertThat(directory.reportEstablished("ns-1", "first")).isEqualTo(CONFIRMED);
    directory.assertAccepted(startDrain("drain-1", "ns-1", 1));

    assertThat(directory.reportEmpty("ns-1", "second")).isEqualTo(REFUSED);
    assertThat(directory.getDrain("ns-1").getState()).isEqualTo(DrainRecord.State.FAILED);
    assertThat(directory.getDrain("ns-1").getFailureReason()).contains("declare-lost ns-1");
    directory.assertRejected(updateDrain("ns-1", UpdateDrain.Action.RESUME), "ns-1 is LOST");

    assertThat(directory.reportEstablished("ns-1", "first")).isEqualTo(CONFIRMED);
    directory.assertAccepted(updateDrain("ns-1", UpdateDrain.Action.RESUME));
    assertThat(directory.getDrain("ns-1").getFailureReason()).isEmpty();
  }

  @Test
  void recordWithoutIncarnationTakesAnEmptyOneOnlyIfItHasNoData() {
    directory.createResource(formatId(1), "acme/web", "ns-1");
    directory.createResource(formatId(2), "acme/moved", "ns-2");
    directory.assertAccepted(beginMove("move-1", formatId(2), "ns-1"));
    directory.switchMove("move-1");
    directory.assertAccepted(reserveName(formatId(3), "acme/reserved", "ns-3"));

    assertThat(directory.reportEmpty("ns-1", "erased")).isEqualTo(REFUSED);
    assertThat(directory.reportEmpty("ns-2", "erased")).isEqualTo(REFUSED);
    assertThat(directory.reportEmpty("ns-3", "unused")).isEqualTo(CONFIRMED);

    assertThat(directory.getNamespace("ns-1").getCondition()).isEqualTo(Condition.LOST);
    assertThat(directory.reportEstablished("ns-1", "original")).isEqualTo(CONFIRMED);
    assertThat(directory.getNamespace("ns-1").getCondition()).isEqualTo(Condition.NORMAL);
  }

  @Test
  void establishedNamespaceWithoutRecordShowsThatTheDirectoryIsLost() {
    assertThat(directory.reportEstablished("ns-4", "old")).isEqualTo(UNDECIDED);

    assertThat(directory.state.findLoss())
        .contains("namespace ns-4 holds data, but is not registered");
    assertThat(directory.reportEmpty("ns-5", "new")).isEqualTo(UNDECIDED);
    assertThat(directory.state.findNamespace("ns-4")).isEmpty();
    assertThat(directory.state.findNamespace("ns-5")).isEmpty();
  }

  @Test
  void namespaceOfAnotherDirectoryShowsALossUntilItIsAdopted() {
    var report = DirectoryScript.createReport("ns-1", "first").setDirectoryId("previous");

    assertThat(directory.applyReport(report.setEstablished(true))).isEqualTo(UNDECIDED);
    assertThat(directory.state.findLoss()).contains("namespace ns-1 belongs to directory previous");

    DirectoryTables tables = new DirectoryTables(directory.store, Long.MAX_VALUE);
    IncarnationTransitions incarnations =
        new IncarnationTransitions(tables, new DrainProgress(tables));
    incarnations.recordPredecessors(List.of("previous"));
    incarnations.adoptNamespaces();
    assertThat(directory.applyReport(report)).isEqualTo(CONFIRMED);
    assertThat(directory.state.findLoss()).isEmpty();
  }

  @Test
  void removedNameIsTakenOnlyByAnotherIncarnation() {
    assertThat(directory.reportEmpty("ns-1", "first")).isEqualTo(CONFIRMED);
    directory.assertAccepted(setNamespaceState("ns-1", NamespaceRecord.State.REMOVED));

    directory.reportEmpty("ns-1", "first");
    assertThat(directory.getNamespace("ns-1").getState()).isEqualTo(NamespaceRecord.State.REMOVED);

    assertThat(directory.reportEmpty("ns-1", "second")).isEqualTo(CONFIRMED);
    assertThat(directory.getNamespace("ns-1").getState()).isEqualTo(NamespaceRecord.State.OPEN);
  }
}
