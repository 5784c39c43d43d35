package dev.mover.protocol.plan;

import static dev.mover.protocol.plan.ScriptedCluster.RESOURCE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mover.protocol.Change;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.WriteRequest;
import dev.mover.protocol.WriteRequest.Operation;
import dev.mover.protocol.namespace.Admission;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** In both cases, the copy is closed and renamed, and the directory lists it as open. */
final class RenamedDeletionTest {
  private final ScriptedCluster cluster = ScriptedCluster.createWithResource();

  @Test
  void deletionThatTheDirectoryMissedIsListedAndPurged() {
    applyWrites(Operation.RENAME, Operation.CLOSE, Operation.REOPEN);
    listAsOpen(getCopy().getVersion());
    applyWrites(Operation.CLOSE);

    assertThat(runSweep()).contains("SET_CLOSED", "PURGE");
  }

  @Test
  void renameThatFollowsALostRestorationIsNoDeletion() {
    applyWrites(Operation.CLOSE);
    listAsOpen(getCopy().getVersion() + 1);
    applyWrites(Operation.RENAME, Operation.RENAME);

    assertThat(runSweep()).containsExactly("READ");
  }

  private void applyWrites(Operation... operations) {
    for (Operation operation : operations) {
      CopyRecord copy = getCopy();
      WriteRequest request =
          WriteRequest.newBuilder()
              .setOperation(operation)
              .setExpectedName("")
              .setRequestId(ByteString.copyFromUtf8("request-" + copy.getVersion()))
              .setKnownVersion(copy.getVersion())
              .setNameVersion(copy.getVersion() + 1)
              .build();
      Admission.Accepted verdict =
          (Admission.Accepted)
              Admission.checkWrite(copy, cluster.getReceipts("ns-1", copy.getId()), request, 0);
      Change.Builder change = Change.newBuilder().setAttributes(verdict.attributes());
      change
          .getReceiptBuilder()
          .setRequestId(request.getRequestId())
          .setVersion(copy.getVersion() + 1);
      cluster.updateFirstCopy(
          command ->
              command.getWriteBuilder().setBaseVersion(copy.getVersion()).addChanges(change));
    }
  }

  private void listAsOpen(long version) {
    cluster.updateDirectory(
        command -> command.getSetClosedBuilder().setResourceId(RESOURCE_ID).setVersion(version));
  }

  private List<String> runSweep() {
    SweepPolicy policy = new SweepPolicy(Duration.ZERO, Duration.ZERO, Duration.ZERO);
    return cluster.runSweep(new SweepProcedure(cluster.getResource(), Map.of(), policy, false));
  }

  private CopyRecord getCopy() {
    return cluster.getCopy("ns-1", 1);
  }
}
