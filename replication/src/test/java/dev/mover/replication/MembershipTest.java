package dev.mover.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.mover.protocol.GroupStatus;
import dev.mover.protocol.RemoveMemberRequest;
import dev.mover.protocol.ReplaceMemberRequest;
import dev.mover.rpc.service.GroupMethods;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MembershipTest {
  @TempDir Path directory;

  @Test
  void everyDiskIsWipedInTurn() throws IOException {
    try (TestGroup group =
        TestGroup.start(directory, 3, Map.of("log.checkpointInterval", "100ms"))) {
      List<String> expected = new ArrayList<>();
      for (TestNode node : group.members) {
        expected.addAll(group.proposeNames(node.id, 20));
        String oldDiskId = group.getStatus(node).getDiskId();
        node.crash();
        node.wipeDisk();
        node.start();
        group.waitForVoters(group.members);
        assertThat(group.getStatus(node).getDiskId()).isNotEqualTo(oldDiskId);
      }
      group.waitForNames(expected);
    }
  }

  @Test
  void restoredDiskOfAReplacedMemberJoinsUnderANewId() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      List<String> expected = group.proposeNames("a", 5);
      TestNode node = group.members.getLast();
      node.crash();
      Path backup = node.backUpDisk();
      node.wipeDisk();
      node.start();
      group.waitForVoters(group.members);
      expected.addAll(group.proposeNames("b", 5));
      node.crash();
      node.restoreDisk(backup);
      node.start();
      group.waitForVoters(group.members);
      group.waitForNames(expected);
    }
  }

  @Test
  void twoEmptyDisksFormNoSecondGroup() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      TestNode survivor = group.members.getLast();
      for (TestNode node : group.getOtherMembers(survivor)) {
        node.crash();
        node.wipeDisk();
      }
      for (TestNode node : group.getOtherMembers(survivor)) {
        node.start();
        group.waitUntil(
            "the node has found the group",
            () -> group.getStatus(node).getPhase() == GroupStatus.Phase.NOT_MEMBER);
        assertThat(group.getStatus(node).getGroupId())
            .isEqualTo(group.getStatus(survivor).getGroupId());
      }
    }
  }

  @Test
  void newNodeReplacesTheLeader() throws IOException {
    assertLeaderIsReplaced(3);
  }

  @Test
  void newNodeReplacesTheOnlyMember() throws IOException {
    assertLeaderIsReplaced(1);
  }

  @Test
  void replacementOfADeadMemberSurvivesALearnerRestartAndALeaderChange() throws IOException {
    try (TestGroup group =
        TestGroup.start(directory, 3, Map.of("log.checkpointInterval", "100ms"))) {
      List<String> expected = group.proposeNames("a", 20);
      TestNode leader = group.waitForLeader();
      TestNode dead = group.getOtherMembers(leader).getFirst();
      TestNode follower = group.getOtherMembers(leader).getLast();
      for (TestNode node : group.members) {
        group.waitUntil(
            "the log is compacted", () -> node.getLog().getStatus().firstRetainedIndex() > 20);
      }
      dead.crash();
      group.spare.start(state -> state.transferFails = true);
      replaceMember(group, dead.id);
      replaceMember(group, dead.id);
      assertThat(leader.getLog().getStatus().voterIds())
          .contains(dead.id)
          .doesNotContain(group.spare.id);
      group.spare.crash();
      leader.getLog().transferLeadership(follower.id);
      group.spare.start();
      group.waitForVoters(List.of(leader, follower, group.spare));
      group.waitForNames(expected);
    }
  }

  @Test
  void groupContinuesWithTwoMembersAndGrowsAgain() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      List<String> expected = group.proposeNames("a", 5);
      TestNode dead = group.members.getFirst();
      List<TestNode> survivors = group.getOtherMembers(dead);
      dead.crash();
      assertThatThrownBy(() -> removeMember(group, survivors.getFirst().id))
          .hasMessageContaining("would leave no majority");
      removeMember(group, dead.id);
      removeMember(group, dead.id);
      for (TestNode node : survivors) {
        node.crash();
      }
      for (TestNode node : survivors) {
        node.start();
      }
      expected.addAll(group.proposeNames("b", 5));
      group.spare.start();
      replaceMember(group, "");
      group.waitForVoters(group.getRunningNodes());
      group.waitForNames(expected);
    }
  }

  @Test
  void oldMemberIsRemovedOnlyAfterTheNewOneHasFetchedItsData() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      TestNode leader = group.waitForLeader();
      TestNode old = group.getOtherMembers(leader).getFirst();
      AtomicInteger checkCount = new AtomicInteger();
      AtomicBoolean isFetched = new AtomicBoolean();
      // Another item is missing at each check, as if moves kept landing.
      group.spare.start(
          state ->
              state.missingData =
                  () ->
                      isFetched.get()
                          ? List.of()
                          : List.of("item-" + checkCount.incrementAndGet()));
      replaceMember(group, old.id);
      group.waitUntil("the leader holds back commands and polls", () -> checkCount.get() > 5);
      assertThat(leader.getLog().getStatus().voterIds()).contains(old.id);
      CompletableFuture<Void> proposal =
          CompletableFuture.runAsync(
              () ->
                  assertThatThrownBy(
                          () ->
                              leader
                                  .getLog()
                                  .proposeHeldBy(
                                      List.of(leader.id, old.id), ByteString.copyFromUtf8("late")))
                      .hasMessageContaining("the voters are now"));
      int checksBeforeFetch = checkCount.get() + 2;
      group.waitUntil("the leader polls again", () -> checkCount.get() > checksBeforeFetch);

      isFetched.set(true);

      proposal.join();
      group.waitForVoters(
          Stream.concat(group.getOtherMembers(old).stream(), Stream.of(group.spare)).toList());
      assertThat(group.spare.getLog().getStatus().configuredReplicaCount()).isEqualTo(3);
    }
  }

  @Test
  void fourthMemberAndUnknownOldNodeAreRefused() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      group.spare.start();
      assertThatThrownBy(() -> replaceMember(group, ""))
          .hasMessageContaining("already has 3 members");
      assertThatThrownBy(() -> replaceMember(group, "unknown"))
          .hasMessageContaining("unknown is not a member");
      group.waitForVoters(group.members);
    }
  }

  private void assertLeaderIsReplaced(int memberCount) throws IOException {
    try (TestGroup group = TestGroup.start(directory, memberCount, Map.of())) {
      List<String> expected = group.proposeNames("a", 5);
      TestNode leader = group.waitForLeader();
      group.spare.start();
      replaceMember(group, leader.id);
      group.waitForVoters(
          Stream.concat(group.getOtherMembers(leader).stream(), Stream.of(group.spare)).toList());
      leader.crash();
      expected.addAll(group.proposeNames("b", 5));
      group.waitForNames(expected);
      assertThat(group.spare.getLog().getStatus().configuredReplicaCount()).isEqualTo(memberCount);
    }
  }

  private static void replaceMember(TestGroup group, String oldNodeId) throws IOException {
    group
        .createGroupClient()
        .call(
            GroupMethods.REPLACE_MEMBER,
            ReplaceMemberRequest.newBuilder()
                .setOldNodeId(oldNodeId)
                .setNewNode(group.getAddress(group.spare))
                .build(),
            TestGroup.TIMEOUT);
  }

  private static void removeMember(TestGroup group, String nodeId) throws IOException {
    group
        .createGroupClient()
        .call(
            GroupMethods.REMOVE_MEMBER,
            RemoveMemberRequest.newBuilder().setNodeId(nodeId).build(),
            TestGroup.TIMEOUT);
  }
}
