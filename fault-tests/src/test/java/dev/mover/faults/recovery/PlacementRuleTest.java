package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.injection.NodeFailpoints;
import dev.mover.rpc.service.GroupStatuses;
import dev.mover.runtime.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Placement rules and zones hold on a running cluster, also after the loss of the directory. */
final class PlacementRuleTest extends RecoveryTestBase {
  private static final String REQUIREMENT = "requires the labels region=eu";

  @Override
  int getNamespaceCount() {
    return 3;
  }

  @Test
  void ruleHoldsThroughADrainARebuildAndARecovery() throws IOException {
    List<TestResource> resources = createResources(source, MEBIBYTE);
    gateway.postJson("/repositories", Map.of("name", "other/web", "namespace", "ns-1"));
    assertThat(
            runMover("placement set Test/* region=eu").get("violations").findValuesAsText("name"))
        .containsExactlyInAnyOrderElementsOf(
            resources.stream().map(TestResource::getName).toList());
    assertRefused("repo create test/new", REQUIREMENT);
    assertRefused("drain start ns-1", "no open destination has the labels");
    assertThat(gateway.getJson("/namespaces/ns-1").get("open").asBoolean()).isTrue();

    runMover("namespace label ns-3 region=eu");
    cluster
        .getFailpoints(COORDINATOR_ID)
        .setAction("coordinator.reclaimDrainedCopy", NodeFailpoints.Action.THROW);
    try (WriteLoad load = new WriteLoad(resources)) {
      runMover("drain start ns-1 --wait");
      load.completeWrites();
    }
    assertNamespace(resources, "ns-3");
    assertThat(runMover("audit").get("placementViolations").findValuesAsText("role"))
        .containsExactly("OLD", "OLD");

    new TestGroup(cluster, FaultCluster.DIRECTORY_GROUP).eraseMembers();
    runMover("directory rebuild");
    assertThat(runMover("placement list").at("/0/namespaces").toString()).isEqualTo("[\"ns-3\"]");
    assertRefused("move start " + resources.getFirst().getName() + " --to ns-2", REQUIREMENT);
    assertRefused("repo create test/new --namespace ns-2", REQUIREMENT);
    gateway.postJson("/repositories", Map.of("name", "other/app", "namespace", "ns-2"));
    assertRefused("repo rename other/app test/app", REQUIREMENT);
    for (int index = 0; index < 8; index++) {
      assertThat(
              gateway
                  .postJson("/repositories", Map.of("name", "test/" + index))
                  .get("namespace")
                  .asText())
          .isEqualTo("ns-3");
    }
    for (TestResource resource : resources) {
      resource.assertContent();
    }

    // The old copies in ns-1 are the only ones that survive the loss of ns-3.
    runMover("namespace open ns-1");
    runMover("namespace label ns-2 region=eu");
    new TestGroup(cluster, "ns-3").forEachMember(cluster::killNode);
    runMover("namespace declare-lost ns-3 --accept-data-loss");
    assertNamespace(resources, "ns-2");
  }

  @Test
  void replacementCannotShareAZoneWithAnotherMember() throws IOException {
    List<String> memberIds = destination.getMemberIds();
    String outsiderId = source.getMemberIds().getFirst();
    setZone(memberIds.get(0), "a");
    setZone(memberIds.get(1), "a");
    setZone(outsiderId, "a");
    waitUntil(
        "the audit reports the zone",
        () -> gateway.getJson("/audit").get("zoneViolations").toString().contains("are in zone a"));

    String address =
        NodeConfig.load(cluster.getCluster().getNode(outsiderId).getConfigFile())
            .advertisedAddress();
    assertThat(
            gateway
                .tryPostJson(
                    "/nodes/" + memberIds.get(0) + "/replace",
                    Map.of("newNodeId", outsiderId, "newAddress", address))
                .body())
        .contains("nodes " + memberIds.get(1) + " and " + outsiderId + " are in zone a");
  }

  private void setZone(String nodeId, String zone) throws IOException {
    cluster.killNode(nodeId);
    Path file = cluster.getCluster().getNode(nodeId).getConfigFile();
    NodeConfig.load(file).toBuilder().setLabels(Map.of("zone", zone)).build().save(file);
    cluster.startNode(nodeId);
    waitUntil(
        nodeId + " is ready", () -> GroupStatuses.isReadyVoter(cluster.getGroupStatus(nodeId)));
  }

  private void assertNamespace(List<TestResource> resources, String expectedNamespace) {
    for (TestResource resource : resources) {
      JsonNode details =
          gateway.getJson(resource.getKind().apiPath + "/show?name=" + resource.getName());
      assertThat(details.get("namespace").asText()).isEqualTo(expectedNamespace);
    }
  }
}
