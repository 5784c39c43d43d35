package dev.mover.directory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.StorageReport;
import dev.mover.rpc.ClusterSecret;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.server.RpcServer;
import dev.mover.rpc.service.StorageMethods;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

final class MemberProbeTest {
  private final ClusterSecret secret = ClusterSecret.generate();

  @Test
  void aStartingMemberHasNotStopped() throws IOException {
    try (RpcServer server = RpcServer.start("127.0.0.1:0", secret)) {
      assertThat(probeMember(server).orElseThrow()).contains("node member-1 is starting");
    }
  }

  @Test
  void aMemberWithAnotherSecretHasNotStopped() throws IOException {
    try (RpcServer server = RpcServer.start("127.0.0.1:0", ClusterSecret.generate())) {
      assertThat(probeMember(server).orElseThrow()).contains("different cluster secret");
    }
  }

  @Test
  void aMemberWithAnEmptyDiskIsNoObstacle() throws IOException {
    try (RpcServer server = RpcServer.start("127.0.0.1:0", secret)) {
      server.register(
          StorageMethods.GET_STATUS, _ -> StorageReport.newBuilder().setNamespace("ns-1").build());

      assertThat(probeMember(server)).isEmpty();
    }
  }

  private Optional<String> probeMember(RpcServer server) throws IOException {
    NamespaceRecord namespace =
        NamespaceRecord.newBuilder()
            .setName("ns-1")
            .addMembers(
                NodeAddress.newBuilder().setNodeId("member-1").setAddress(server.getAddress()))
            .build();
    try (RpcClient client = new RpcClient(secret)) {
      return new MemberProbe(client, namespace).findRunningMember(List::of);
    }
  }
}
