package dev.mover.replication.member;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.NodeAddress;
import dev.mover.replication.MemberRegistry;
import dev.mover.replication.RaftOptions;
import dev.mover.replication.context.Lifecycle;
import dev.mover.replication.context.MemberContext;
import dev.mover.replication.microraft.Endpoint;
import dev.mover.replication.proto.Member;
import dev.mover.replication.store.LogStore;
import dev.mover.replication.transport.PeerTransport;
import dev.mover.rpc.ClusterSecret;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.server.RpcServer;
import dev.mover.runtime.config.Settings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The leader is only an RPC server. Like one whose disk is stalled, it sends no Raft message. */
@Timeout(120)
class LeaderMonitorTest {
  /** More than {@code log.leaderTimeout}, the longest timeout of the detector. */
  private static final int OBSERVED_TICK_COUNT = 50;

  private final BlockingQueue<Member> silentLeaders = new LinkedBlockingQueue<>();
  private final Semaphore ticks = new Semaphore(0);

  @Test
  void leaderIsSilentOnlyWithoutPingRepliesAndAtLevel4(@TempDir Path directory) throws Exception {
    ClusterSecret secret = ClusterSecret.generate();
    RaftOptions options =
        new RaftOptions(
            "test",
            NodeAddress.getDefaultInstance(),
            directory,
            List.of(),
            List.of(),
            MemberRegistry.NONE,
            Settings.parse(Map.of()),
            RaftOptions.DEFERRAL_INTERVAL,
            (_, _) -> {});
    Lifecycle lifecycle = new Lifecycle(options.haltHandler());
    RpcServer server = RpcServer.start("127.0.0.1:0", secret);
    try (server;
        RpcClient client = new RpcClient(secret);
        LogStore store = LogStore.open(directory)) {
      Member leader =
          Member.newBuilder().setDiskId("leader").setAddress(server.getAddress()).build();
      MemberContext context = new MemberContext(options, store, lifecycle, client);
      RaftView view = new RaftView(1, new Endpoint(leader), false, 0);
      client.sendPing(leader.getAddress(), Duration.ofMinutes(1)).join();
      store.updateState(state -> state.setFeatureLevel(FeatureLevel.RELEASE_0_4));
      new LeaderMonitor(
              context,
              new PeerTransport(context),
              () -> {
                ticks.release();
                return view;
              },
              silentLeaders::add)
          .start();
      assertLeaderIsNotSilent();

      store.updateState(state -> state.setFeatureLevel(FeatureLevel.RELEASE_0_3));
      server.close();
      assertLeaderIsNotSilent();

      store.updateState(state -> state.setFeatureLevel(FeatureLevel.RELEASE_0_4));
      assertThat(silentLeaders.take()).isEqualTo(leader);
    } finally {
      lifecycle.stop();
    }
  }

  private void assertLeaderIsNotSilent() throws InterruptedException {
    ticks.drainPermits();
    ticks.acquire(OBSERVED_TICK_COUNT);
    assertThat(silentLeaders).isEmpty();
  }
}
