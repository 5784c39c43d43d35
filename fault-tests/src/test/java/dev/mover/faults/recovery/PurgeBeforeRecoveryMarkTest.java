package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyIds;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.rpc.client.GroupClient;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.storage.replica.ReplicaLayout;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A Purge reaches a rebuilt group whose leader has yet to mark its closed copies. */
final class PurgeBeforeRecoveryMarkTest extends RecoveryTestBase {
  private static final String FAILPOINT = "storage.beforePropose.MARK_CLOSED_BEFORE_RECOVERY";
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);

  @Test
  void purgeIsRefusedUntilTheCopiesAreMarked() throws IOException {
    TestResource resource = createResource(TestResource.Kind.REPOSITORY, source, 4096);
    String replicaName = locateReplica(resource, source.awaitLeader()).getFileName().toString();
    CopyId id = ReplicaLayout.parseName(replicaName).orElseThrow();
    gateway.postJson("/repositories/delete", Map.of("name", resource.getName()));
    String survivorId = stopCurrentFollower(source);
    source.setFailpoint(FAILPOINT, Action.BLOCK);
    rebuildSurvivor(source, survivorId);
    // As the only voter, the survivor remains the leader.
    cluster.startNode(survivorId);
    awaitFailpoint(survivorId, FAILPOINT);

    String address = cluster.getCluster().getNode(survivorId).getConfig().listenAddress();
    CopyIds ids = CopyIds.newBuilder().addIds(id).build();
    long version =
        new GroupClient(cluster.getRpcClient(), () -> List.of(address))
            .call(StorageMethods.GET_COPIES, ids, CALL_TIMEOUT)
            .getRecords(0)
            .getVersion();
    NamespaceCommand.Builder purge = NamespaceCommand.newBuilder().setCopy(id);
    purge.getPurgeBuilder().setVersion(version).setRequiresNoRecoveryMark(true);
    assertThatThrownBy(
            () ->
                cluster
                    .getRpcClient()
                    .call(address, StorageMethods.EXECUTE, purge.build(), CALL_TIMEOUT))
        .hasMessageContaining("has yet to compare its copies");
  }
}
