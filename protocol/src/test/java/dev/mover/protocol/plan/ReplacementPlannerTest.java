package dev.mover.protocol.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.ClusterView;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.NodeBuild;
import dev.mover.protocol.NodeHeartbeat;
import dev.mover.protocol.StorageReport;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ReplacementPlannerTest {
  private static final long REPLACE_AFTER_MILLIS = 100_000;

  private final ReplacementPlanner planner =
      new ReplacementPlanner(Duration.ofMillis(REPLACE_AFTER_MILLIS), 1);
  private final ClusterView.Builder view = ClusterView.newBuilder();
  private long nowMillis;

  @Test
  void timeCountsOnlyWhileTheRestOfTheGroupRunsAndIsObserved() {
    NamespaceStatus.Builder namespace = addDegradedNamespace("ns-1");
    addSpare("spare", "host-d", "d", 100);
    StorageReport second = namespace.getReports(1);
    namespace.removeReports(1);
    assertThat(observeFor(2 * REPLACE_AFTER_MILLIS)).isEmpty();

    namespace.addReports(second);
    assertThat(observeFor(REPLACE_AFTER_MILLIS - 1_000)).isEmpty();
    nowMillis += 2 * REPLACE_AFTER_MILLIS;
    assertThat(observeFor(REPLACE_AFTER_MILLIS - 1_000)).isEmpty();

    assertThat(observeFor(1_000)).containsExactly("ns-1-c spare");
    namespace.getReportsBuilder(0).setReady(false);
    assertThat(observeFor(1_000)).isEmpty();
  }

  @Test
  void spareNeedsItsOwnHostAndZoneTheNamespacesLabelsAndSpace() {
    NamespaceStatus.Builder namespace = addDegradedNamespace("ns-1");
    namespace.getRecordBuilder().addLabels("region=eu");
    addSpare("same-host", "host-a", "d", 100);
    addSpare("same-zone", "host-d", "b", 100);
    addSpare("small", "host-d", "d", 40);
    addSpare("abroad", "host-d", "d", 100).putLabels("region", "us");
    assertThat(observeFor(REPLACE_AFTER_MILLIS)).containsExactly("ns-1-c none");

    addSpare("unlabelled", "host-c", "c", 100);
    assertThat(observeFor(1_000)).containsExactly("ns-1-c unlabelled");
    namespace.getReportsBuilder(0).putLabels("region", "eu");
    assertThat(observeFor(1_000)).containsExactly("ns-1-c none");
  }

  @Test
  void limitsApplyAcrossTheCluster() {
    NamespaceStatus.Builder first = addDegradedNamespace("ns-1");
    addDegradedNamespace("ns-2");
    addSpare("spare", "host-d", "d", 100);
    assertThat(observeFor(REPLACE_AFTER_MILLIS)).containsExactly("ns-1-c spare", "ns-2-c none");

    first.getRecordBuilder().getReplacementBuilder().setOldNodeId("ns-1-c");
    assertThat(observeFor(1_000)).containsExactly("ns-2-c spare");
    assertThat(planner.createCommand(planner.listFailures().getFirst())).isEmpty();
    first.setAvailable(false);
    observeFor(1_000);
    assertThat(planner.createCommand(planner.listFailures().getFirst())).isPresent();

    addDegradedNamespace("ns-3");
    observeFor(1_000);
    assertThat(planner.isOutageWidespread()).isFalse();
    addDegradedNamespace("ns-4");
    observeFor(1_000);
    assertThat(planner.isOutageWidespread()).isTrue();
  }

  @Test
  void emptiedNamespaceGetsNoSpare() {
    addDegradedNamespace("ns-1").getRecordBuilder().setState(NamespaceRecord.State.CLOSED);

    assertThat(observeFor(REPLACE_AFTER_MILLIS)).isEmpty();
  }

  /** Returns each dead member with its spare. */
  private List<String> observeFor(long durationMillis) {
    planner.acceptView(view.build(), nowMillis);
    for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; ) {
      nowMillis += 1_000;
      planner.acceptView(view.build(), nowMillis);
    }
    return planner.listFailures().stream()
        .map(
            failure ->
                failure.member().getNodeId()
                    + " "
                    + failure.spare().map(NodeAddress::getNodeId).orElse("none"))
        .toList();
  }

  /** The member in zone c is silent. */
  private NamespaceStatus.Builder addDegradedNamespace(String name) {
    NamespaceStatus.Builder status =
        view.addNamespacesBuilder().setAvailable(true).setCapacityBytes(100).setFreeBytes(50);
    status.getRecordBuilder().setName(name).setState(NamespaceRecord.State.OPEN);
    for (String zone : List.of("a", "b", "c")) {
      String nodeId = name + "-" + zone;
      status
          .getRecordBuilder()
          .addMembersBuilder()
          .setNodeId(nodeId)
          .setAddress("host-" + zone + ":1");
      if (!zone.equals("c")) {
        status
            .addReportsBuilder()
            .setNodeId(nodeId)
            .setReady(true)
            .putLabels("zone", zone)
            .getBackupBuilder()
            .setFeatureLevel(4);
        view.putBuilds(nodeId, NodeBuild.getDefaultInstance());
      }
    }
    return status;
  }

  private StorageReport.Builder addSpare(
      String nodeId, String host, String zone, long capacityBytes) {
    NodeHeartbeat.Builder spare = view.addSparesBuilder();
    spare.getNodeBuilder().setNodeId(nodeId).setAddress(host + ":2");
    return spare
        .getStorageBuilder()
        .setNodeId(nodeId)
        .putLabels("zone", zone)
        .setCapacityBytes(capacityBytes);
  }
}
