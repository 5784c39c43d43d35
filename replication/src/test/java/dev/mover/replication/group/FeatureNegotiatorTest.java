package dev.mover.replication.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class FeatureNegotiatorTest {
  @TempDir Path directory;

  /** The peer's group is at level 2, and the local membership has index 0. */
  @ParameterizedTest
  @CsvSource({"true, 0, 4, 4", "true, 0, 3, 3", "false, 0, 4, 3", "true, 9, 4, 3"})
  void levelExceedsTheMinimumOnlyIfEveryCurrentMemberSupportsIt(
      boolean isListed, long peerMembershipIndex, int supportedLevel, int expectedLevel)
      throws IOException {
    assertThat(negotiateLevel(isListed, peerMembershipIndex, supportedLevel))
        .isEqualTo(expectedLevel);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "2, 2"})
  void memberDoesNotStartBesideAnUnsupportedOne(int supportedLevel, int reportedLevel)
      throws IOException {
    assertThatThrownBy(() -> negotiateLevel(true, 0, supportedLevel))
        .hasMessageStartingWith("node peer is at feature level " + reportedLevel)
        .hasMessageContaining("upgrade every node to 0.3.0 first");
    try (LogStore store = LogStore.open(directory)) {
      assertThat(store.getState().getFeatureLevel()).isZero();
    }
  }

  private int negotiateLevel(boolean isListed, long peerMembershipIndex, int supportedLevel)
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
                  .setFeatureLevel(Math.min(2, supportedLevel))
                  .setSupportedFeatureLevel(supportedLevel)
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
              RaftOptions.DEFERRAL_INTERVAL,
              (_, _) -> {});
      MemberContext context =
          new MemberContext(options, store, new Lifecycle(options.haltHandler()), client);
      // A probe that times out would look like an absent member, so the connection is opened first.
      Prober prober = new Prober(context);
      var _ = prober.probeRunningNodes(Stream.of(Memberships.toNodeAddress(peer)));
      new FeatureNegotiator(context, prober).raiseLevelIfSupported();
      return context.getFeatureLevel();
    }
  }
}
