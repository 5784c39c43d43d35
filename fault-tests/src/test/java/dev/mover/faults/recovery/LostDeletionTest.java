package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.runtime.config.Settings;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A namespace is rebuilt from a member that lacks a deletion or a restoration. */
final class LostDeletionTest extends RecoveryTestBase {
  @Override
  Settings createSettings() {
    return super.createSettings().with("sweep.deletedRetention", "0s").with("sweep.interval", "1h");
  }

  @Test
  void sweepListsTheRepositoryAsOpenAndALaterDeletionTakesEffect() throws IOException {
    TestResource resource = createResource(TestResource.Kind.REPOSITORY, source, 4096);
    String survivorId = stopCurrentFollower(source);
    // These writes raise the version of the lost deletion above that of the later one.
    for (String action : new String[] {"delete", "restore", "delete"}) {
      sendAction(action, resource);
    }
    rebuildGroup(source, survivorId);

    assertThat(runSweep().get("reclaimedCount").asInt()).isZero();

    assertThat(isListedAsClosed(resource)).isFalse();
    resource.assertContent();
    sendAction("delete", resource);
    assertThat(isListedAsClosed(resource)).isTrue();
    waitUntil(
        "the repository is purged",
        () -> runSweep().get("reclaimed").toString().contains(resource.getName()));
  }

  @Test
  void sweepReportsALostRestorationAndKeepsTheRepository() throws IOException {
    TestResource resource = createResource(TestResource.Kind.REPOSITORY, source, 4096);
    sendAction("delete", resource);
    String survivorId = stopCurrentFollower(source);
    sendAction("restore", resource);
    rebuildGroup(source, survivorId);

    assertThat(runSweep().get("errors").toString())
        .contains(resource.getName(), "lost its restoration");

    sendAction("restore", resource);
    assertThat(runSweep().get("errors")).isEmpty();
    resource.assertContent();
  }

  @Test
  void renameAfterALostRestorationIsNoNewDeletion() throws IOException {
    TestResource resource = createResource(TestResource.Kind.REPOSITORY, source, 4096);
    sendAction("delete", resource);
    String survivorId = stopCurrentFollower(source);
    sendAction("restore", resource);
    rebuildGroup(source, survivorId);
    String newName = resource.getName() + "-renamed";
    runMover("repo rename " + resource.getName() + " " + newName);

    JsonNode report = runSweep();

    assertThat(report.get("reclaimedCount").asInt()).isZero();
    assertThat(report.get("kept").toString()).contains(newName, "restoration may have been lost");
    gateway.postJson("/repositories/delete", Map.of("name", newName));
    waitUntil(
        "the repository is purged", () -> runSweep().get("reclaimed").toString().contains(newName));
  }

  private void sendAction(String action, TestResource resource) {
    gateway.postJson("/repositories/" + action, Map.of("name", resource.getName()));
  }

  private JsonNode runSweep() {
    return gateway.postJson("/sweeps", Map.of());
  }

  private boolean isListedAsClosed(TestResource resource) {
    return gateway.getJson("/repositories").findParents("name").stream()
        .filter(item -> item.get("name").asText().equals(resource.getName()))
        .findAny()
        .orElseThrow()
        .get("closed")
        .asBoolean();
  }
}
