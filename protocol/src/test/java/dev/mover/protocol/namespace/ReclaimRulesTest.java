package dev.mover.protocol.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.ReplicaReport;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class ReclaimRulesTest {
  @Test
  void differentRefsWithTheSealedDigestAreAMismatch() {
    assertThat(findMismatches("a", "a", "b")).containsExactly(false, false, true);
    assertThat(findMismatches("a", "b", "")).containsExactly(true, true, false);
  }

  @Test
  void memberOfAnEarlierReleaseReportsNoHash() {
    assertThat(findMismatches("a", "", "")).containsOnly(false);
  }

  @Test
  void resolveIsCompleteOnlyIfEachNodeThatHadFilesIsStillAMember() {
    CopyRecord.Builder copy = CopyRecord.newBuilder().setState(CopyState.DELETED);
    copy.addResolvedReportsBuilder()
        .setNodeId("a")
        .setFingerprint(ByteString.copyFromUtf8("files"));
    copy.addResolvedReportsBuilder().setNodeId("b");

    assertThat(ReclaimRules.isKeptReplicaAbsent(copy.build(), createMissingReports("a", "c")))
        .isFalse();
    assertThat(ReclaimRules.isKeptReplicaAbsent(copy.build(), createMissingReports("b", "c")))
        .isTrue();
  }

  private static List<ReplicaReport> createMissingReports(String... nodeIds) {
    return Stream.of(nodeIds)
        .map(
            nodeId ->
                ReplicaReport.newBuilder()
                    .setNodeId(nodeId)
                    .setCondition(ReplicaReport.Condition.MISSING)
                    .build())
        .toList();
  }

  private static List<Boolean> findMismatches(String... refsHashes) {
    List<ReplicaReport> reports =
        Stream.of(refsHashes)
            .map(
                hash ->
                    ReplicaReport.newBuilder()
                        .setCondition(ReplicaReport.Condition.INTACT)
                        .setRefsHash(ByteString.copyFromUtf8(hash))
                        .build())
            .toList();
    return ReclaimRules.markDifferentRefs(reports).stream()
        .map(report -> ReclaimRules.isMismatch(CopyRecord.getDefaultInstance(), report))
        .toList();
  }
}
