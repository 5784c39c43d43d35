package dev.mover.directory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.directory.RevocationPoller.Target;
import dev.mover.protocol.NamespaceRecord;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class RevocationPollerTest {
  @Test
  void roundAsksEveryMemberOfASmallCluster() {
    assertThat(listTargets(/* namespaceCount= */ 10, /* roundCount= */ 1))
        .hasSize(30)
        .doesNotHaveDuplicates();
    assertThat(listTargets(/* namespaceCount= */ 0, /* roundCount= */ 1)).isEmpty();
  }

  @Test
  void boundedRoundsReachEveryNamespaceAndThenEveryMember() {
    assertThat(listTargets(/* namespaceCount= */ 100, /* roundCount= */ 1)).hasSize(32);
    assertThat(
            listTargets(/* namespaceCount= */ 100, /* roundCount= */ 4).stream()
                .map(Target::namespace)
                .distinct())
        .hasSize(100);
    assertThat(listTargets(/* namespaceCount= */ 100, /* roundCount= */ 10).stream().distinct())
        .hasSize(300);
  }

  private static List<Target> listTargets(int namespaceCount, int roundCount) {
    List<NamespaceRecord> namespaces =
        IntStream.range(0, namespaceCount).mapToObj(RevocationPollerTest::createNamespace).toList();
    return LongStream.range(7, 7 + roundCount)
        .mapToObj(round -> RevocationPoller.selectTargets(namespaces, round))
        .flatMap(List::stream)
        .toList();
  }

  private static NamespaceRecord createNamespace(int index) {
    NamespaceRecord.Builder namespace = NamespaceRecord.newBuilder().setName("ns-" + index);
    for (int port = 1; port <= 3; port++) {
      namespace.addMembersBuilder().setAddress("host-" + index + ":" + port);
    }
    return namespace.build();
  }
}
