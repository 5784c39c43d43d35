package dev.mover.protocol.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.ListCopiesResponse;
import dev.mover.protocol.ReconcileResponse;
import dev.mover.protocol.ReplicaReport;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class NamespaceContentsTest {
  @Test
  void currentCopyOrReplicaWithoutRecordPreventsDrainAndRemoval() {
    assertObstacle(addRecord(CopyState.ACTIVE), /* preventsDrain= */ true);
    assertObstacle(addRecord(CopyState.PAUSED), /* preventsDrain= */ true);
    assertObstacle(addPath("/data/copies/" + "a".repeat(32) + "-1"), /* preventsDrain= */ true);
  }

  @Test
  void leftoverOrSilentMemberPreventsOnlyRemoval() {
    assertObstacle(addRecord(CopyState.RETIRED), /* preventsDrain= */ false);
    assertObstacle(addPath("/data/copies/notes.txt"), /* preventsDrain= */ false);
    assertObstacle(
        addScan(ReconcileResponse.newBuilder().setDirectoryCount(1)), /* preventsDrain= */ false);
    assertObstacle(
        addScan(ReconcileResponse.newBuilder().addUnreachableNodes("node-1")),
        /* preventsDrain= */ false);
  }

  @Test
  void savedDataPreventsOnlyRemoval() {
    ReplicaReport.Builder entry =
        ReplicaReport.newBuilder().setPath("/data/saved/" + "a".repeat(32) + "-1");
    assertObstacle(
        addScan(ReconcileResponse.newBuilder().addSaved(entry)), /* preventsDrain= */ false);
  }

  private static void assertObstacle(Consumer<NamespaceContents> evidence, boolean preventsDrain) {
    NamespaceContents drain = NamespaceContents.forDrain();
    NamespaceContents removal = NamespaceContents.forRemoval();
    assertThat(removal.findObstacle()).isEmpty();
    evidence.accept(drain);
    evidence.accept(removal);
    assertThat(drain.findObstacle().isPresent()).isEqualTo(preventsDrain);
    assertThat(removal.findObstacle()).isPresent();
  }

  private static Consumer<NamespaceContents> addRecord(CopyState state) {
    CopyRecord.Builder copy = CopyRecord.newBuilder().setState(state);
    return contents ->
        contents.addRecords(ListCopiesResponse.newBuilder().addRecords(copy).build());
  }

  private static Consumer<NamespaceContents> addPath(String path) {
    return addScan(
        ReconcileResponse.newBuilder().addUnexplained(ReplicaReport.newBuilder().setPath(path)));
  }

  private static Consumer<NamespaceContents> addScan(ReconcileResponse.Builder scan) {
    return contents -> contents.addScan(scan.build());
  }
}
