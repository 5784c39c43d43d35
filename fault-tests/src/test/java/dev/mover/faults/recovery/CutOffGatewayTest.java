package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.faults.fixture.GatewayClient;
import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.recovery.TestResource.Kind;
import dev.mover.runtime.config.NodeRole;
import dev.mover.runtime.config.Settings;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** A declaration of loss beside a gateway that is cut off. The last test leaves ns-1 fenced. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class CutOffGatewayTest extends RecoveryTestBase {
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
  void gatewayThatCannotReachARunningNamespaceDoesNotDeclareItLost() throws IOException {
    TestResource repository = createResource(Kind.REPOSITORY, source, 4096);
    network.partitionNodes(listFirstGateway(), source.getMemberIds());

    assertThat(gateway.tryPostJson(DECLARATION_PATH, CONSENT).body()).contains("ns-1 is not lost");

    network.healAllLinks();
    repository.completeWrite();
    repository.assertContent();
  }

  @Test
  @Order(2)
  void membersThatRestartOneAtATimeServeWithoutTheDirectory() throws IOException {
    TestResource repository = createResource(Kind.REPOSITORY, source, 4096);
    network.isolateNodes(cluster.getMemberIds(FaultCluster.DIRECTORY_GROUP));

    for (String nodeId : source.getMemberIds()) {
      cluster.killNode(nodeId);
      source.startMembers();
      repository.completeWrite();
    }

    repository.assertContent();
  }

  @Test
  @Order(3)
  void returningDisksDoNotServeAGatewayThatMissedTheDeclaration() throws IOException {
    TestResource repository = createResource(Kind.REPOSITORY, destination, 4096);
    awaitMove(startMove(repository, source), "SWITCHED");
    repository.assertContent();
    List<String> directoryIds = cluster.getMemberIds(FaultCluster.DIRECTORY_GROUP);
    network.partitionNodes(listFirstGateway(), directoryIds);
    source.forEachMember(cluster::killNode);
    GatewayClient connected =
        new GatewayClient(
            cluster.getCluster().getGatewayUrls().getLast().toString(), gateway.token());
    // The operator wrongly states that the gateway has stopped.
    connected.postJson("/nodes/" + listFirstGateway().getFirst() + "/remove", Map.of());
    assertThat(connected.postJson(DECLARATION_PATH, CONSENT).get("recoveredCount").asInt())
        .isEqualTo(1);

    network.partitionNodes(source.getMemberIds(), directoryIds);
    source.startMembers();

    assertThat(repository.tryWrite()).as("a push to the copy that was given up").isFalse();
    network.healAllLinks();
    repository.completeWrite();
    repository.assertContent();
  }

  private List<String> listFirstGateway() {
    return cluster.getNodeIds(NodeRole.GATEWAY).subList(0, 1);
  }
}
