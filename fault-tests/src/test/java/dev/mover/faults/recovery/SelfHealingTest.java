package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.fixture.GatewayClient;
import dev.mover.faults.fixture.TestCluster;
import dev.mover.faults.injection.NodeFailpoints;
import dev.mover.faults.injection.Polling;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.failure.Failpoints;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Spares replace dead members of a running cluster, without an operator. */
final class SelfHealingTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  private Path directory;
  private TestCluster cluster;
  private GatewayClient gateway;
  private final List<TestResource> resources = new ArrayList<>();

  @BeforeEach
  void setDirectory(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path temporaryDirectory) {
    directory = temporaryDirectory;
  }

  @AfterEach
  void stopCluster() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void planRetiresTwoNamespacesUnderLoadWhileASourceAndADestinationMemberAreReplaced()
      throws IOException {
    startCluster(4);
    for (String name : List.of("ns-1", "ns-2", "ns-3")) {
      cluster.runMover("namespace", "label", name, "region=eu");
    }
    cluster.runMover("placement", "set", "eu/", "region=eu");
    addResources("ns-1");
    addResources("ns-2");

    try (WriteLoad load = new WriteLoad(resources)) {
      killNode("ns-1-storage-2");
      cluster.runMover("drain", "start", "ns-1", "ns-2");
      killNode("ns-3-storage-1");
      JsonNode plan = cluster.runMover("drain", "finish", "ns-1", "ns-2");
      awaitReplacement("ns-3", "ns-3-storage-1");
      load.completeWrites();

      assertThat(plan.get("uncheckedNodes").toString()).contains("ns-1-storage-2");
      assertThat(plan.get("emptyNodes").toString())
          .contains("spare-")
          .doesNotContain("ns-1-storage-2");
      assertThat(plan.at("/drains/0/summary").asText()).endsWith("may hold data: ns-1-storage-2");
    }
    assertThat(gateway.getJson("/moves").get("items"))
        .filteredOn(move -> !move.get("state").asText().equals("ABORTED"))
        .hasSameSizeAs(resources)
        .allMatch(move -> move.get("to").asText().equals("ns-3"));
    cluster.runMover("namespace", "remove", "ns-1");
    JsonNode audit = cluster.runMover("audit");
    assertThat(audit.get("placementViolations")).isEmpty();
    assertThat(audit.get("uncheckedDisks").findValuesAsText("node"))
        .containsExactly("ns-1-storage-2", "ns-3-storage-1");

    // The group has a majority only if the spare votes and holds the data.
    killNode("ns-3-storage-2");
    assertContent();
  }

  @Test
  void deadSpareIsReplacedInTurnAndAnErasedOneRejoins() throws IOException {
    startCluster(1);
    addResources("ns-1");
    killNode("ns-1-storage-1");
    waitUntil(
        "the dead member no longer counts",
        () -> gateway.getJson("/audit").get("underReplicated").size() == 1);
    waitUntil(
        "a spare is assigned",
        () -> gateway.getJson("/events").toString().contains("with the spare spare-1"));
    killNode("spare-1");
    waitUntil(
        "the other spare is assigned",
        () -> gateway.getJson("/events").toString().contains("with the spare spare-2"));
    awaitReplacement("ns-1", "ns-1-storage-1");

    killNode("spare-2");
    DurableFiles.deleteRecursively(directory.resolve("cluster/nodes/spare-2/data"));
    cluster.runMover("cluster", "start-node", "spare-2");
    waitUntil(
        "the erased spare votes again",
        () ->
            findNode("spare-2").get("state").asText().equals("READY")
                && findNode("spare-2").hasNonNull("namespace"));
    cluster.runMover("cluster", "down");
    cluster.runMover("cluster", "up");

    assertThat(cluster.listNodes())
        .filteredOn(node -> node.path("namespace").asText().equals("ns-1"))
        .extracting(node -> node.get("id").asText())
        .contains("ns-1-storage-2", "ns-1-storage-3", "spare-2")
        .doesNotContain("ns-1-storage-1");
    killNode("ns-1-storage-2");
    assertContent();
    cluster.runMover("node", "forget", "ns-1-storage-1");
    assertThat(gateway.getJson("/namespaces/ns-1").get("uncheckedNodes").toString())
        .doesNotContain("ns-1-storage-1");
  }

  @Test
  void spareWhoseAssignmentARebuildHasLostStillReplacesTheMember() throws IOException {
    NodeFailpoints failpoints =
        new NodeFailpoints(Files.createDirectory(directory.resolve("failpoints")));
    startCluster(1, Map.of(Failpoints.DIRECTORY_VARIABLE, failpoints.directory().toString()));
    addResources("ns-1");
    waitUntil(
        "the backup is complete",
        () -> gateway.getJson("/directory").get("rebuildable").asBoolean());
    failpoints.setAction("directory.updateBackup", NodeFailpoints.Action.THROW);
    failpoints.setAction("coordinator.addSpare", NodeFailpoints.Action.THROW);
    killNode("ns-1-storage-1");
    waitUntil(
        "a spare has stored its assignment", () -> findNode("spare-1").hasNonNull("namespace"));
    List<JsonNode> members =
        cluster.listNodes().stream()
            .filter(node -> node.get("role").asText().equals("directory"))
            .toList();
    cluster.killNodes(members);
    for (JsonNode member : members) {
      DurableFiles.deleteRecursively(
          directory.resolve("cluster/nodes/" + member.get("id").asText() + "/data"));
    }
    ParallelTasks.runAll(
        members,
        members.size(),
        member -> cluster.runMover("cluster", "start-node", member.get("id").asText()));
    waitUntil(
        "the directory is rebuilt",
        () -> cluster.tryMover("directory", "rebuild").exitStatus() == 0);

    failpoints.clearAction("directory.updateBackup");
    failpoints.clearAction("coordinator.addSpare");

    awaitReplacement("ns-1", "ns-1-storage-1");
    assertThat(gateway.getJson("/namespaces/ns-1").get("members").toString()).contains("spare-1");
    assertThat(findNode("spare-2").hasNonNull("namespace")).isFalse();
    killNode("ns-1-storage-2");
    assertContent();
  }

  private void startCluster(int namespaceCount) {
    startCluster(namespaceCount, Map.of());
  }

  private void startCluster(int namespaceCount, Map<String, String> environment) {
    cluster =
        TestCluster.startWithEnvironment(
            directory.resolve("cluster"),
            environment,
            "--namespaces=" + namespaceCount,
            "--gateways=1",
            "--spares=2",
            "--set=repair.replaceAfter=10s",
            "--set=sweep.oldCopyRetention=0s");
    gateway = cluster.getGateway(0);
  }

  private void addResources(String namespace) throws IOException {
    for (TestResource resource :
        List.of(
            new TestRepository(gateway, directory, "eu/repository-" + namespace, namespace),
            new TestVolume(gateway, "eu/volume-" + namespace, namespace))) {
      resource.writeData(1 << 20);
      resources.add(resource);
    }
  }

  private void awaitReplacement(String namespace, String oldNodeId) throws IOException {
    waitUntil(
        oldNodeId + " is replaced",
        () -> {
          JsonNode status = gateway.getJson("/namespaces/" + namespace);
          return status.get("replacement").isNull()
              && status.get("replicaCount").asInt() == 3
              && status.get("uncheckedNodes").toString().contains(oldNodeId);
        });
  }

  private void assertContent() throws IOException {
    for (TestResource resource : resources) {
      resource.completeWrite();
      resource.assertContent();
    }
  }

  private void killNode(String nodeId) {
    cluster.killNodes(List.of(findNode(nodeId)));
  }

  private JsonNode findNode(String nodeId) {
    return cluster.listNodes().stream()
        .filter(node -> node.get("id").asText().equals(nodeId))
        .findAny()
        .orElseThrow();
  }

  private static void waitUntil(String description, Polling.Condition condition)
      throws IOException {
    Polling.waitUntil(description, TIMEOUT, condition);
  }
}
