package dev.mover.replication.transport;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.GroupStatus;
import dev.mover.protocol.NodeAddress;
import dev.mover.replication.MemberRegistry;
import dev.mover.replication.RaftOptions;
import dev.mover.replication.context.Lifecycle;
import dev.mover.replication.context.MemberContext;
import dev.mover.replication.proto.Member;
import dev.mover.replication.store.LogStore;
import dev.mover.rpc.ClusterSecret;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.server.RpcServer;
import dev.mover.rpc.service.GroupMethods;
import dev.mover.runtime.config.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PeerVersionCheckTest {
  @Test
  void peerIsRefusedUntilItSupportsTheMinimumLevel(@TempDir Path directory) throws IOException {
    ClusterSecret secret = ClusterSecret.generate();
    AtomicInteger level = new AtomicInteger(FeatureLevel.MINIMUM - 1);
    try (RpcServer server = RpcServer.start("127.0.0.1:0", secret);
        RpcClient client = new RpcClient(secret);
        LogStore store = LogStore.open(directory)) {
      server.register(
          GroupMethods.GET_STATUS,
          _ -> GroupStatus.newBuilder().setSupportedFeatureLevel(level.get()).build());
      store.updateState(state -> state.setFeatureLevel(FeatureLevel.MINIMUM));
      RaftOptions options =
          new RaftOptions(
              "test",
              NodeAddress.getDefaultInstance(),
              directory,
              List.of(),
              List.of(),
              MemberRegistry.NONE,
              Settings.DEFAULTS,
              RaftOptions.DEFERRAL_INTERVAL,
              (_, _) -> {});
      PeerVersionCheck check =
          new PeerVersionCheck(
              new MemberContext(options, store, new Lifecycle(options.haltHandler()), client));
      Member peer = Member.newBuilder().setNodeId("peer").setAddress(server.getAddress()).build();

      assertThatThrownBy(() -> check.checkPeer(peer))
          .hasMessageStartingWith("node peer is at feature level 2");

      level.set(FeatureLevel.MINIMUM);
      check.checkPeer(peer);
    }
  }
}
