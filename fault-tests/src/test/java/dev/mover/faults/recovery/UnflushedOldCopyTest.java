package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.injection.NodeFailpoints;
import dev.mover.runtime.config.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A repository's old copy is swept while its last pushes are only in the log and in memory. */
final class UnflushedOldCopyTest extends RecoveryTestBase {
  private record OldCopy(TestResource repository, List<Path> replicas, String movePath) {}

  @Override
  Settings createSettings() {
    return super.createSettings().with("log.checkpointInterval", "1d");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void modifiedCopyDivergesWithEveryPushAndUnmodifiedCopyIsDeleted(boolean isKilledInQuarantine)
      throws IOException {
    source.setFailpoint("storage.optionalFlush", NodeFailpoints.Action.BLOCK);
    source.forEachMember(id -> awaitFailpoint(id, "storage.optionalFlush"));
    OldCopy unmodified = retireUnflushedCopy();
    OldCopy modified = retireUnflushedCopy();
    modified.repository().addForeignWrite(modified.replicas().getFirst());

    source.setFailpoint("storage.beforePropose.RECLAIM", NodeFailpoints.Action.THROW);
    CompletableFuture<JsonNode> sweep =
        CompletableFuture.supplyAsync(() -> gateway.postJson("/sweeps", Map.of()));
    for (OldCopy copy : List.of(unmodified, modified)) {
      for (Path replica : copy.replicas()) {
        Path quarantined =
            replica.getParent().resolveSibling("quarantine").resolve(replica.getFileName());
        waitUntil(quarantined + " exists", () -> Files.exists(quarantined));
        assertThat(copy.repository().isReplicaComplete(quarantined)).isFalse();
      }
    }
    if (isKilledInQuarantine) {
      source.forEachMember(cluster::killNode);
      source.startMembers();
    }
    source.clearFailpoint("storage.beforePropose.RECLAIM");
    assertThat(sweep.join().get("unexplained")).isEmpty();

    sweepOldCopy(unmodified.movePath(), "COMPLETED");
    sweepOldCopy(modified.movePath(), "DIVERGED");
    awaitCompleteReplicas(modified.repository(), source);
    assertThat(modified.repository().hasForeignWrite(modified.replicas().getFirst())).isTrue();
    unmodified.repository().assertContent();
  }

  /** A pack shares its inode with a payload, which the log keeps until a checkpoint. */
  @Test
  void sweepOfAFullNamespaceAlsoDeletesThePayloads() throws IOException {
    OldCopy copy = retireUnflushedCopy();
    source.forEachMember(
        id -> assertThat(getDataDirectory(id).resolve("payloads")).isNotEmptyDirectory());
    source.restartWithSetting("storage.reservedSpace", "1000TiB");
    try {
      sweepOldCopy(copy.movePath(), "COMPLETED");

      for (String nodeId : source.getMemberIds()) {
        assertThat(getDataDirectory(nodeId).resolve("payloads")).isEmptyDirectory();
      }
    } finally {
      source.restartWithSetting("storage.reservedSpace", "16MiB");
    }
  }

  private OldCopy retireUnflushedCopy() throws IOException {
    TestResource repository = createResource(TestResource.Kind.REPOSITORY, source, 4096);
    List<Path> replicas = new ArrayList<>();
    for (String nodeId : source.getMemberIds()) {
      replicas.add(locateReplica(repository, nodeId));
    }
    repository.writeData(4096);
    repository.writeData(2 * MEBIBYTE);
    return new OldCopy(repository, replicas, moveResource(repository));
  }
}
