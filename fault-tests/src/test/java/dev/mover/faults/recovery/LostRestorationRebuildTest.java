package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.injection.FaultCluster;
import dev.mover.runtime.config.Settings;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A namespace loses a restoration, and then the directory loses its record of it too. */
final class LostRestorationRebuildTest extends RecoveryTestBase {
  @Override
  Settings createSettings() {
    return super.createSettings().with("sweep.deletedRetention", "0s").with("sweep.interval", "1h");
  }

  @Test
  void repositoryIsKeptUntilItIsDeletedAgain() throws IOException {
    TestResource restored = createResource(TestResource.Kind.REPOSITORY, source, 4096);
    TestResource deleted = createResource(TestResource.Kind.REPOSITORY, source, 4096);
    sendAction("delete", restored);
    sendAction("delete", deleted);
    String survivorId = stopCurrentFollower(source);
    sendAction("restore", restored);
    rebuildGroup(source, survivorId);
    // This write waits until the rebuilt group serves clients.
    TestResource deletedLater = createResource(TestResource.Kind.REPOSITORY, source, 4096);
    sendAction("delete", deletedLater);
    waitUntil(
        "the directory is rebuildable",
        () -> gateway.getJson("/directory").get("rebuildable").asBoolean());
    new TestGroup(cluster, FaultCluster.DIRECTORY_GROUP).eraseMembers();
    runMover("directory rebuild");

    awaitPurge(deletedLater);
    JsonNode report = gateway.postJson("/sweeps", Map.of());
    assertThat(report.get("kept").toString())
        .contains(restored.getName(), deleted.getName(), "restoration may have been lost");

    sendAction("restore", restored);
    sendAction("delete", deleted);
    awaitPurge(deleted);
    restored.assertContent();
  }

  private void awaitPurge(TestResource resource) throws IOException {
    waitUntil(
        resource.getName() + " is purged",
        () ->
            // A coordinator may not have registered with the rebuilt directory yet.
            gateway.tryPostJson("/sweeps", Map.of()).statusCode() == 200
                && !gateway.getJson("/repositories").toString().contains(resource.getName()));
  }

  private void sendAction(String action, TestResource resource) {
    gateway.postJson("/repositories/" + action, Map.of("name", resource.getName()));
  }
}
