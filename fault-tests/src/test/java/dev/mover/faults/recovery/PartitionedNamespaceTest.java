package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.faults.fixture.GatewayClient;
import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.recovery.TestResource.Kind;
import dev.mover.runtime.config.NodeRole;
import dev.mover.runtime.config.Settings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** A namespace is declared lost while its members keep running behind a partition. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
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
  @Order(1)
  void namespaceIsNotLostWhileTheHeartbeatOfACutOffGatewayIsFresh() throws IOException {
    TestResource repository = createResource(Kind.REPOSITORY, source, 4096);
    String gatewayId = cluster.getNodeIds(NodeRole.GATEWAY).getFirst();
    GatewayClient connected =
        new GatewayClient(
            cluster.getCluster().getGatewayUrls().getLast().toString(), gateway.token());
    List<String> directoryIds = cluster.getMemberIds(FaultCluster.DIRECTORY_GROUP);
    String connectedId = cluster.getNodeIds(NodeRole.GATEWAY).getLast();
    network.partitionNodes(source.getMemberIds(), directoryIds);
    network.partitionNodes(source.getMemberIds(), List.of(connectedId));
    String failpoint = "gateway.before-loss-declaration";
    cluster.getFailpoints(connectedId).setAction(failpoint, Action.BLOCK);

    CompletableFuture<String> response =
        CompletableFuture.supplyAsync(
            () -> connected.tryPostJson(DECLARATION_PATH, CONSENT).body(),
            Thread::startVirtualThread);
    awaitFailpoint(connectedId, failpoint);
    network.partitionNodes(List.of(gatewayId), directoryIds);
    cluster.getFailpoints(connectedId).clearAction(failpoint);

    assertThat(response.join()).contains(gatewayId);
    repository.completeWrite();
    network.healAllLinks();
    awaitMove(startMove(repository, destination), "SWITCHED");
    repository.assertContent();
  }

  @Test
  @Order(2)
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
