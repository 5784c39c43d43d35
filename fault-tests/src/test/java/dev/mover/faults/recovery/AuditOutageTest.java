package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.recovery.TestResource.Kind;
import dev.mover.runtime.config.NodeRole;
import dev.mover.runtime.config.Settings;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Actions that take effect while the directory does not answer. */
final class AuditOutageTest extends RecoveryTestBase {
  /** The timeout of one directory call that does not share the request's hold. */
  private static final Duration UNSHARED_CALL_TIMEOUT = Duration.ofSeconds(20);

  @Override
  Settings createSettings() {
    return super.createSettings().with("gateway.holdTimeout", "8s");
  }

  @Test
  void deleteIsHeldOnceAndItsEventSurvivesAGatewayCrash() throws IOException {
    String name = createResource(Kind.REPOSITORY, source, 100).getName();
    TestGroup directory = new TestGroup(cluster, FaultCluster.DIRECTORY_GROUP);
    directory.forEachMember(cluster::killNode);

    Stopwatch stopwatch = Stopwatch.createStarted();
    HttpResponse<String> response =
        gateway.tryPostJson("/repositories/delete", Map.of("name", name));
    Duration holdDuration = stopwatch.elapsed();
    cluster.killNode(cluster.getNodeIds(NodeRole.GATEWAY).getFirst());
    directory.startMembers();
    cluster.getCluster().start();

    assertThat(response.body()).contains("has taken effect");
    assertThat(holdDuration).isLessThan(UNSHARED_CALL_TIMEOUT);
    waitUntil("the deletion is in the audit log", () -> !listActions(name).isEmpty());
    assertThat(listActions(name)).containsExactly("repository.delete");
  }

  @Test
  void eventSurvivesTheLossOfTheGatewayDisk() throws IOException {
    String name = createResource(Kind.REPOSITORY, source, 100).getName();
    String gatewayId = cluster.getNodeIds(NodeRole.GATEWAY).getFirst();
    TestGroup directory = new TestGroup(cluster, FaultCluster.DIRECTORY_GROUP);
    directory.forEachMember(cluster::killNode);
    assertThat(gateway.tryPostJson("/repositories/delete", Map.of("name", name)).body())
        .contains("has taken effect");

    cluster.killNode(gatewayId);
    cluster.getDisk(gatewayId).wipeData();
    source.forEachMember(cluster::killNode);
    cluster.getCluster().start();

    waitUntil("the deletion is in the audit log", () -> !listActions(name).isEmpty());
    for (String nodeId : source.getMemberIds()) {
      Path queueDirectory = getDataDirectory(nodeId).resolve("audit");
      // A member that was slow may have no queue, or a temporary file in it.
      waitUntil(
          nodeId + " has sent its events",
          () -> {
            String[] names = queueDirectory.toFile().list((_, file) -> file.endsWith(".event"));
            return names == null || names.length == 0;
          });
    }
    assertThat(listActions(name)).containsExactly("repository.delete");
  }

  @Test
  void recoveriesWithoutAGatewayAreRecorded() throws IOException {
    TestGroup directory = new TestGroup(cluster, FaultCluster.DIRECTORY_GROUP);
    String survivorId = directory.awaitLeader();
    String secondId = directory.getPeerIds(survivorId).getFirst();
    directory.forEachMember(cluster::killNode);
    cluster.startNode(survivorId);
    waitUntil(
        survivorId + " waits for its peers",
        () -> cluster.getGroupStatus(survivorId).getAwaitedNodeIdsList().contains(secondId));
    tryMover("node", "force-recover", survivorId, "--accept-data-loss").assertSuccess();
    cluster.killNode(survivorId);

    rebuildGroup(directory, survivorId);

    waitUntil(
        "the rebuild is in the audit log",
        () -> gateway.sendRequest("GET", "/api/v1/events", "").body().contains("rebuild-group"));
    assertThat(listActions(survivorId)).containsExactly("node.rebuild-group", "node.force-recover");
  }

  /**
   * The first fails the creation of the queue, and the second the fsync after the event's rename.
   */
  @ParameterizedTest
  @ValueSource(strings = {"file.sync", "file.sync@audit"})
  void failedFsyncOfTheQueueRefusesOnlyItsAction(String failpoint) throws IOException {
    TestResource repository = createResource(Kind.REPOSITORY, source, 100);
    String gatewayId = cluster.getNodeIds(NodeRole.GATEWAY).getFirst();
    TestGroup directory = new TestGroup(cluster, FaultCluster.DIRECTORY_GROUP);
    directory.forEachMember(cluster::killNode);
    cluster.getFailpoints(gatewayId).setAction(failpoint, Action.THROW);

    HttpResponse<String> response =
        gateway.tryPostJson("/repositories/delete", Map.of("name", repository.getName()));

    assertThat(response.body()).contains("was not attempted", failpoint);
    assertThat(getDataDirectory(gatewayId).resolve("audit").toFile().list()).isNullOrEmpty();
    cluster.getFailpoints(gatewayId).clearAction(failpoint);
    directory.startMembers();
    repository.assertContent();
  }

  private List<String> listActions(String subject) {
    return gateway.getJson("/events").findParents("subject").stream()
        .filter(event -> event.get("subject").asText().equals(subject))
        .map(event -> event.get("action").asText())
        .toList();
  }
}
