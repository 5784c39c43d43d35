package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.recovery.TestResource.Kind;
import dev.mover.protocol.CopyIds;
import dev.mover.protocol.WriterFence;
import dev.mover.protocol.namespace.Copies;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.volume.nbd.NbdClient;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A rebuilt group does not issue the attachment and session numbers that it has lost again. */
final class LostAttachTest extends RecoveryTestBase {
  @Test
  void lostAttachmentsAndSessionsStayFenced() throws IOException {
    TestVolume attached = (TestVolume) createResource(Kind.VOLUME, source, 4096);
    TestVolume moved = (TestVolume) createResource(Kind.VOLUME, source, 4096);
    TestVolume reconnected = (TestVolume) createResource(Kind.VOLUME, source, 4096);
    String importedName = "lost/imported";
    gateway.postJson(
        "/volumes", Map.of("name", importedName, "namespace", source.name(), "sizeBytes", 4096));
    String survivorId = stopCurrentFollower(source);
    URI lostAttachment = URI.create(gateway.attachVolume(attached.getName()).nbdUri());
    URI lostBeforeMove = URI.create(gateway.attachVolume(moved.getName()).nbdUri());
    URI lostImport = attachForImport(importedName);
    WriterFence lostFence = openSession(reconnected);
    rebuildGroup(source, survivorId);

    attached.attachAgain(gateway);
    var _ = attachForImport(importedName);
    var _ = moveResource(moved);
    moved.attachAgain(gateway);

    assertAll(
        () -> assertFenced(lostAttachment),
        () -> assertFenced(lostBeforeMove),
        () -> assertFenced(lostImport),
        () -> assertThat(openSession(reconnected)).isNotEqualTo(lostFence));
    for (TestVolume volume : List.of(attached, moved, reconnected)) {
      volume.writeData(4096);
      volume.assertContent();
    }
  }

  private URI attachForImport(String name) {
    return URI.create(
        gateway
            .postJson("/volumes/attach-for-import", Map.of("name", name))
            .get("nbdUri")
            .asText());
  }

  private static void assertFenced(URI uri) {
    assertThatThrownBy(() -> NbdClient.connect(uri).close()).isInstanceOf(IOException.class);
  }

  /** Connects to {@code volume}, and returns its fence. */
  private WriterFence openSession(TestVolume volume) throws IOException {
    volume.openConnection().close();
    JsonNode shown = gateway.getJson("/volumes/show?name=" + volume.getName());
    return cluster
        .getRpcClient()
        .call(
            cluster.getGroupStatus(source.awaitLeader()).getNode().getAddress(),
            StorageMethods.GET_COPIES,
            CopyIds.newBuilder()
                .addIds(Copies.createId(shown.get("id").asText(), shown.get("epoch").asLong()))
                .build(),
            Duration.ofSeconds(10))
        .getRecords(0)
        .getAttributes()
        .getFence();
  }
}
