package dev.mover.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Empty;
import dev.mover.protocol.GroupStatus;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NodeAddress;
import dev.mover.replication.context.Lifecycle;
import dev.mover.replication.context.MemberContext;
import dev.mover.replication.recovery.GroupBootstrap;
import dev.mover.replication.recovery.GroupRebuilder;
import dev.mover.replication.recovery.Prober;
import dev.mover.replication.recovery.RecoveryBarrier;
import dev.mover.replication.store.LogStore;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.service.GroupMethods;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An erased disk finds its current group, and neither founds a second nor revives a former one. */
final class GroupBootstrapTest {
  private static final MemberRegistry UNREACHABLE_REGISTRY =
      () -> {
        throw new RpcException(RpcException.Status.UNREACHABLE, "injected failure");
      };

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void erasedFounderOfAGrownGroupFormsNoSecondGroup(boolean hasRegistry) throws IOException {
    try (TestGroup group = TestGroup.start(directory, 1, Map.of())) {
      TestNode founder = group.members.getFirst();
      group.spare.start();
      group.addSpare("");
      group.waitForVoters(group.getRunningNodes());
      String groupId = group.getStatus(founder).getGroupId();
      publishMembers(group, founder, hasRegistry);
      founder.crash();
      founder.wipeDisk();
      group.spare.crash();

      assertThat(tryFindGroup(group, founder)).isFalse();

      group.spare.start();
      founder.start();
      group.waitUntil("a group is found", () -> !group.getStatus(founder).getGroupId().isEmpty());
      assertThat(group.getStatus(founder).getGroupId()).isEqualTo(groupId);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"NORMAL", "DECLARED_LOST"})
  void recordedMembersFormAGroupWithoutTheReplacedPeer(NamespaceRecord.Condition condition)
      throws IOException {
    try (TestGroup group = new TestGroup(directory, 3, Map.of())) {
      List<TestNode> nodes =
          List.of(group.members.getFirst(), group.members.getLast(), group.spare);
      NamespaceRecord record =
          NamespaceRecord.newBuilder()
              .setCondition(condition)
              .addAllMembers(nodes.stream().map(group::getAddress).toList())
              .build();
      group.registry = () -> Optional.of(record);
      for (TestNode node : nodes) {
        node.start();
      }

      group.waitForVoters(nodes);
    }
  }

  @Test
  void fencedMemberWithItsDataSuppliesNoGroup() throws IOException {
    try (TestGroup group = TestGroup.start(directory, 1, Map.of())) {
      TestNode fenced = group.members.getFirst();
      NamespaceRecord record =
          NamespaceRecord.newBuilder()
              .setCondition(NamespaceRecord.Condition.DECLARED_LOST)
              .addMembers(group.getAddress(fenced))
              .build();
      group.registry = () -> Optional.of(record);
      group.spare.peers = List.of(group.getAddress(group.spare));

      group.spare.start();

      group.waitForVoters(List.of(group.spare));
      assertThat(group.getStatus(group.spare).getGroupId())
          .isNotEqualTo(group.getStatus(fenced).getGroupId());
    }
  }

  @Test
  void founderWaitsForTheRegistry() throws IOException {
    try (TestGroup group = new TestGroup(directory, 1, Map.of())) {
      group.registry = UNREACHABLE_REGISTRY;
      assertThat(tryFindGroup(group, group.members.getFirst())).isFalse();
      group.registry = MemberRegistry.NONE;
      assertThat(tryFindGroup(group, group.members.getFirst())).isTrue();
    }
  }

  @Test
  void erasedMemberWhosePeersHaveLeftRejoinsWithoutTheRegistry() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      List<String> expected = group.proposeNames("a", 5);
      TestNode erased = group.members.getFirst();
      erased.crash();
      erased.wipeDisk();
      erased.peers = List.of(group.getAddress(erased), group.getAddress(group.spare));
      group.registry = UNREACHABLE_REGISTRY;

      erased.start();

