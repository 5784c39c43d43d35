package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.recovery.TestResource.Kind;
import dev.mover.runtime.config.Settings;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** A node's {@code saved/} can hold the only copy of another program's write. */
final class SavedDataTest extends RecoveryTestBase {
  @Override
  Settings createSettings() {
    return super.createSettings().with("scrub.interval", "1s");
  }

  @Test
  void savedChunksAreReportedAndPreventTheRemovalOfTheirNamespace() throws IOException {
    TestResource volume = createResource(Kind.VOLUME, source, MEBIBYTE);
    awaitCompleteReplicas(volume, source);
    String nodeId = source.awaitFollower();
    Path replica = locateReplica(volume, nodeId);
    volume.addForeignWrite(replica);
    awaitLogMessage(nodeId, "Repaired " + replica);
    Path saved = getDataDirectory(nodeId).resolve("saved").resolve(replica.getFileName());
    assertThat(volume.hasForeignWrite(saved)).isTrue();

    assertThat(runMover("drain start ns-1 --wait").get("state").asText()).isEqualTo("COMPLETED");
    waitUntil("the old copy is swept", () -> runMover("sweep run").get("keptCount").asLong() == 0);

    JsonNode status = gateway.getJson("/drains/ns-1");
    assertThat(status.get("verdict").asText()).isEqualTo("BLOCKED");
    assertThat(status.get("blockers").toString()).contains(saved.toString());
    assertRefused("namespace remove ns-1", saved.toString());
    JsonNode audit = runMover("audit");
    assertThat(audit.get("saved").findValuesAsText("path")).containsExactly(saved.toString());
    assertThat(audit.get("savedCount").asLong()).isEqualTo(1);

    DurableFiles.deleteRecursively(saved);
    assertThat(gateway.getJson("/drains/ns-1").get("verdict").asText()).isEqualTo("EMPTY");
    runMover("namespace remove ns-1");
    volume.assertContent();
  }
}
