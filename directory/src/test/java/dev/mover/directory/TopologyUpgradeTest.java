package dev.mover.directory;

import dev.mover.protocol.ClusterView;
import dev.mover.protocol.NodeAddress;
import dev.mover.rpc.ClusterSecret;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.server.RpcServer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class TopologyUpgradeTest {
  @Test
  void locatorFollowsTheMembersOfADirectoryWithoutTheMembershipsMethod() throws Exception {
    ClusterSecret secret = ClusterSecret.generate();
    AtomicInteger memberIndex = new AtomicInteger(1);
    try (RpcServer server = RpcServer.start("127.0.0.1:0", secret);
        RpcClient client = new RpcClient(secret)) {
      server.register(DirectoryMethods.GET_CLUSTER_VIEW, _ -> createView(memberIndex.get()));
      try (Topology topology =
          Topology.startLocator(
              client, new DirectoryClient(client, List.of(server.getAddress())))) {
        topology.refresh();

        memberIndex.set(2);

        DirectoryCluster.waitUntil(
            () -> topology.getMembers("ns-1").getFirst().getNodeId().equals("node-2"),
            Duration.ofMinutes(2));
      }
    }
  }

  private static ClusterView createView(int memberIndex) {
    ClusterView.Builder view = ClusterView.newBuilder();
    view.addNamespacesBuilder()
        .getRecordBuilder()
        .setName("ns-1")
        .setMembershipIndex(memberIndex)
        .addMembers(NodeAddress.newBuilder().setNodeId("node-" + memberIndex));
    return view.build();
  }
}