      group.waitForVoters(group.members);
      group.waitForNames(expected);
    }
  }

  @Test
  void twoCurrentAddressesFormAGroupWithoutTheRemovedPeer() throws IOException {
    try (TestGroup group = new TestGroup(directory, 3, Map.of())) {
      List<TestNode> nodes = group.members.subList(0, 2);
      for (TestNode node : nodes) {
        node.currentAddresses =
            nodes.stream().map(member -> group.getAddress(member).getAddress()).toList();
        node.start();
      }

      group.waitForVoters(nodes);
      assertThat(group.waitForLeader().getLog().getStatus().configuredReplicaCount()).isEqualTo(3);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void erasedSurvivorDoesNotAdoptTheGroupFromBeforeItsRebuild(boolean hasRegistry)
      throws IOException {
    try (TestGroup group = TestGroup.start(directory, 2, Map.of())) {
      TestNode survivor = rebuildFromFirstMember(group);
      TestNode lost = group.members.getLast();
      group.spare.start();
      group.addSpare(lost.id);
      group.waitForVoters(group.getRunningNodes());
      publishMembers(group, survivor, hasRegistry);
      group.spare.crash();
      survivor.crash();
      survivor.wipeDisk();
      lost.start();

      assertThat(tryFindGroup(group, survivor)).isFalse();

      lost.crash();
      survivor.start();
      assertThat(runOnDisk(group, lost, GroupBootstrapTest::tryPassBarrier)).isFalse();
    }
  }

  @Test
  void erasedSurvivorAdoptsTheGroupFromBeforeAnUnrecordedRebuild() throws IOException {
    try (TestGroup group = TestGroup.start(directory, 2, Map.of())) {
      TestNode survivor = rebuildFromFirstMember(group);
      survivor.crash();
      survivor.wipeDisk();
      TestNode lost = group.members.getLast();
      lost.start();

      group.waitUntil("the survivor adopts the former group", () -> tryFindGroup(group, survivor));
    }
  }

  @Test
  void memberThatHasLearnedOfTheRebuildNeverRejoins() throws IOException {
    try (TestGroup group = TestGroup.start(directory, 2, Map.of())) {
      TestNode survivor = rebuildFromFirstMember(group);
      TestNode lost = group.members.getLast();
      group.waitUntil(
          "the lost member has probed the survivor",
          () ->
              runOnDisk(
                  group,
                  lost,
                  context ->
                      !tryPassBarrier(context) && context.store().getState().getSuperseded()));
      survivor.crash();
      survivor.wipeDisk();
      lost.start();

      assertThat(tryFindGroup(group, survivor)).isFalse();
      assertThatThrownBy(
              () ->
                  group
                      .createGroupClient()
                      .call(
                          GroupMethods.FORCE_RECOVERY,
                          Empty.getDefaultInstance(),
                          TestGroup.TIMEOUT))
          .hasMessageContaining("never rejoins");
      assertThat(group.getStatus(lost).getPhase()).isEqualTo(GroupStatus.Phase.RECOVERING);
    }
  }

  private static TestNode rebuildFromFirstMember(TestGroup group) throws IOException {
    for (TestNode node : group.members) {
      node.crash();
    }
    TestNode survivor = group.members.getFirst();
    GroupRebuilder.rebuildGroup(survivor.createOptions(), 0, group.client);
    survivor.start();
    group.waitForNames(List.of());
    return survivor;
  }

  /** Tells {@code node} its current members as a storage node or a directory node learns them. */
  private static void publishMembers(TestGroup group, TestNode node, boolean hasRegistry) {
    LogStatus status = node.getLog().getStatus();
    if (hasRegistry) {
      NamespaceRecord record =
          NamespaceRecord.newBuilder()
              .setIncarnationId(status.incarnationId())
              .setMembershipIndex(status.membershipIndex())
              .addAllMembers(status.members())
              .build();
      group.registry = () -> Optional.of(record);
    } else {
      node.currentAddresses = status.members().stream().map(NodeAddress::getAddress).toList();
    }
  }

  private static boolean tryFindGroup(TestGroup group, TestNode node) throws IOException {
    return runOnDisk(
        group, node, context -> new GroupBootstrap(context, new Prober(context)).tryFindGroup());
  }

  private static boolean tryPassBarrier(MemberContext context) {
    return new RecoveryBarrier(context, new Prober(context), GroupWitness.NONE).tryPass();
  }

  /** Runs one start-up step on the log of the stopped {@code node}, with new connections. */
  private static boolean runOnDisk(TestGroup group, TestNode node, Predicate<MemberContext> step)
      throws IOException {
    RaftOptions options = node.createOptions();
    try (LogStore store = LogStore.open(options.directory());
        RpcClient client = new RpcClient(group.secret)) {
      return step.test(
          new MemberContext(options, store, new Lifecycle(options.haltHandler()), client));
    }
  }
}
