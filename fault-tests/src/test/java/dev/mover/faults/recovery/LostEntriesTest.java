package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.fixture.GatewayClient;
import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.recovery.TestResource.Kind;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyIds;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.namespace.Copies;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.volume.nbd.NbdClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Entries that a rebuild from a survivor has lost do not affect later operations. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class LostEntriesTest extends RecoveryTestBase {
  private static final String ACTIVATE_FAILPOINT = "coordinator.before.Activate";

  @Override
  int getGatewayCount() {
    return 2;
  }

  @Test
  void moveAbortsIfItsDestinationHasALostEntry() throws IOException {
    TestVolume volume = (TestVolume) createResource(Kind.VOLUME, source, 4096);
    String movePath = holdMove(volume);
    String survivorId = stopCurrentFollower(source);
    copyAttachToDestination(volume);
    rebuildGroup(source, survivorId);

    volume.attachAgain(gateway);
    gateway.postJson(movePath + "/release", Map.of());
    cluster.startNode(COORDINATOR_ID);

    var _ = awaitEnd(movePath);
    volume.assertContent();
    assertMoveState(movePath, "ABORTED");
    var _ = moveResource(volume);
    volume.writeData(4096);
    volume.assertContent();
  }

  @Test
  void activateThatFollowsALostSealIsRejected() throws IOException {
    TestResource resource = createResource(Kind.REPOSITORY, source, 4096);
    String movePath = holdMove(resource);
    String survivorId = stopCurrentFollower(source);
    sealWithoutActivation(movePath);
    rebuildGroup(source, survivorId);
    resource.completeWrite();

    cluster.getFailpoints(COORDINATOR_ID).clearAction(ACTIVATE_FAILPOINT);

    awaitMove(movePath, "ABORTED");
    resource.assertContent();
  }

  @Test
  @Order(Integer.MAX_VALUE - 1)
  void attachAfterARecoveryBelowFeatureLevel3OutlastsTheMove() throws IOException {
    TestVolume volume = (TestVolume) createResource(Kind.VOLUME, source, 4096);
    String movePath = holdMove(volume);
    String survivorId = stopCurrentFollower(source);
    copyAttachToDestination(volume);
    rebuildBelowFeatureLevel3(source, survivorId);
    cluster.startNode(survivorId);

    volume.attachAgain(gateway);
    gateway.postJson(movePath + "/release", Map.of());
    cluster.startNode(COORDINATOR_ID);

    String state = awaitEnd(movePath);
    assertThat(volume.tryWrite()).as("the latest attachment writes once %s", state).isTrue();
  }

  /** Runs last, because it leaves two current copies and an unfinished move. */
  @Test
  @Order(Integer.MAX_VALUE)
  void activateThatFollowsALostSealBelowFeatureLevel3IsRejected() throws IOException {
    TestResource resource = createResource(Kind.REPOSITORY, source, 4096);
    JsonNode created = gateway.getJson("/repositories/show?name=" + resource.getName());
    CopyId copyId = Copies.createId(created.get("id").asText(), created.get("epoch").asLong() + 1);
    String movePath = holdMove(resource);
    String survivorId = stopCurrentFollower(source);
    sealWithoutActivation(movePath);
    rebuildBelowFeatureLevel3(source, survivorId);
    cluster.startNode(survivorId);
    resource.completeWrite();

    cluster.getFailpoints(COORDINATOR_ID).clearAction(ACTIVATE_FAILPOINT);

    waitUntil(
        "the destination is activated or discarded",
        () -> readRecord(destination, copyId).getState() != CopyState.STAGING);
    assertThat(readRecord(destination, copyId).getState())
        .as("the destination, which lacks an acknowledged write")
        .isNotEqualTo(CopyState.ACTIVE);
  }

  /** Stops the coordinator once the destination of the held move has the new version. */
  private void copyAttachToDestination(TestVolume volume) throws IOException {
    volume.openConnection().close();
    waitUntil(
        "the destination has the source's version",
        () ->
            gateway
                    .getJson("/volumes/show?name=" + volume.getName())
                    .get("copies")
                    .valueStream()
                    .map(copy -> copy.get("version"))
                    .distinct()
                    .count()
                == 1);
    cluster.killNode(COORDINATOR_ID);
  }

  /** Leaves the source's members stopped, and the coordinator at {@link #ACTIVATE_FAILPOINT}. */
  private void sealWithoutActivation(String movePath) throws IOException {
    cluster.getFailpoints(COORDINATOR_ID).setAction(ACTIVATE_FAILPOINT, Action.BLOCK);
    String sealFailpoint = "coordinator.before.Seal";
    cluster.getFailpoints(COORDINATOR_ID).setAction(sealFailpoint, Action.BLOCK);
    gateway.postJson(movePath + "/release", Map.of());
    awaitFailpoint(COORDINATOR_ID, sealFailpoint);
    // The source's leader sends Activate too.
    network.partitionNodes(source.getMemberIds(), destination.getMemberIds());
    cluster.getFailpoints(COORDINATOR_ID).clearAction(sealFailpoint);
    awaitFailpoint(COORDINATOR_ID, ACTIVATE_FAILPOINT);
    source.forEachMember(cluster::killNode);
    // The partition holds the bytes of that Activate, and would deliver them.
    network.resetConnections(destination.getMemberIds());
    network.healAllLinks();
  }

  @Test
  void pinOfAMoveWhoseAbortWasLostIsReleased() throws IOException {
    TestResource resource = loseAbort();

    // A move that is open during the recovery would be aborted.
    resource.completeWrite();
    var _ = moveResource(resource);
    resource.assertContent();
  }

  @Test
  void moveThatImmediatelyFollowsALostAbortEnds() throws IOException {
    TestResource resource = loseAbort();

    String movePath = startMove(resource, destination);

    if (awaitEnd(movePath).equals("ABORTED")) {
      var _ = moveResource(resource);
    }
    resource.assertContent();
  }

  private String awaitEnd(String movePath) throws IOException {
    waitUntil(
        "the move has ended",
        () ->
            List.of("SWITCHED", "ABORTED")
                .contains(gateway.getJson(movePath).get("state").asText()));
    return gateway.getJson(movePath).get("state").asText();
  }

  private TestResource loseAbort() throws IOException {
    TestResource resource = createResource(Kind.REPOSITORY, source, 4096);
    String movePath = holdMove(resource);
    String survivorId = stopCurrentFollower(source);
    gateway.postJson(movePath + "/cancel", Map.of());
    waitUntil(
        "the move is aborted",
        () -> gateway.getJson(movePath).get("state").asText().equals("ABORTED"));

    rebuildGroup(source, survivorId);
    return resource;
  }

  @Test
  void sweepRepeatsAFirstRenameThatTheNamespaceLost() throws IOException {
    JsonNode renamed =
        gateway.postJson(
            "/repositories", Map.of("name", "lost/before", "namespace", source.name()));
    String survivorId = stopCurrentFollower(source);
    runMover("repo rename lost/before lost/after");
    rebuildGroup(source, survivorId);

    waitUntil(
        "the copy records the new name",
        () -> {
          gateway.postJson("/sweeps", Map.of());
          return readRecordedName(renamed).equals("lost/after");
        });
    assertThat(runMover("repo show lost/after").get("id")).isEqualTo(renamed.get("id"));
  }

  @Test
  void pausedGatewayNoticesThatTheDirectoryHasReusedItsRevisions(@TempDir Path workDirectory)
      throws IOException {
    TestGroup directory = new TestGroup(cluster, FaultCluster.DIRECTORY_GROUP);
    GatewayClient paused =
        new GatewayClient(
            cluster.getCluster().getGatewayUrls().getLast().toString(),
            cluster.getCluster().getAdminToken());
    String survivorId = stopCurrentFollower(directory);
    gateway.postJson("/repositories", Map.of("name", "reused/name"));
    gateway.postJson("/repositories", Map.of("name", "reused/other"));
    String refsPath = "/reused/name.git/info/refs?service=git-upload-pack";
    assertThat(paused.sendRequest("GET", refsPath, "").statusCode()).isEqualTo(200);
    cluster.suspendNode("gateway-2");
    try {
      rebuildGroup(directory, survivorId);
      new TestRepository(gateway, workDirectory, "reused/name", source.name()).writeData(100);
      for (int index = 0; index < 10; index++) {
        gateway.postJson("/repositories", Map.of("name", "reused/later-" + index));
      }
    } finally {
      cluster.resumeNode("gateway-2");
    }

    waitUntil(
        "the paused gateway serves the name's new owner",
        () -> paused.sendRequest("GET", refsPath, "").body().contains(" refs/heads/"));
  }

  /** Runs first, because the other tests leave copies that a rebuild would rename too. */
  @Test
  @Order(1)
  void volumeWithASubstituteNameCanBeAttached() throws IOException {
    TestGroup directory = new TestGroup(cluster, FaultCluster.DIRECTORY_GROUP);
    Map<String, ?> fields = Map.of("name", "twice/volume", "sizeBytes", MEBIBYTE);
    String survivorId = stopCurrentFollower(directory);
    gateway.postJson("/volumes", fields);
    rebuildGroup(directory, survivorId);
    gateway.postJson("/volumes", fields);
    waitUntil(
        "the directory is rebuildable",
        () -> gateway.getJson("/directory").get("rebuildable").asBoolean());
    directory.eraseMembers();
    runMover("directory rebuild");
    JsonNode volume = gateway.getJson("/volumes?prefix=recovered/").get("items").get(0);
    String name = volume.get("name").asText();

    waitUntil("the copy records the substitute", () -> readRecordedName(volume).equals(name));

    try (NbdClient client = NbdClient.connect(URI.create(gateway.attachVolume(name).nbdUri()))) {
      client.write(0, new byte[] {1});
      assertThat(client.read(0, 1)).containsExactly(1);
    }
  }

  private String readRecordedName(JsonNode resource) throws IOException {
    TestGroup namespace = new TestGroup(cluster, resource.get("namespace").asText());
    CopyId id = Copies.createId(resource.get("id").asText(), resource.get("epoch").asLong());
    return readRecord(namespace, id).getAttributes().getName();
  }

  private CopyRecord readRecord(TestGroup namespace, CopyId id) throws IOException {
    return cluster
        .getRpcClient()
        .call(
            cluster.getGroupStatus(namespace.awaitLeader()).getNode().getAddress(),
            StorageMethods.GET_COPIES,
            CopyIds.newBuilder().addIds(id).build(),
            Duration.ofSeconds(10))
        .getRecords(0);
  }
}
