package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.recovery.TestResource.Kind;
import dev.mover.runtime.config.NodeRole;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** {@code directory rebuild --lost-namespace} beside nodes that still run. */
final class RebuildWithLostNamespaceTest extends RecoveryTestBase {
  private static final String REBUILD_PATH = "/directory/rebuild";
  private static final Map<String, ?> REBUILD_FIELDS =
      Map.of("lostNamespaces", List.of("ns-2"), "acceptDataLoss", true);

  @Override
  int getGatewayCount() {
    return 2;
  }

  @Test
  void rebuildRespectsARunningMemberAndRestoresACutOffGateway() throws IOException {
    moveResource(createResource(Kind.REPOSITORY, source, 4096));
    waitUntil(
        "the backup is current",
        () -> gateway.getJson("/directory").get("rebuildable").asBoolean());
    String cutOffId = cluster.getNodeIds(NodeRole.GATEWAY).getLast();
    TestGroup directory = new TestGroup(cluster, FaultCluster.DIRECTORY_GROUP);
    network.partitionNodes(List.of(cutOffId), directory.getMemberIds());
    String survivorId = destination.getMemberIds().getFirst();
    for (String nodeId : destination.getPeerIds(survivorId)) {
      cluster.killNode(nodeId);
    }
    directory.forEachMember(cluster::killNode);
    directory.forEachMember(nodeId -> cluster.getDisk(nodeId).wipeData());
    directory.startMembers();

    assertThat(gateway.tryPostJson(REBUILD_PATH, REBUILD_FIELDS).body())
        .contains("node " + survivorId + " runs with its data");

    cluster.killNode(survivorId);
    gateway.postJson(REBUILD_PATH, REBUILD_FIELDS);

    assertThat(
            gateway
                .tryPostJson("/namespaces/ns-2/declare-lost", Map.of("acceptDataLoss", true))
                .body())
        .contains("mover node remove " + cutOffId);
  }
}
