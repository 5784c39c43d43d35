package dev.mover.faults.recovery;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.volume.nbd.NbdClient;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * The source of a move is lost, and then the only replica that is ahead of the destination's log.
 */
final class LostNewestReplicaTest extends RecoveryTestBase {
  private static final String BEFORE_RESTORE = "storage.beforeRestore";
  private static final int WRITE_BYTES = 128 << 10;

  @Test
  void recoveryContinuesWithTheRemainingReplicas() throws IOException {
    // Every member would restore a smaller volume from the same inline answer.
    TestVolume volume = (TestVolume) createResource(TestResource.Kind.VOLUME, source, MEBIBYTE);
    String leaderId = destination.awaitLeader();
    String newestId = destination.getPeerIds(leaderId).getFirst();
    List<String> olderIds = destination.getPeerIds(newestId);
    destination.setFailpoint(BEFORE_RESTORE, Action.BLOCK);
    destination.setFailpoint("storage.afterRestore", Action.BLOCK);
    destination.setFailpoint("storage.beforePropose.APPEND", Action.THROW);
    var _ = startMove(volume, destination);
    for (String nodeId : olderIds) {
      runRestore(nodeId);
    }
    // Verify carries at most 4 MiB of the changes that follow the oldest replica.
    try (NbdClient client = volume.openConnection()) {
      for (int index = 1; index <= 48; index++) {
        byte[] data = new byte[WRITE_BYTES];
        Arrays.fill(data, (byte) index);
        client.write((long) (64 + index) * WRITE_BYTES, data);
      }
    }
    awaitCompleteReplicas(volume, source);
    runRestore(newestId);
    destination.clearFailpoint("storage.afterRestore");
    awaitFailpoint(leaderId, "storage.beforePropose.APPEND");
    source.eraseMembers();
    waitUntil("ns-1 is lost", () -> gateway.getJson("/namespaces").toString().contains("LOST"));

    destination.setFailpoint(BEFORE_RESTORE, Action.BLOCK);
    CompletableFuture<JsonNode> declaration = CompletableFuture.supplyAsync(this::declareLost);
    waitUntil(
        "a member starts to copy the newest replica",
        () ->
            cluster.getFailpoints(olderIds.getFirst()).isReached(BEFORE_RESTORE)
                || cluster.getFailpoints(olderIds.getLast()).isReached(BEFORE_RESTORE));
    cluster.killNode(newestId);
    cluster.getDisk(newestId).wipeData();
    destination.clearFailpoint(BEFORE_RESTORE);
    destination.startMembers();

    if (declaration.join().get("recoveredCount").asInt() == 0) {
      waitUntil("the volume is recovered", () -> declareLost().get("recoveredCount").asInt() == 1);
    }
    volume.attachAgain(gateway);
    volume.writeData(4096);
    volume.assertContent();
    awaitCompleteReplicas(volume, destination);
  }

  private JsonNode declareLost() {
    return gateway.postJson("/namespaces/ns-1/declare-lost", Map.of("acceptDataLoss", true));
  }

  private void runRestore(String nodeId) throws IOException {
    awaitFailpoint(nodeId, BEFORE_RESTORE);
    cluster.getFailpoints(nodeId).clearAction(BEFORE_RESTORE);
    awaitFailpoint(nodeId, "storage.afterRestore");
  }
}
