package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.fixture.GatewayClient;
import dev.mover.faults.fixture.TestCluster;
import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.injection.NodeFailpoints;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.recovery.TestResource.Kind;
import dev.mover.runtime.config.NodeRole;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** {@code directory rebuild} after all members of the directory have lost their disks. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class DirectoryRebuildTest extends RecoveryTestBase {
  /** A move stops at each of these, in the coordinator that outlives the directory. */
  private static final List<String> MOVE_FAILPOINTS =
      Stream.of("Pin", "Stage", "TransferRound", "Seal", "Activate", "Retire")
          .map(step -> "coordinator.before." + step)
          .toList();

  private TestCluster commands;
  private TestGroup directory;

  @BeforeEach
  void attachCommands() {
    commands = TestCluster.attach(cluster.getCluster().getDirectory());
    directory = new TestGroup(cluster, FaultCluster.DIRECTORY_GROUP);
  }

  @Test
  @Order(1)
  void drainUnderWritesFinishesAfterAnInterruptedAndRepeatedRebuild() throws IOException {
    TestResource diverged = createResource(Kind.REPOSITORY, source, 4096);
    String divergedMove = divergeOldCopy(diverged);
    TestResource moved = createResource(Kind.REPOSITORY, source, 4096);
    String switchedMove = moveResource(moved);
    TestResource held = createResource(Kind.VOLUME, source, 4096);
    String heldMove = holdMove(held);
    gateway.postJson("/repositories", Map.of("name", "Acme/Deleted", "namespace", "ns-1"));
    gateway.postJson("/repositories/delete", Map.of("name", "Acme/Deleted"));
    GatewayClient revoked = createRevokedClient();
    List<TestResource> resources = new ArrayList<>(List.of(moved, diverged, held));
    NodeFailpoints coordinator =
        cluster.getFailpoints(cluster.getNodeIds(NodeRole.COORDINATOR).getFirst());
    List<String> failpoints = new ArrayList<>();
    for (String failpoint : MOVE_FAILPOINTS) {
      resources.add(createResource(Kind.REPOSITORY, source, 4096));
      failpoints.add(failpoint + "@" + showResource(resources.getLast()).get("id").asText());
      coordinator.setAction(failpoints.getLast(), Action.BLOCK);
    }
    List<String> names = listNames();

    try (WriteLoad load = new WriteLoad(resources)) {
      commands.runMover("drain", "start", "ns-1", "--concurrency", "77");
      waitUntil(
          "each move is at its step", () -> failpoints.stream().allMatch(coordinator::isReached));
      eraseDirectory();
      load.completeWrites();

      assertThat(
              commands.runMover("directory", "rebuild", "--dry-run").get("resourceCount").asInt())
          .isEqualTo(names.size());
      interruptRebuild();
      JsonNode report = commands.runMover("directory", "rebuild");
      for (String failpoint : failpoints) {
        coordinator.clearAction(failpoint);
      }

      assertThat(report.get("closedNamespaces").toString()).isEqualTo("[\"ns-1\"]");
      assertThat(report.get("heldMoveCount").asInt()).isEqualTo(1);
      assertThat(listNames()).isEqualTo(names);
      assertThat(revoked.sendRequest("GET", "/api/v1/namespaces", "").statusCode()).isEqualTo(401);
      assertThat(commands.tryMover("repo", "create", "acme/deleted").assertFailure())
          .contains("reserved");
      assertThat(commands.tryMover("directory", "rebuild").assertFailure())
          .contains("nothing to rebuild");
      assertMoveState(divergedMove, "DIVERGED");
      assertMoveState(switchedMove, "SWITCHED");
      JsonNode drain = commands.runMover("drain", "show", "ns-1");
      assertThat(drain.get("state").asText()).isEqualTo("PAUSED");
      assertThat(drain.get("concurrency").asInt()).isEqualTo(77);

      commands.runMover("drain", "resume", "ns-1");
      waitUntil(
          "only the held move remains",
          () -> gateway.getJson("/drains/ns-1").get("remainingCount").asInt() == 1);
      awaitMove(heldMove, "HELD");
      gateway.postJson(heldMove + "/release", Map.of());
      assertThat(commands.runMover("drain", "show", "ns-1", "--wait").get("state").asText())
          .isEqualTo("COMPLETED");
      load.completeWrites();
    }

    commands.runMover(
        "move",
        "resolve",
        divergedMove.substring("/moves/".length()),
        "--discard",
        "--fingerprint",
        gateway.getJson(divergedMove + "/diff").get("fingerprint").asText());
    waitUntil(
        "the sweep has emptied ns-1",
        () -> {
          gateway.postJson("/sweeps", Map.of());
          return gateway.getJson("/namespaces/ns-1").get("copyCount").asInt() == 0;
        });
    assertThat(commands.runMover("audit").get("kept").findValuesAsText("name"))
        .containsOnly("Acme/Deleted");
    commands.runMover("repo", "restore", "acme/deleted");
    commands.runMover("namespace", "open", "ns-1");
  }

  @Test
  @Order(2)
  void restartedGatewayRebuildsOnlyForAValidTokenAndWithEveryNamespace() throws IOException {
    List<TestResource> resources = createResources(source, 4096);
    GatewayClient revoked = createRevokedClient();
    List<String> names = listNames();
    String gatewayId = cluster.getNodeIds(NodeRole.GATEWAY).getFirst();
    cluster.killNode(gatewayId);
    source.forEachMember(cluster::killNode);
    eraseDirectory();
    cluster.startNode(gatewayId);

    assertThat(commands.tryMover("directory", "rebuild").assertFailure())
        .contains("namespace ns-1 does not answer", "--lost-namespace");
    assertThatThrownBy(cluster.getCluster()::start).hasMessageContaining("mover directory rebuild");
    assertThat(
            commands
                .tryMover("directory", "rebuild", "--lost-namespace", "ns-2", "--accept-data-loss")
                .assertFailure())
        .contains("ns-2 answers");
    assertThat(revoked.tryPostJson("/directory/rebuild", Map.of()).body())
        .contains("the token is revoked");
    commands.runMover("directory", "rebuild");
    cluster.getCluster().start();

    assertThat(listNames()).isEqualTo(names);
    assertThat(revoked.sendRequest("GET", "/api/v1/namespaces", "").statusCode()).isEqualTo(401);
    resources.getFirst().assertContent();
    moveResource(resources.getFirst());
    waitUntil(
        "the backup is current",
        () -> gateway.getJson("/directory").get("rebuildable").asBoolean());
  }

  @Test
  @Order(4)
  void directoryIsRebuiltAfterTwoOfItsMembersWereReplaced() throws IOException {
    TestResource resource = createResource(Kind.REPOSITORY, source, 4096);
    List<String> names = listNames();
    for (String nodeId : directory.getMemberIds().subList(0, 2)) {
      tryMover("node", "replace", nodeId).assertSuccess();
    }

    eraseDirectory();
    commands.runMover("directory", "rebuild");

    assertThat(listNames()).isEqualTo(names);
    waitUntil(
        "the metrics count three replicas",
        () -> {
          String metrics = readMetrics();
          return metrics.contains("mover_directory_replicas 3")
              && metrics.contains("mover_directory_configured_replicas 3");
        });
    awaitMove(startMove(resource, destination), "SWITCHED");
    resource.assertContent();
  }

  @Test
  @Order(5)
  void namespaceThatIsLostWithTheDirectoryIsRecoveredFromOldCopies() throws IOException {
    TestResource resource = createResource(Kind.REPOSITORY, source, 4096);
    moveResource(resource);
    destination.forEachMember(cluster::killNode);
    eraseDirectory();

    assertThat(
            commands.tryMover("directory", "rebuild", "--lost-namespace", "ns-2").assertFailure())
        .contains("--accept-data-loss");
    JsonNode report =
        commands.runMover("directory", "rebuild", "--lost-namespace", "ns-2", "--accept-data-loss");
    assertThat(report.get("unavailableCount").asInt()).isPositive();
    gateway.postJson("/namespaces/ns-2/declare-lost", Map.of("acceptDataLoss", true));

    resource.completeWrite();
    resource.assertContent();
  }

  @Test
  @Order(3)
  void erasedDirectoryDeniesNoMember() throws IOException {
    var _ = createResource(Kind.REPOSITORY, source, 4096);
    gateway.getJson("/namespaces");
    eraseDirectory();
    waitUntil(
        "the directory reports its loss",
        () -> gateway.sendRequest("GET", "/api/v1/namespaces", "").statusCode() == 409);

    // A member that is not recovering ignores this request.
    gateway.postJson(
        "/nodes/" + source.getMemberIds().getFirst() + "/force-recover",
        Map.of("acceptDataLoss", true));
    Map<String, String> newNode = Map.of("newNodeId", "new", "newAddress", "127.0.0.1:1");
    assertThat(
            List.of(
                gateway.sendRequest("GET", "/api/v1/nodes", ""),
                gateway.tryPostJson("/nodes/unknown/remove", Map.of()),
                gateway.tryPostJson("/nodes/unknown/replace", newNode),
                gateway.tryPostJson("/namespaces/ns-1/nodes", newNode)))
        .allSatisfy(response -> assertThat(response.body()).contains("has lost its state"));
    commands.runMover("directory", "rebuild");
  }

  private String divergeOldCopy(TestResource resource) throws IOException {
    awaitCompleteReplicas(resource, source);
    Path replica = locateReplica(resource, source.getMemberIds().getFirst());
    String movePath = moveResource(resource);
    resource.addForeignWrite(replica);
    sweepOldCopy(movePath, "DIVERGED");
    return movePath;
  }

  private GatewayClient createRevokedClient() {
    GatewayClient client = gateway.createToken("admin", "*");
    gateway.postJson("/tokens/revoke", Map.of("token", client.token()));
    return client;
  }

  private void eraseDirectory() throws IOException {
    directory.forEachMember(cluster::killNode);
    directory.forEachMember(nodeId -> cluster.getDisk(nodeId).wipeData());
    directory.startMembers();
  }

  /** Whichever member leads halts after it has restored the resources, and before it finishes. */
  private void interruptRebuild() throws IOException {
    String failpoint = "directory.afterCommit.RECONCILE_RESOURCE";
    directory.forEachMember(id -> cluster.getFailpoints(id).setAction(failpoint, Action.HALT));
    commands.tryMover("directory", "rebuild").assertFailure();
    List<String> haltedIds = new ArrayList<>();
    waitUntil(
        "a member has halted",
        () -> {
          for (String nodeId : directory.getMemberIds()) {
            if (!cluster.isRunning(nodeId)) {
              haltedIds.add(nodeId);
            }
          }
          return !haltedIds.isEmpty();
        });
    awaitHalt(haltedIds.getFirst(), failpoint);
    directory.forEachMember(id -> cluster.getFailpoints(id).clearAction(failpoint));
    directory.startMembers();
    assertThat(commands.tryMover("repo", "list").assertFailure()).contains("directory rebuild");
  }

  private JsonNode showResource(TestResource resource) {
    return gateway.getJson(
        resource.getKind().apiPath + "/show?replicas=false&name=" + resource.getName());
  }

  /** Returns the id and the name of every resource. */
  private List<String> listNames() {
    return Stream.of("/repositories", "/volumes")
        .flatMap(path -> gateway.getJson(path).get("items").valueStream())
        .map(resource -> resource.get("id").asText() + " " + resource.get("name").asText())
        .toList();
  }
}
