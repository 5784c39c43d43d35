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
import org.junitpioneer.jupiter.ExpectedToFail;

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
    List<ReplicaReport> reports = List.of(createReport(5), createReport(9), createReport(7));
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
    assertThat(RecoveryRules.findObstacle(next, reports)).isPresent();
    assertThat(Copies.predictResult(next, command.build()).getRejection()).isNotEmpty();
  }

  @Test
  @ExpectedToFail(
      withExceptions = AssertionError.class,
      value = "recovered-member-skips-writes: no replica has the record's version")
  void recoveryContinuesAfterItsOnlyNewestReplicaIsLost() {
    CopyRecord advanced =
        COPY.toBuilder().setVersion(9).setDigest(createReport(9).getDigest()).build();
    ReplicaReport erased = ReplicaReport.newBuilder().setCondition(Condition.MISSING).build();
    List<ReplicaReport> reports = List.of(createReport(5), erased, createReport(7));

    assertThat(
            RecoveryRules.planFastForward(
                    advanced, reports, NamespaceCommand.Recover.getDefaultInstance())
                .map(NamespaceCommand.FastForward::getVersion))
        .contains(7L);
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
        .setCondition(Condition.INTACT)
        .setVersion(version)
        .setDigest(ByteString.copyFromUtf8(Long.toString(version)))
        .build();
  }
}
