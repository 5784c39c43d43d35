package dev.mover.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mover.protocol.GroupStatus;
import dev.mover.protocol.ReplaceMemberRequest;
import dev.mover.replication.recovery.GroupRebuilder;
import dev.mover.rpc.ClusterSecret;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.server.RpcServer;
import dev.mover.rpc.service.GroupMethods;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class GroupRebuilderTest {
  @TempDir Path directory;

  @Test
  void survivorKeepsItsLogAndExcludesAReturningMember() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      List<String> expected = group.proposeNames("a", 5);
      TestNode survivor = group.waitForLeader();
      group.waitForNames(expected);
      List<TestNode> lostNodes = group.getOtherMembers(survivor);
      survivor.crash();
      assertThatThrownBy(
              () -> GroupRebuilder.rebuildGroup(survivor.createOptions(), 0, group.client))
          .hasMessageContaining("is running");
      assertThat(group.proposeNames("lost", 5)).hasSize(5);
      for (TestNode node : lostNodes) {
        node.crash();
      }

      assertThat(
              GroupRebuilder.rebuildGroup(survivor.createOptions(), 0, group.client).lostNodeIds())
          .containsExactlyInAnyOrder(lostNodes.getFirst().id, lostNodes.getLast().id);
      survivor.start();
      for (TestNode node : lostNodes) {
        node.start();
      }
      expected.addAll(group.proposeNames("b", 5));

      for (TestNode node : lostNodes) {
        group.waitUntil(
            node.id + " waits at the recovery barrier",
            () -> group.getStatus(node).getAwaitedNodeIdsList().equals(List.of(survivor.id)));
        assertThat(group.getStatus(node).getPhase()).isEqualTo(GroupStatus.Phase.RECOVERING);
      }
      for (TestNode node : lostNodes) {
        node.crash();
        node.wipeDisk();
      }
      for (TestNode node : lostNodes) {
        node.start();
      }
      group.waitForVoters(group.members);
      group.waitForNames(expected);
    }
  }

  @Test
  void survivorWhoseCheckpointIsAheadOfItsLogKeepsTheCheckpoint() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      List<String> expected = group.proposeNames("a", 5);
      group.waitForNames(expected);
      TestNode survivor = group.getOtherMembers(group.waitForLeader()).getFirst();
      survivor.crash();
      expected.addAll(group.proposeNames("b", 20));
      TestNode leader = group.waitForLeader();
      long readIndex = leader.getLog().awaitReadIndex();
      leader.getLog().requestCheckpoint();
      group.waitUntil(
          "the checkpoint is durable", () -> leader.getState().getDurableIndex() >= readIndex);
      // The disk of a member that stopped between a state transfer and the reset of its log.
      survivor.getState().transferState(group.getAddress(leader), readIndex);
      for (TestNode node : group.getOtherMembers(survivor)) {
        node.crash();
        node.wipeDisk();
      }

      long durableIndex = survivor.getState().getDurableIndex();
      assertThat(
              GroupRebuilder.rebuildGroup(survivor.createOptions(), durableIndex, group.client)
                  .lastIndex())
          .isEqualTo(durableIndex);
      survivor.start();
      expected.addAll(group.proposeNames("c", 5));
      for (TestNode node : group.getOtherMembers(survivor)) {
        node.start();
      }

      group.waitForVoters(group.members);
      group.waitForNames(expected);
    }
  }

  @Test
  void survivorWithTwoConfiguredPeersKeepsAReplicaCountOfThree() throws IOException {
    try (TestGroup group = TestGroup.start(directory, 2, Map.of())) {
      group.spare.start();
      group
          .createGroupClient()
          .call(
              GroupMethods.REPLACE_MEMBER,
              ReplaceMemberRequest.newBuilder().setNewNode(group.getAddress(group.spare)).build(),
              TestGroup.TIMEOUT);
      TestNode survivor = group.members.getFirst();
      List<TestNode> nodes = List.of(survivor, group.members.getLast(), group.spare);
      group.waitForVoters(nodes);
      group.waitForNames(group.proposeNames("a", 1));
      for (TestNode node : nodes) {
        node.crash();
      }

      GroupRebuilder.rebuildGroup(survivor.createOptions(), 0, group.client);
      survivor.start();
      group.proposeNames("b", 1);

      assertThat(survivor.getLog().getStatus().configuredReplicaCount()).isEqualTo(3);
    }
  }

  @Test
  void memberThatAcceptsConnectionsButReportsNoStatusPreventsARebuild() throws IOException {
    try (TestGroup group = TestGroup.start(directory, 2, Map.of());
        RpcServer starting = RpcServer.start("127.0.0.1:0", group.secret);
        ServerSocket frozen = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
        RpcClient wrongSecretClient = new RpcClient(ClusterSecret.generate())) {
      TestNode survivor = group.members.getFirst();
      String address = group.getAddress(group.members.getLast()).getAddress();
      survivor.crash();

      assertRebuildIsRefused(survivor, wrongSecretClient);
      for (String target : List.of(starting.getAddress(), "127.0.0.1:" + frozen.getLocalPort())) {
        try (RpcClient client = new RpcClient(group.secret, Map.of(address, target))) {
          assertRebuildIsRefused(survivor, client);
        }
      }
    }
  }

  private static void assertRebuildIsRefused(TestNode survivor, RpcClient client) {
    assertThatThrownBy(() -> GroupRebuilder.rebuildGroup(survivor.createOptions(), 0, client))
        .hasMessageContaining("may be running");
  }

  @Test
  void emptyDiskCannotBeTheSurvivor() throws IOException {
    try (TestGroup group = new TestGroup(directory, 3, Map.of())) {
      assertThatThrownBy(
              () ->
                  GroupRebuilder.rebuildGroup(
                      group.members.getFirst().createOptions(), 0, group.client))
          .hasMessageContaining("cannot be the survivor");
    }
  }
}
