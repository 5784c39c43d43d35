package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.recovery.TestResource.Kind;
import dev.mover.runtime.config.Settings;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** The directory loses entries while a namespace is down, or before it knows of one. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class UnreadNamespaceTest extends RecoveryTestBase {
  private TestGroup directory;

  @Override
  Settings createSettings() {
    return super.createSettings().with("gateway.holdTimeout", "5s");
  }

  @BeforeEach
  void selectDirectory() {
    directory = new TestGroup(cluster, FaultCluster.DIRECTORY_GROUP);
  }

  @Test
  @Order(1)
  void recoveredSourceWaitsForTheUnreadDestination() throws IOException {
    TestResource resource = loseMoveWhileDestinationIsDown();

    assertThat(resource.tryWrite()).as("the source acknowledges a write").isFalse();

    destination.startMembers();
    resource.completeWrite();
    resource.assertContent();
    assertThat(showNamespace(resource)).isEqualTo(destination.name());
  }

  @Test
  @Order(2)
  void heldMoveContinuesAndLostOneIsRestored() throws IOException {
    TestResource listed = createResource(Kind.VOLUME, source, 4096);
    TestResource unlisted = createResource(Kind.REPOSITORY, source, 4096);
    String listedPath = holdMove(listed);
    String survivorId = stopCurrentFollower(directory);
    var _ = holdMove(unlisted);

    rebuildGroup(directory, survivorId);

    gateway.postJson(listedPath + "/release", Map.of());
    awaitMove(listedPath, "SWITCHED");
    waitUntil("the lost move is held again", () -> !listHeldMoves().isEmpty());
    String restoredPath = "/moves/" + listHeldMoves().get(0).get("id").asText();
    gateway.postJson(restoredPath + "/release", Map.of());
    awaitMove(restoredPath, "SWITCHED");
    listed.assertContent();
    unlisted.assertContent();
  }

  @Test
  @Order(3)
  void namespaceWhoseRegistrationWasLostKeepsItsResources() throws IOException {
    TestResource resource = createResource(Kind.REPOSITORY, source, 4096);
    String survivorId = stopCurrentFollower(directory);
    runMover("namespace add ns-3");
    cluster.getCluster().reloadNodes();
    awaitMove(startMove(resource, new TestGroup(cluster, "ns-3")), "SWITCHED");
    resource.completeWrite();

    rebuildGroup(directory, survivorId);

    assertThat(showNamespace(resource)).isEqualTo("ns-3");
    resource.completeWrite();
    resource.assertContent();
  }

  @Test
  @Order(4)
  void directoryServesWhileANamespaceAnswersButCommitsNothing() throws IOException {
    String survivorId = stopCurrentFollower(directory);
    String failpoint = "storage.beforePropose.STORE_BACKUP";
    destination.setFailpoint(failpoint, Action.THROW);

    rebuildGroup(directory, survivorId);

    createResource(Kind.REPOSITORY, source, 4096).assertContent();
    destination.clearFailpoint(failpoint);
    TestResource resource = createResource(Kind.REPOSITORY, destination, 4096);
    Map<String, String> move = Map.of("name", resource.getName(), "to", source.name());
    waitUntil(
        "the directory has read the namespace",
        () -> gateway.tryPostJson("/moves", move).statusCode() / 100 == 2);
  }

  @Test
  @Order(5)
  void declaringTheUnreadNamespaceLostEndsTheWait() throws IOException {
    TestResource other = createResource(Kind.REPOSITORY, source, 4096);
    var _ = loseMoveWhileDestinationIsDown();
    assertThat(other.tryWrite()).as("the source acknowledges a write").isFalse();

    runMover("namespace declare-lost ns-2 --accept-data-loss");

    other.completeWrite();
    other.assertContent();
  }

  private TestResource loseMoveWhileDestinationIsDown() throws IOException {
    TestResource resource = createResource(Kind.REPOSITORY, source, 4096);
    String directorySurvivorId = stopCurrentFollower(directory);
    String sourceSurvivorId = stopCurrentFollower(source);
    var _ = moveResource(resource);
    resource.completeWrite();
    destination.forEachMember(cluster::killNode);
    source.forEachMember(cluster::killNode);
    rebuildGroup(directory, directorySurvivorId);
    rebuildGroup(source, sourceSurvivorId);
    awaitLogMessage(source.awaitLeader(), "namespaces [ns-2] may hold copies");
    return resource;
  }

  private JsonNode listHeldMoves() {
    return gateway.getJson("/moves?state=HELD").get("items");
  }

  private String showNamespace(TestResource resource) {
    return runMover("repo show " + resource.getName()).get("namespace").asText();
  }
}
