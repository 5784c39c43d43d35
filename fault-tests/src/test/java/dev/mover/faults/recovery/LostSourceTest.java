package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.injection.NodeFailpoints.Action;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** The source of a move is lost while the destination's log trails one of its replicas. */
final class LostSourceTest extends RecoveryTestBase {
  @Test
  void everyMemberOfTheRecoveredCopyAppliesTheNextWrites() throws IOException {
    // Every member would restore a smaller volume from the same inline answer.
    TestVolume volume = (TestVolume) createResource(TestResource.Kind.VOLUME, source, MEBIBYTE);
    String leaderId = destination.awaitLeader();
    destination.setFailpoint("storage.beforeRestore", Action.BLOCK);
    destination.setFailpoint("storage.afterRestore", Action.BLOCK);
    destination.setFailpoint("storage.beforePropose.APPEND", Action.THROW);
    var _ = startMove(volume, destination);
    runRestore(leaderId);
    // Verify carries at most 4 MiB of the changes that follow the oldest replica.
    for (int count = 0; count < 48; count++) {
      volume.writeData(128 << 10);
    }
    awaitCompleteReplicas(volume, source);
    for (String nodeId : destination.getPeerIds(leaderId)) {
      runRestore(nodeId);
    }
    destination.clearFailpoint("storage.afterRestore");
    awaitFailpoint(leaderId, "storage.beforePropose.APPEND");

    source.eraseMembers();
    waitUntil("ns-1 is lost", () -> gateway.getJson("/namespaces").toString().contains("LOST"));
    JsonNode report = runMover("namespace declare-lost ns-1 --accept-data-loss");

    assertThat(report.get("recoveredCount").asInt()).as("%s", report).isOne();
    volume.attachAgain(gateway);
    volume.writeData(4096);
    volume.assertContent();
    awaitCompleteReplicas(volume, destination);
  }

  private void runRestore(String nodeId) throws IOException {
    awaitFailpoint(nodeId, "storage.beforeRestore");
    cluster.getFailpoints(nodeId).clearAction("storage.beforeRestore");
    awaitFailpoint(nodeId, "storage.afterRestore");
  }
}
