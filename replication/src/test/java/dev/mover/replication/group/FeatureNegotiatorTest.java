package dev.mover.replication.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.NodeAddress;
import dev.mover.replication.MemberRegistry;
import dev.mover.replication.RaftOptions;
import dev.mover.replication.context.Lifecycle;
import dev.mover.replication.context.MemberContext;
import dev.mover.replication.context.Memberships;
import dev.mover.replication.proto.Member;
import dev.mover.replication.proto.Membership;
import dev.mover.replication.proto.ProbeResponse;
import dev.mover.replication.recovery.Prober;
import dev.mover.replication.store.LogStore;
import dev.mover.rpc.ClusterSecret;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.server.RpcServer;
import dev.mover.runtime.config.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class FeatureNegotiatorTest {
  @TempDir Path directory;

  /** The peer's group is at level 2, and the local membership has index 0. */
  @ParameterizedTest
  @CsvSource({
    "true, 0, true, true",
    "true, 0, false, false",
    "false, 0, true, false",
    "true, 9, true, false"
  })
  void levelRisesOnlyIfEveryCurrentMemberSupportsIt(
      boolean isListed, long peerMembershipIndex, boolean isPeerUpgraded, boolean expectsRise)
      throws IOException {
    ClusterSecret secret = ClusterSecret.generate();
    try (RpcServer server = RpcServer.start("127.0.0.1:0", secret);
        RpcClient client = new RpcClient(secret);
        LogStore store = LogStore.open(directory)) {
      Member peer = Member.newBuilder().setNodeId("peer").setAddress(server.getAddress()).build();
      server.register(
          Prober.PROBE,
          request ->
              ProbeResponse.newBuilder()
                  .setNonce(request.getNonce())
                  .setGroupName("test")
                  .setMember(peer)
                  .setLatestMembership(Membership.newBuilder().setIndex(peerMembershipIndex))
                  .setFeatureLevel(2)
                  .setSupportedFeatureLevel(isPeerUpgraded ? FeatureLevel.CURRENT : 2)
                  .build());
      NodeAddress local = NodeAddress.newBuilder().setNodeId("local").build();
      String diskId = isListed ? store.getState().getDiskId() : "erased";
      store.updateState(
          state ->
              state
                  .getBaseBuilder()
                  .getMembershipBuilder()
                  .addVoters(peer)
                  .addVoters(Memberships.createMember(local, diskId)));
      RaftOptions options =
          new RaftOptions(
              "test",
              local,
              directory,
              List.of(),
              List.of(),
              MemberRegistry.NONE,
              Settings.DEFAULTS,
              (_, _) -> {});
      MemberContext context =
          new MemberContext(options, store, new Lifecycle(options.haltHandler()), client);
      FeatureNegotiator negotiator = new FeatureNegotiator(context, new Prober(context));

      // A probe that times out leaves the level unchanged.
      for (int attempt = 0;
          attempt < 20 && context.getFeatureLevel() == FeatureLevel.BASELINE;
          attempt++) {
        negotiator.raiseLevelIfSupported();
      }

      assertThat(context.getFeatureLevel()).isEqualTo(expectsRise ? FeatureLevel.CURRENT : 2);
    }
  }
}
