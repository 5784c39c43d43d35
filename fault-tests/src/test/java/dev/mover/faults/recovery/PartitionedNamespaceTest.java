package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.faults.fixture.GatewayClient;
import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.recovery.TestResource.Kind;
import dev.mover.runtime.config.NodeRole;
import dev.mover.runtime.config.Settings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A namespace is declared lost while its members keep running behind a partition. */
final class PartitionedNamespaceTest extends RecoveryTestBase {
  private static final String DECLARATION_PATH = "/namespaces/ns-1/declare-lost";
  private static final Map<String, Boolean> CONSENT = Map.of("acceptDataLoss", true);

  @Override
  int getGatewayCount() {
    return 2;
  }

  @Override
  Settings createSettings() {
    return super.createSettings().with("gateway.holdTimeout", "6s");
  }

  @Test
  void noGatewayAcknowledgesAWriteToTheMembersAfterTheDeclaration() throws IOException {
    TestResource repository = createResource(Kind.REPOSITORY, destination, 4096);
    awaitMove(startMove(repository, source), "SWITCHED");
    repository.completeWrite();
    // Without an open namespace the recovery is PENDING, so the route keeps naming ns-1.
    gateway.postJson("/namespaces/ns-2/close", Map.of());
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
    assertThat(connected.tryPostJson(DECLARATION_PATH, CONSENT).body())
        .contains("mover node remove " + gatewayId);
    repository.completeWrite();

    network.healLinks(List.of(gatewayId), cluster.getMemberIds(FaultCluster.DIRECTORY_GROUP));
    assertThat(connected.postJson(DECLARATION_PATH, CONSENT).get("pendingCount").asInt()).isOne();
    assertThat(repository.tryWrite()).as("a push to the copy that was given up").isFalse();

    String removalPath = "/nodes/" + gatewayId + "/remove";
    assertThat(connected.tryPostJson(removalPath, Map.of()).body()).contains("is running");
    cluster.killNode(gatewayId);
    connected.postJson(removalPath, Map.of());
    connected.postJson("/namespaces/ns-2/open", Map.of());
    assertThat(connected.postJson(DECLARATION_PATH, CONSENT).get("recoveredCount").asInt()).isOne();
  }
}
