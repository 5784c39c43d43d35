package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.recovery.TestResource.Kind;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The directory loses the removal of a namespace, which the other namespaces' backups have. */
final class LostRemovalTest extends RecoveryTestBase {
  @Test
  void removalIsRestoredAndAListedCopyAwaitsTheDeclaration() throws IOException {
    TestGroup directory = new TestGroup(cluster, FaultCluster.DIRECTORY_GROUP);
    runMover("namespace add ns-3");
    cluster.getCluster().reloadNodes();
    TestResource resource = createResource(Kind.REPOSITORY, destination, 4096);
    String survivorId = stopCurrentFollower(directory);
    String movePath = startMove(resource, source);
    awaitMove(movePath, "SWITCHED");
    sweepOldCopy(movePath, "COMPLETED");
    resource.completeWrite();
    runMover("namespace remove ns-2");
    runMover("namespace remove ns-3");
    waitUntil(
        "the backups are current",
        () -> gateway.getJson("/directory").get("rebuildable").asBoolean());

    rebuildGroup(directory, survivorId);
    awaitLogMessage(survivorId, "The directory serves, and has corrected");

    resource.assertContent();
    assertThat(listNamespaces()).containsExactly("ns-1", "ns-2");
    assertRefused("namespace open ns-2", "repeat `mover namespace declare-lost ns-2`");
    runMover("namespace declare-lost ns-2 --accept-data-loss");
    assertThat(listNamespaces()).containsExactly("ns-1");
    resource.completeWrite();
    resource.assertContent();
  }

  private List<String> listNamespaces() {
    return gateway
        .getJson("/namespaces")
        .get("items")
        .valueStream()
        .map(namespace -> namespace.get("name").asText())
        .toList();
  }
}
