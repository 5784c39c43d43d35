package dev.mover.protocol.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mover.protocol.CopyRecord;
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
