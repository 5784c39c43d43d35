package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.cli.cluster.ClusterSpec;
import dev.mover.cli.cluster.LocalCluster;
import dev.mover.cli.cluster.LocalNode;
import dev.mover.faults.fixture.GatewayClient;
import dev.mover.faults.fixture.Processes;
import dev.mover.faults.fixture.TestCluster;
import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.injection.NodeFailpoints;
import dev.mover.faults.injection.Polling;
import dev.mover.faults.injection.ProxyNetwork;
import dev.mover.faults.recovery.TestResource.Kind;
import dev.mover.protocol.FeatureLevel;
import dev.mover.replication.store.LogStore;
import dev.mover.runtime.config.Settings;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Gives each test class one cluster, whose logs are truncated within seconds and whose old copies
 * have no retention. Each test starts with every node ready and no fault active.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class RecoveryTestBase {
  static final String COORDINATOR_ID = "coordinator-1";
  static final int MEBIBYTE = 1 << 20;
  static final String STATE_TRANSFER_MESSAGE = "copies the state of";
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  FaultCluster cluster;
  ProxyNetwork network;
  GatewayClient gateway;
  TestGroup source;
  TestGroup destination;
  private final Map<String, Long> logOffsets = new HashMap<>();
  private Path directory;

  /** A failed test keeps the directory, which holds the nodes' logs. */
  @BeforeAll
  void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path temporaryDirectory)
      throws IOException {
    directory = temporaryDirectory;
    cluster =
        FaultCluster.create(
            directory.resolve("cluster"),
            new ClusterSpec(getNamespaceCount(), getGatewayCount(), 1, 3, createSettings()));
    network = cluster.getNetwork();
    source = new TestGroup(cluster, "ns-1");
    destination = new TestGroup(cluster, "ns-2");
    LocalCluster nodes = cluster.getCluster();
    nodes.start();
    gateway =
        new GatewayClient(nodes.getGatewayUrls().getFirst().toString(), nodes.getAdminToken());
  }

  @BeforeEach
  void clearFaults() throws IOException {
    network.healAllLinks();
    for (LocalNode node : cluster.getCluster().getNodes()) {
      DurableFiles.deleteRecursively(cluster.getFailpoints(node.getId()).directory());
      logOffsets.put(node.getId(), Files.size(node.getLogFile()));
    }
    for (String group : cluster.getGroups()) {
      new TestGroup(cluster, group).startMembers();
    }
    cluster.getCluster().start();
  }

  @AfterAll
  void stopCluster() throws IOException {
    if (cluster != null) {
      cluster.close();
    }
  }

  int getNamespaceCount() {
    return 2;
  }

  int getGatewayCount() {
    return 1;
  }

  Settings createSettings() {
    return Settings.DEFAULTS
        .with("sweep.oldCopyRetention", "0s")
        .with("storage.reservedSpace", "16MiB")
        .with("log.checkpointInterval", "1s")
        .with("log.retentionTime", "1s");
  }

  static void waitUntil(String description, Polling.Condition condition) throws IOException {
    Polling.waitUntil(description, TIMEOUT, condition);
  }

  /** Creates a resource in {@code namespace} with a first write of {@code sizeBytes}. */
  TestResource createResource(Kind kind, TestGroup namespace, int sizeBytes) throws IOException {
    String name = "test/" + UUID.randomUUID();
    TestResource resource =
        switch (kind) {
          case REPOSITORY -> new TestRepository(gateway, directory, name, namespace.name());
          case VOLUME -> new TestVolume(gateway, name, namespace.name());
        };
    resource.writeData(sizeBytes);
    return resource;
  }

  /** Creates a repository and a volume. */
  List<TestResource> createResources(TestGroup namespace, int sizeBytes) throws IOException {
    return List.of(
        createResource(Kind.REPOSITORY, namespace, sizeBytes),
        createResource(Kind.VOLUME, namespace, sizeBytes));
  }

  /** Returns clients whose writes go to the log of {@code group}. */
  List<? extends RecordingClient> createClients(TestGroup group) throws IOException {
    return group.name().equals(FaultCluster.DIRECTORY_GROUP)
        ? List.of(new DirectoryWriter(gateway))
        : createResources(group, 2 * MEBIBYTE);
  }

  /** Flushes the resource's copies and returns the path of its only replica on {@code nodeId}. */
  Path locateReplica(TestResource resource, String nodeId) throws IOException {
    return gateway
        .getJson(resource.getKind().apiPath + "/show?name=" + resource.getName())
        .findParents("node")
        .stream()
        .filter(replica -> replica.get("node").asText().equals(nodeId))
        .map(replica -> Path.of(replica.get("path").asText()))
        .filter(Path::isAbsolute)
        .findFirst()
        .orElseThrow(
            () -> new IOException(nodeId + " reports no replica of " + resource.getName()));
  }

  static Path getQuarantinePath(Path replica) {
    return DurableFiles.getParent(replica)
        .resolveSibling("quarantine")
        .resolve(replica.getFileName());
  }

  /** Waits until the files on every member hold every acknowledged write. */
  void awaitCompleteReplicas(TestResource resource, TestGroup namespace) throws IOException {
    for (String nodeId : namespace.getMemberIds()) {
      waitUntil(
          "the replica of " + resource.getName() + " on " + nodeId + " is complete",
          () -> resource.isReplicaComplete(locateReplica(resource, nodeId)));
    }
  }

  /** Returns the API path of the new move. */
  String startMove(TestResource resource, TestGroup namespace) {
    Map<String, String> fields = Map.of("name", resource.getName(), "to", namespace.name());
    return "/moves/" + gateway.postJson("/moves", fields).get("id").asText();
  }

  /** Returns the API path of a new move to the destination, once it is held. */
  String holdMove(TestResource resource) throws IOException {
    Map<String, ?> fields =
        Map.of("name", resource.getName(), "to", destination.name(), "hold", true);
    String movePath = "/moves/" + gateway.postJson("/moves", fields).get("id").asText();
    awaitMove(movePath, "HELD");
    return movePath;
  }

  /** Releases a held move, and kills the coordinator between Activate and CommitMove. */
  void activateWithoutCommit(String movePath) throws IOException {
    String failpoint = "coordinator.before.CommitMove";
    cluster.getFailpoints(COORDINATOR_ID).setAction(failpoint, NodeFailpoints.Action.BLOCK);
    gateway.postJson(movePath + "/release", Map.of());
    awaitFailpoint(COORDINATOR_ID, failpoint);
    cluster.killNode(COORDINATOR_ID);
    cluster.getFailpoints(COORDINATOR_ID).clearAction(failpoint);
  }

  /** Waits until the move has switched or aborted, and asserts which. */
  @CanIgnoreReturnValue
  JsonNode awaitMove(String movePath, String expectedState) throws IOException {
    waitUntil(
        movePath + " has switched or aborted",
        () -> !Set.of("QUEUED", "COPYING", "CUTOVER").contains(getMoveState(movePath)));
    return assertMoveState(movePath, expectedState);
  }

  /** Moves {@code resource} to the destination and returns the API path of the switched move. */
  String moveResource(TestResource resource) throws IOException {
    String movePath = startMove(resource, destination);
    awaitMove(movePath, "SWITCHED");
    return movePath;
  }

  /** Sweeps until the old copy of a switched move is deleted or diverged, and asserts which. */
  void sweepOldCopy(String movePath, String expectedState) throws IOException {
    waitUntil(
        "the old copy of " + movePath + " is swept",
        () -> {
          JsonNode sweep = gateway.postJson("/sweeps", Map.of());
          if (getMoveState(movePath).equals("SWITCHED")) {
            throw new IOException("the last sweep reported " + sweep);
          }
          return true;
        });
    assertMoveState(movePath, expectedState);
  }

  @CanIgnoreReturnValue
  JsonNode runMover(String command) {
    return TestCluster.attach(cluster.getCluster().getDirectory()).runMover(command.split(" ", -1));
  }

  void assertRefused(String command, String expectedMessage) throws IOException {
    assertThat(tryMover(command.split(" ", -1)).assertFailure())
        .as(command)
        .contains(expectedMessage);
  }

  Path getDataDirectory(String nodeId) throws IOException {
    return cluster.getDisk(nodeId).dataDirectory();
  }

  String readMetrics() {
    return gateway.sendRequest("GET", "/api/v1/metrics", "").body();
  }

  /** After this call, a restart of {@code nodeId} redoes every later entry. */
  void blockCheckpoints(String nodeId) throws IOException {
    cluster.getFailpoints(nodeId).setAction("storage.writeCheckpoint", NodeFailpoints.Action.BLOCK);
    var _ = createResource(Kind.VOLUME, source, 4096);
    awaitFailpoint(nodeId, "storage.writeCheckpoint");
  }

  /** Stops a follower once it has every committed entry, and returns its id. */
  String stopCurrentFollower(TestGroup group) throws IOException {
    String nodeId = group.awaitFollower();
    long commitIndex = group.getCommitIndex();
    waitUntil(
        nodeId + " has every entry",
        () -> cluster.getGroupStatus(nodeId).getCommitIndex() >= commitIndex);
    cluster.killNode(nodeId);
    return nodeId;
  }

  void rebuildGroup(TestGroup group, String survivorId) throws IOException {
    rebuildSurvivor(group, survivorId);
    group.startMembers();
  }

  /** Leaves every member stopped. The survivor's disk has the level of version 0.2.0. */
  void rebuildBelowFeatureLevel3(TestGroup group, String survivorId) throws IOException {
    rebuildSurvivor(group, survivorId);
    try (LogStore store = LogStore.open(getDataDirectory(survivorId).resolve("log"))) {
      store.updateState(state -> state.setFeatureLevel(FeatureLevel.RELEASE_0_3 - 1));
      store.flush();
    }
  }

  void rebuildSurvivor(TestGroup group, String survivorId) throws IOException {
    for (String lostId : group.getPeerIds(survivorId)) {
      cluster.killNode(lostId);
      cluster.getDisk(lostId).wipeData();
    }
    tryMover("node", "rebuild-group", survivorId, "--accept-data-loss").assertSuccess();
  }

  Processes.Result tryMover(String... arguments) throws IOException {
    try {
      return TestCluster.attach(cluster.getCluster().getDirectory()).tryMover(arguments);
    } finally {
      cluster.getCluster().reloadNodes();
    }
  }

  /** Returns what the node has logged since the test began. */
  String readLog(String nodeId) throws IOException {
    return MoreFiles.asByteSource(cluster.getCluster().getNode(nodeId).getLogFile())
        .slice(logOffsets.getOrDefault(nodeId, 0L), Long.MAX_VALUE)
        .asCharSource(StandardCharsets.UTF_8)
        .read();
  }

  void awaitLogMessage(String nodeId, String message) throws IOException {
    waitUntil(nodeId + " logs '" + message + "'", () -> readLog(nodeId).contains(message));
  }

  void awaitFailpoint(String nodeId, String failpoint) throws IOException {
    waitUntil(
        nodeId + " reaches " + failpoint, () -> cluster.getFailpoints(nodeId).isReached(failpoint));
  }

  void awaitHalt(String nodeId, String failpoint) throws IOException {
    waitUntil(nodeId + " exits", () -> !cluster.isRunning(nodeId));
    assertThat(readLog(nodeId)).contains("Halting", "failpoint " + failpoint);
    cluster.getFailpoints(nodeId).clearAction(failpoint);
  }

  @CanIgnoreReturnValue
  JsonNode assertMoveState(String movePath, String expectedState) {
    JsonNode move = gateway.getJson(movePath);
    assertThat(move.get("state").asText()).as("state of %s", move).isEqualTo(expectedState);
    return move;
  }

  private String getMoveState(String movePath) {
    return gateway.getJson(movePath).get("state").asText();
  }
}
