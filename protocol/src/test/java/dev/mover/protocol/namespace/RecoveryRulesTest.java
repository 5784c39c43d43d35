package dev.mover.protocol.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mover.protocol.Attributes;
import dev.mover.protocol.Change;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.ImportRecord;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.ReplicaReport;
import dev.mover.protocol.ReplicaReport.Condition;
import dev.mover.protocol.transfer.ChangeRanges;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RecoveryRulesTest {
  private static final CopyRecord COPY =
      CopyRecord.newBuilder()
          .setState(CopyState.STAGING)
          .setVersion(5)
          .setDigest(ByteString.copyFromUtf8("5"))
          .setAttributes(createImport("latest"))
          .build();

  @ParameterizedTest
  @EnumSource(names = {"UNREACHABLE", "MISSING", "MODIFIED"})
  void memberWhoseVersionIsUnknownPreventsTheRecovery(Condition condition) {
    ReplicaReport unknown = createReport(5).toBuilder().setCondition(condition).build();

    assertThat(RecoveryRules.findObstacle(COPY, List.of(createReport(5), createReport(5))))
        .isEmpty();
    assertThat(RecoveryRules.findObstacle(COPY, List.of(createReport(5), unknown)))
        .hasValueSatisfying(obstacle -> assertThat(obstacle).contains(condition.name()));
  }

  @Test
  void recordAdvancesToTheNewestReplicaAndForgetsItsLastImport() {
    List<ReplicaReport> reports = List.of(createReport(9), createReport(9), createReport(9));
    NamespaceCommand.Builder command =
        NamespaceCommand.newBuilder()
            .setFastForward(
                RecoveryRules.planFastForward(
                        COPY, reports, NamespaceCommand.Recover.getDefaultInstance())
                    .orElseThrow());

    CopyRecord next = Copies.predictResult(COPY, command.build()).getRecord();

    assertThat(RecoveryRules.findObstacle(COPY, reports)).isPresent();
    assertThat(next.getVersion()).isEqualTo(9);
    assertThat(next.getDigest().toStringUtf8()).isEqualTo("9");
    assertThat(next.getAttributes().getLastImport().getWriteId()).startsWith("unknown");
    assertThat(RecoveryRules.findObstacle(next, reports)).isEmpty();
    assertThat(RecoveryRules.findObstacle(next, List.of(createReport(5), createReport(9))))
        .isPresent();
    assertThat(Copies.predictResult(next, command.build()).getRejection()).isNotEmpty();
  }

  @Test
  void membersCopyTheNewestReplicaOneAtATimeBeforeTheRecordAdvances() {
    ReplicaReport erased = ReplicaReport.newBuilder().setCondition(Condition.MISSING).build();
    List<ReplicaReport> unequal = List.of(createReport(7), createReport(9), createReport(5));
    List<ReplicaReport> incomplete = List.of(createReport(7), createReport(9), erased);
    List<ReplicaReport> newestOnly = List.of(createReport(9), createReport(9), erased);

    assertThat(RecoveryRules.planCatchUp(COPY, unequal))
        .contains(new RecoveryRules.CatchUp("node-9", "node-5", 9));
    assertThat(RecoveryRules.planCatchUp(COPY, incomplete)).isEmpty();
    for (List<ReplicaReport> reports : List.of(unequal, incomplete, newestOnly)) {
      assertThat(RecoveryRules.findObstacle(COPY, reports)).isPresent();
      assertThat(
              RecoveryRules.planFastForward(
                  COPY, reports, NamespaceCommand.Recover.getDefaultInstance()))
          .isEmpty();
    }
  }

  @Test
  void currentCopyAdvancesOnlyFromItsBaseVersion() {
    CopyRecord active = COPY.toBuilder().setState(CopyState.ACTIVE).clearDigest().build();
    NamespaceCommand.Builder builder = NamespaceCommand.newBuilder();
    builder.getFastForwardBuilder().setBaseVersion(5).setVersion(9);
    NamespaceCommand command = builder.build();

    CopyRecord next = Copies.predictResult(active, command).getRecord();

    assertThat(next.getVersion()).isEqualTo(9);
    assertThat(next.getAttributes().getLastImport().getWriteId()).startsWith("unknown");
    for (CopyRecord other :
        List.of(
            COPY,
            active.toBuilder().setVersion(6).build(),
            active.toBuilder().setState(CopyState.SEALED).build())) {
      assertThat(Copies.predictResult(other, command).getRejection()).isNotEmpty();
    }
  }

  @Test
  void partialRangeNeverNamesALaterImport() {
    Change push = Change.getDefaultInstance();
    Change earlier = Change.newBuilder().setAttributes(createImport("earlier")).build();

    assertThat(getLastImportId(3, List.of(push, push))).isEqualTo("latest");
    assertThat(getLastImportId(2, List.of(earlier, push))).isEqualTo("earlier");
    assertThat(getLastImportId(2, List.of(push, push))).startsWith("unknown");
  }

  private static String getLastImportId(long baseVersion, List<Change> changes) {
    return ChangeRanges.computeAttributes(COPY, baseVersion, changes).getLastImport().getWriteId();
  }

  private static Attributes createImport(String writeId) {
    return Attributes.newBuilder()
        .setLastImport(ImportRecord.newBuilder().setWriteId(writeId))
        .build();
  }

  private static ReplicaReport createReport(long version) {
    return ReplicaReport.newBuilder()
        .setNodeId("node-" + version)
        .setCondition(Condition.INTACT)
        .setVersion(version)
        .setDigest(ByteString.copyFromUtf8(Long.toString(version)))
        .build();
  }
}
