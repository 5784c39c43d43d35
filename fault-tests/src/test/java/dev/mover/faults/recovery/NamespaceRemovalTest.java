package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.runtime.config.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A drain and a removal rest on the namespace's own evidence, and leave no content behind. */
final class NamespaceRemovalTest extends RecoveryTestBase {
  @Override
  Settings createSettings() {
    // The log keeps every write of the test.
    return super.createSettings().with("log.checkpointInterval", "1h");
  }

  @Test
  void namespaceIsRemovedOnlyOnceItsDisksAreEmptyAndThenKeepsNoContent() throws IOException {
    List<TestResource> resources = createResources(source, 4096);
    resources.getFirst().writeData(4 * MEBIBYTE);
    List<String> memberIds = source.getMemberIds();
    String followerId = source.awaitFollower();
    Path unrecorded = getDataDirectory(followerId).resolve("copies/" + "a".repeat(32) + "-1");
    Files.createDirectory(unrecorded);

    assertRefused("drain start ns-1 --wait", unrecorded.toString());
    waitUntil(
        "the old copies are swept", () -> runMover("sweep run").get("keptCount").asLong() == 0);
    assertRefused("namespace remove ns-1", unrecorded.toString());
    Files.delete(unrecorded);
    cluster.killNode(followerId);
    assertThat(runMover("drain resume ns-1").get("failureReason").isNull()).isTrue();
    runMover("drain show ns-1 --wait");
    assertRefused("namespace remove ns-1", "the disks of " + followerId + " cannot be checked");
    source.startMembers();
    List<Path> dataDirectories =
        memberIds.stream()
            .map(id -> cluster.getCluster().findNode(id).orElseThrow())
            .map(node -> node.getConfig().dataDirectory())
            .toList();

    runMover("namespace remove ns-1");

    for (Path dataDirectory : dataDirectories) {
      try (Stream<Path> files = Files.walk(dataDirectory)) {
        assertThat(files.filter(Files::isRegularFile).map(file -> file.getFileName().toString()))
            .containsOnly("identity.json", "node.lock", "fenced", "removed");
      }
    }
    runMover("namespace add ns-1");
    for (TestResource resource : resources) {
      awaitMove(startMove(resource, source), "SWITCHED");
      resource.assertContent();
    }
  }
}
