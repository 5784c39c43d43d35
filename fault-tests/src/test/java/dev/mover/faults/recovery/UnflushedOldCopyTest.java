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
import org.junit.jupiter.params.provider.CsvSource;

/** An old copy is swept while its last writes are only in the log and in memory. */
final class UnflushedOldCopyTest extends RecoveryTestBase {
  private record OldCopy(TestResource resource, List<Path> replicas, String movePath) {}

  @Override
  Settings createSettings() {
    return super.createSettings().with("log.checkpointInterval", "1d");
  }

  @ParameterizedTest
  @CsvSource({"REPOSITORY, false", "REPOSITORY, true", "VOLUME, false", "VOLUME, true"})
  void modifiedCopyDivergesWithEveryWriteAndUnmodifiedCopyIsDeleted(
      TestResource.Kind kind, boolean isKilledInQuarantine) throws IOException {
    source.setFailpoint("storage.optionalFlush", NodeFailpoints.Action.BLOCK);
    source.forEachMember(id -> awaitFailpoint(id, "storage.optionalFlush"));
    OldCopy unmodified = retireUnflushedCopy(kind);
    OldCopy modified = retireUnflushedCopy(kind);
    modified.resource().addForeignWrite(modified.replicas().getFirst());

    source.setFailpoint("storage.beforePropose.RECLAIM", NodeFailpoints.Action.THROW);
    CompletableFuture<JsonNode> sweep =
        CompletableFuture.supplyAsync(() -> gateway.postJson("/sweeps", Map.of()));
    for (OldCopy copy : List.of(unmodified, modified)) {
      for (Path replica : copy.replicas()) {
        Path quarantined =
            replica.getParent().resolveSibling("quarantine").resolve(replica.getFileName());
        waitUntil(quarantined + " exists", () -> Files.exists(quarantined));
        assertThat(copy.resource().isReplicaComplete(quarantined)).isFalse();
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
    awaitCompleteReplicas(modified.resource(), source);
    assertThat(modified.resource().hasForeignWrite(modified.replicas().getFirst())).isTrue();
    unmodified.resource().assertContent();
  }

  /** A pack shares its inode with a payload, which the log keeps until a checkpoint. */
  @Test
  void sweepOfAFullNamespaceAlsoDeletesThePayloads() throws IOException {
    OldCopy copy = retireUnflushedCopy(TestResource.Kind.REPOSITORY);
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

  private OldCopy retireUnflushedCopy(TestResource.Kind kind) throws IOException {
    TestResource resource = createResource(kind, source, 4096);
    List<Path> replicas = new ArrayList<>();
    for (String nodeId : source.getMemberIds()) {
      replicas.add(locateReplica(resource, nodeId));
    }
    resource.writeData(4096);
    resource.writeData(2 * MEBIBYTE);
    if (kind == TestResource.Kind.VOLUME) {
      // The long write is stored at once, with the short one in its group.
      ((TestVolume) resource).writeDistantData();
    }
    return new OldCopy(resource, replicas, moveResource(resource));
  }
}
