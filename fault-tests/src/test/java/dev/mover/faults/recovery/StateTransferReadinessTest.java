package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.protocol.GroupStatus;
import dev.mover.rpc.service.StorageMethods;
import java.io.IOException;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A member falls behind its leader's log without a restart. */
final class StateTransferReadinessTest extends RecoveryTestBase {
  private static final String FAILPOINT = "storage.installCheckpoint";

  @Test
  void memberIsNotReadyUntilItsStateTransferEnds() throws Exception {
    TestResource repository = createResource(TestResource.Kind.REPOSITORY, source, 4096);
    String nodeId = source.awaitFollower();
    cluster.getFailpoints(nodeId).setAction(FAILPOINT, Action.BLOCK);
    network.partitionNodes(List.of(nodeId), source.getPeerIds(nodeId));
    // The unanswered requests that the link holds must not cover every entry.
    int writeCount = readMaxRequestCount() + 8;
    for (int count = 0; count < writeCount; count++) {
      repository.completeWrite();
    }
    source.awaitTruncation(nodeId);

    network.resetConnections(List.of(nodeId));
    network.healLinks(List.of(nodeId), source.getPeerIds(nodeId));
    awaitFailpoint(nodeId, FAILPOINT);

    assertThat(isListedAsReady(nodeId)).isFalse();
    assertThat(cluster.getGroupStatus(nodeId).getPhase()).isEqualTo(GroupStatus.Phase.CATCHING_UP);
    assertThat(isReportingReady(nodeId)).isFalse();

    cluster.getFailpoints(nodeId).clearAction(FAILPOINT);
    waitUntil(nodeId + " is ready", () -> isListedAsReady(nodeId) && isReportingReady(nodeId));
  }

  private static int readMaxRequestCount() throws ReflectiveOperationException {
    Field field =
        Class.forName("dev.mover.replication.append.SendWindow")
            .getDeclaredField("MAX_REQUEST_COUNT");
    field.setAccessible(true);
    return field.getInt(null);
  }

  private boolean isListedAsReady(String nodeId) {
    return gateway.getJson("/nodes").findParents("ready").stream()
        .anyMatch(node -> node.get("id").asText().equals(nodeId) && node.get("ready").asBoolean());
  }

  private boolean isReportingReady(String nodeId) throws IOException {
    return cluster
        .getRpcClient()
        .call(
            cluster.getCluster().getNode(nodeId).getConfig().listenAddress(),
            StorageMethods.GET_STATUS,
            Empty.getDefaultInstance(),
            Duration.ofMinutes(1))
        .getReady();
  }
}
