package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.recovery.TestResource.Kind;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** The directory is rebuilt from a member that lacks routes which a running gateway has cached. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class LostRouteTest extends RecoveryTestBase {
  private static final String GATEWAY_ID = "gateway-1";

  private TestGroup directory;

  @BeforeEach
  void selectDirectory() {
    directory = new TestGroup(cluster, FaultCluster.DIRECTORY_GROUP);
  }

  @Test
  @Order(1)
  void gatewayRefusesARepositoryWhoseCreateWasLost() throws IOException {
    TestResource listed = createResource(Kind.REPOSITORY, source, 4096);
    String survivorId = stopCurrentFollower(directory);
    TestResource unlisted = createResource(Kind.REPOSITORY, source, 4096);

    rebuildGroup(directory, survivorId);

    waitUntil("the unlisted name is unknown", () -> requestRefs(unlisted).statusCode() == 404);
    assertThat(unlisted.tryWrite()).isFalse();
    listed.completeWrite();
    listed.assertContent();
    runMover("repo rename recovered/%s %1$s".formatted(unlisted.getName()));
    unlisted.completeWrite();
    unlisted.assertContent();
  }

  @Test
  @Order(2)
  void runningGatewayKeepsTheDestinationIfTheSourceLostTheMoveToo() throws IOException {
    TestResource resource = createResource(Kind.REPOSITORY, source, 4096);

    loseMoveInDirectoryAndSource(resource, resource::writeUnrecordedData);

    waitUntil(
        "the gateway serves the destination",
        () -> {
          HttpResponse<String> refs = requestRefs(resource);
          return refs.statusCode() == 200 && refs.body().contains("refs/heads/unrecorded");
        });
    resource.completeWrite();
    String refs = requestRefs(resource).body();
    restartGateway(resource);
    assertThat(requestRefs(resource).body()).isEqualTo(refs).contains("refs/heads/unrecorded");
    assertThat(runMover("repo show " + resource.getName()).get("namespace").asText())
        .isEqualTo(destination.name());
  }

  @Test
  @Order(3)
  void destinationOfAMoveThatTwoGroupsLostKeepsItsWrites() throws IOException {
    TestResource resource = createResource(Kind.REPOSITORY, source, 4096);

    loseMoveInDirectoryAndSource(resource, resource::completeWrite);

    restartGateway(resource);
    resource.assertContent();
  }

  @Test
  @Order(4)
  void cutOffGatewayRefusesARepositoryWhoseCreateWasLost() throws IOException {
    String survivorId = stopCurrentFollower(directory);
    TestResource unlisted = createResource(Kind.REPOSITORY, source, 4096);
    network.partitionNodes(List.of(GATEWAY_ID), directory.getMemberIds());

    rebuildGroup(directory, survivorId);

    for (int attempt = 0; attempt < 5; attempt++) {
      assertThat(unlisted.tryWrite()).as("attempt %d is acknowledged", attempt).isFalse();
    }
  }

  /** Runs {@code writeToDestination} between the move and the loss. */
  private void loseMoveInDirectoryAndSource(TestResource resource, Write writeToDestination)
      throws IOException {
    String directorySurvivorId = stopCurrentFollower(directory);
    String sourceSurvivorId = stopCurrentFollower(source);
    var _ = moveResource(resource);
    writeToDestination.run();
    cluster.killNode(COORDINATOR_ID);
    source.forEachMember(cluster::killNode);
    rebuildGroup(directory, directorySurvivorId);
    rebuildGroup(source, sourceSurvivorId);
  }

  private void restartGateway(TestResource resource) throws IOException {
    cluster.killNode(GATEWAY_ID);
    cluster.getCluster().start();
    waitUntil("the gateway serves", () -> requestRefs(resource).statusCode() == 200);
  }

  private HttpResponse<String> requestRefs(TestResource resource) {
    return gateway.sendRequest(
        "GET", "/" + resource.getName() + ".git/info/refs?service=git-upload-pack", "");
  }

  @FunctionalInterface
  private interface Write {
    void run() throws IOException;
  }
}
