package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.injection.NodeFailpoints;
import dev.mover.runtime.config.NodeRole;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** API requests that are in progress while the directory is erased. */
final class InterruptedRequestTest extends RecoveryTestBase {
  private static final String FAILPOINT = "gateway.after-create";

  @Test
  void creationThatHasTakenEffectIsNotRefused() throws IOException {
    var _ = createResource(TestResource.Kind.REPOSITORY, source, 4096);
    waitUntil(
        "the backup is current",
        () -> gateway.getJson("/directory").get("rebuildable").asBoolean());
    NodeFailpoints failpoints =
        cluster.getFailpoints(cluster.getNodeIds(NodeRole.GATEWAY).getFirst());
    failpoints.setAction(FAILPOINT, NodeFailpoints.Action.BLOCK);
    CompletableFuture<HttpResponse<String>> response =
        CompletableFuture.supplyAsync(() -> requestCreation("begun"), Thread::startVirtualThread);
    waitUntil("the copy exists", () -> failpoints.isReached(FAILPOINT));
    TestGroup directory = new TestGroup(cluster, FaultCluster.DIRECTORY_GROUP);
    directory.forEachMember(cluster::killNode);
    directory.forEachMember(nodeId -> cluster.getDisk(nodeId).wipeData());
    directory.startMembers();
    waitUntil(
        "the directory reports its loss",
        () -> gateway.sendRequest("GET", "/api/v1/namespaces", "").statusCode() == 409);

    failpoints.clearAction(FAILPOINT);

    assertThat(response.join().statusCode()).isEqualTo(503);
    assertThat(response.join().body()).contains("may have taken effect", "has lost its state");
    assertThat(requestCreation("refused").body()).contains("has lost its state");
    tryMover("directory", "rebuild").assertSuccess();
    assertThat(gateway.getJson("/repositories").get("items").findValuesAsText("name"))
        .contains("begun")
        .doesNotContain("refused");
  }

  private HttpResponse<String> requestCreation(String name) {
    return gateway.tryPostJson("/repositories", Map.of("name", name, "namespace", source.name()));
  }
}
