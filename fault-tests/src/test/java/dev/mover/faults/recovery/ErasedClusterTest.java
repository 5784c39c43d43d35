package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.cli.cluster.LocalNode;
import dev.mover.directory.DirectoryClient;
import dev.mover.faults.injection.FaultCluster;
import dev.mover.rpc.RpcException;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Only a restarted gateway is left to tell an erased directory from a new cluster's. */
final class ErasedClusterTest extends RecoveryTestBase {
  private static final String GATEWAY_ID = "gateway-1";

  @Test
  void erasedDirectoryWaitsUntilTheGatewayIsErasedToo() throws IOException {
    DirectoryClient client = eraseOtherNodes();
    cluster.startNode(GATEWAY_ID);
    waitUntil(
        "the directory names " + GATEWAY_ID,
        () -> describeRefusal(client).contains("node gateway-1 has used another directory"));
    source.startMembers();
    assertThat(client.getClusterView().getNamespacesList()).isEmpty();

    cluster.killNode(GATEWAY_ID);
    cluster.getDisk(GATEWAY_ID).wipeData();
    waitUntil("the directory serves", () -> describeRefusal(client).isEmpty());
  }

  /** Restarts the directory after erasing every node but the gateway, which stays stopped. */
  private DirectoryClient eraseOtherNodes() throws IOException {
    waitUntil(
        GATEWAY_ID + " remembers the directory",
        () -> Files.exists(getDataDirectory(GATEWAY_ID).resolve("witness")));
    for (LocalNode node : cluster.getCluster().getNodes()) {
      cluster.killNode(node.getId());
      if (!node.getId().equals(GATEWAY_ID)) {
        cluster.getDisk(node.getId()).wipeData();
      }
    }
    new TestGroup(cluster, FaultCluster.DIRECTORY_GROUP).startMembers();
    List<String> addresses =
        cluster.getCluster().getNode(GATEWAY_ID).getConfig().directoryAddresses();
    return new DirectoryClient(cluster.getRpcClient(), addresses)
        .withTimeout(Duration.ofSeconds(1));
  }

  private static String describeRefusal(DirectoryClient client) {
    try {
      var _ = client.findResourceByName("test/absent");
      return "";
    } catch (RpcException e) {
      return e.toString();
    }
  }
}
