package dev.mover.faults.recovery;

import dev.mover.faults.fixture.GatewayClient;
import dev.mover.faults.recovery.TestResource.Kind;
import dev.mover.runtime.config.NodeRole;
import dev.mover.runtime.config.Settings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An operator removes a gateway and declares a namespace lost, while both run in one partition. */
final class RemovedGatewayTest extends RecoveryTestBase {
  private TestResource repository;

  @Override
  int getGatewayCount() {
    return 2;
  }

  @Override
  Settings createSettings() {
    return super.createSettings().with("gateway.holdTimeout", "20s");
  }

  @BeforeEach
  void declareRunningNamespaceLost() throws IOException {
    repository = createResource(Kind.REPOSITORY, source, 4096);
    String gatewayId = cluster.getNodeIds(NodeRole.GATEWAY).getFirst();
    List<String> partitionedIds = new ArrayList<>(source.getMemberIds());
    partitionedIds.add(gatewayId);
    GatewayClient connected =
        new GatewayClient(
            cluster.getCluster().getGatewayUrls().getLast().toString(), gateway.token());
    network.isolateNodes(partitionedIds);
    waitUntil(
        "the last heartbeat of " + gatewayId + " has expired",
        () -> !connected.getJson("/nodes").findValuesAsText("id").contains(gatewayId));
    connected.postJson("/nodes/" + gatewayId + "/remove", Map.of());
    connected.postJson("/namespaces/ns-1/declare-lost", Map.of("acceptDataLoss", true));
  }

  @Test
  void removedGatewayKeepsAcknowledgingWritesToTheLostNamespace() throws IOException {
    repository.completeWrite();

    repository.assertContent();
  }
}
