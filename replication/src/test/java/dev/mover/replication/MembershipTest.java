package dev.mover.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.GroupStatus;
import dev.mover.protocol.RemoveMemberRequest;
import dev.mover.protocol.ReplaceMemberRequest;
import dev.mover.replication.context.Memberships;
import dev.mover.replication.proto.JoinRequest;
import dev.mover.rpc.RpcMethod;
import dev.mover.rpc.service.GroupMethods;
import dev.mover.rpc.service.GroupStatuses;
import dev.mover.runtime.time.Deadline;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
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
  void learnerIsRemovedIfTheDiskThatItWasToReplaceReturns() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      List<String> expected = group.proposeNames("a", 5);
      TestNode leader = group.waitForLeader();
      TestNode node = group.getOtherMembers(leader).getFirst();
      node.crash();
      Path backup = node.backUpDisk();
      String diskId =
          group.getStatus(leader).getMembersList().stream()
              .filter(member -> member.getNode().getNodeId().equals(node.id))
              .findAny()
              .orElseThrow()
              .getDiskId();
      node.wipeDisk();
      node.start(state -> state.missingData = () -> List.of("item"));
      group.waitUntil(
          "the empty disk is a learner",
          () -> !leader.getLog().getStatus().voterIds().contains(node.id));
      node.crash();
      node.restoreDisk(backup);

      node.start();

      group.waitUntil(
          "the node counts as a voter",
          () -> leader.getLog().getStatus().voterIds().contains(node.id));
      assertThat(group.getStatus(node).getDiskId()).isEqualTo(diskId);
      assertThat(group.getStatus(leader).getMembersCount()).isEqualTo(3);
      group.waitForNames(expected);
    }
  }

  @Test
  void replacedNodeIsRefusedAsANewMemberUntilItHasANewDiskId() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      List<String> expected = group.proposeNames("a", 5);
      TestNode leader = group.waitForLeader();
      TestNode replaced = group.getOtherMembers(leader).getFirst();
      TestNode other = group.getOtherMembers(leader).getLast();
      group.spare.start();
      group.addSpare(replaced.id);
      group.waitForVoters(List.of(leader, other, group.spare));
      ReplaceMemberRequest request =
          ReplaceMemberRequest.newBuilder()
              .setOldNodeId(other.id)
              .setNewNode(group.getAddress(replaced))
              .build();

      assertThatThrownBy(
              () ->
                  group
                      .createGroupClient()
                      .call(GroupMethods.REPLACE_MEMBER, request, TestGroup.TIMEOUT))
          .hasMessageContaining("empty data directory");

      replaced.crash();
      replaced.wipeDisk();
      replaced.start();
      group.createGroupClient().call(GroupMethods.REPLACE_MEMBER, request, TestGroup.TIMEOUT);
      group.waitForVoters(List.of(leader, replaced, group.spare));
      other.crash();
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
      group.addSpare(dead.id);
      group.addSpare(dead.id);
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
      group.addSpare("");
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
      group.addSpare(old.id);
      group.waitUntil("the leader holds back commands and polls", () -> checkCount.get() > 5);
      assertThat(leader.getLog().getStatus().voterIds()).contains(old.id);
      CompletableFuture<Void> proposal =
          CompletableFuture.runAsync(
              () ->
                  assertThatThrownBy(
                          () ->
                              leader
                                  .getLog()
                                  .proposeStoredOn(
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
  void newDataIsHeldBackWhileTheReplacementFetchesItsBacklog() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      TestNode leader = group.waitForLeader();
      TestNode old = group.getOtherMembers(leader).getFirst();
      // The new member fetches one item per check, and the first poll finds a backlog of 8 s.
      Queue<String> backlog = new ConcurrentLinkedQueue<>();
      AtomicInteger checkCount = new AtomicInteger();
      group.spare.start(
          state ->
              state.missingData =
                  () -> {
                    backlog.poll();
                    if (checkCount.incrementAndGet() == 2) {
                      IntStream.range(0, 80).forEach(index -> backlog.add("item-" + index));
                    }
                    return List.copyOf(backlog);
                  });
      group.addSpare(old.id);
      group.waitUntil("the leader holds back commands", () -> checkCount.get() > 2);

      assertRefusedUntilReplaced(group, leader, old);
    }
  }

  @Test
  void newDataIsHeldBackWhileTheReplacementFetchesALargeItem() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      TestNode leader = group.waitForLeader();
      TestNode old = group.getOtherMembers(leader).getFirst();
      // The large item outlasts one hold of 20 s, which begins just before the second poll.
      Supplier<Deadline> fetchDeadline =
          Suppliers.memoize(() -> Deadline.after(Duration.ofSeconds(23)));
      AtomicInteger checkCount = new AtomicInteger();
      group.spare.start(
          state ->
              state.missingData =
                  () -> {
                    int count = checkCount.incrementAndGet();
                    state.fetching = count >= 2;
                    return count >= 2 && !fetchDeadline.get().isExpired()
                        ? List.of("large")
                        : List.of();
                  });
      group.addSpare(old.id);
      group.waitUntil("the leader holds back commands", () -> checkCount.get() > 2);

      assertRefusedUntilReplaced(group, leader, old);
    }
  }

  @Test
  void itemThatCannotBeFetchedDoesNotHoldNewDataBack() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      TestNode leader = group.waitForLeader();
      TestNode old = group.getOtherMembers(leader).getFirst();
      AtomicInteger checkCount = new AtomicInteger();
      group.spare.start(
          state ->
              state.missingData =
                  () -> checkCount.incrementAndGet() >= 2 ? List.of("damaged") : List.of());
      group.addSpare(old.id);
      group.waitUntil("the leader holds back commands", () -> checkCount.get() > 2);

      leader.getLog().proposeStoredOn(List.of(leader.id, old.id), ByteString.copyFromUtf8("late"));

      assertThat(leader.getState().getNames()).containsExactly("late");
    }
  }

  @Test
  void dataThatEveryVoterLacksDoesNotBlockAPromotion() throws IOException {
    try (TestGroup group = TestGroup.start(directory, 2, Map.of())) {
      group.members.forEach(member -> member.getState().missingData = () -> List.of("copy"));
      var _ = startWithMissingData(group.spare);

      group.addSpare("");

      group.waitForVoters(group.getRunningNodes());
    }
  }

  @Test
  void dataThatBothOtherVotersLackDoesNotBlockAnErasedMember() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      TestNode erased = group.getOtherMembers(group.waitForLeader()).getFirst();
      group.members.forEach(member -> member.getState().missingData = () -> List.of("copy"));
      erased.crash();
      erased.wipeDisk();

      var _ = startWithMissingData(erased);

      group.waitUntil(
          "the erased member votes", () -> GroupStatuses.isReadyVoter(group.getStatus(erased)));
    }
  }

  @Test
  void addedMemberVotesOnlyAfterItHasFetchedItsData() throws IOException {
    try (TestGroup group = TestGroup.start(directory, 2, Map.of())) {
      AtomicInteger checkCount = startWithMissingData(group.spare);
      group.addSpare("");

      assertPromotionAwaitsData(group, group.spare, checkCount);
    }
  }

  @Test
  void erasedMemberVotesOnlyAfterItHasFetchedItsData() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      TestNode erased = group.getOtherMembers(group.waitForLeader()).getFirst();
      erased.crash();
      erased.wipeDisk();

      assertPromotionAwaitsData(group, erased, startWithMissingData(erased));
    }
  }

  @Test
  void erasedNodeDoesNotCancelItsReplacement() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      TestNode old = group.getOtherMembers(group.waitForLeader()).getFirst();
      old.crash();
      old.wipeDisk();
      var _ = startWithMissingData(group.spare);
      group.addSpare(old.id);
      old.start();
      group.waitUntil(
          "the old node has found the group",
          () -> group.getStatus(old).getPhase() == GroupStatus.Phase.NOT_MEMBER);
      GroupStatus status = group.getStatus(old);
      JoinRequest join =
          JoinRequest.newBuilder()
              .setGroupId(status.getGroupId())
              .setMember(Memberships.createMember(status.getNode(), status.getDiskId()))
              .setSupportedFeatureLevel(FeatureLevel.CURRENT)
              .build();
      RpcMethod<JoinRequest, Empty> method =
          new RpcMethod<>("raft.join", JoinRequest.parser(), Empty.parser());

      assertThatThrownBy(() -> group.createGroupClient().call(method, join, TestGroup.TIMEOUT))
          .hasMessageContaining("is being replaced by node " + group.spare.id);

      group.spare.getState().missingData = List::of;
      group.waitForVoters(
          Stream.concat(group.getOtherMembers(old).stream(), Stream.of(group.spare)).toList());
    }
  }

  @Test
  void finishedReplacementIsRepeatedOnlyForItsOwnOldNode() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      TestNode old = group.getOtherMembers(group.waitForLeader()).getFirst();
      old.crash();
      group.spare.start();
      group.addSpare(old.id);
      group.waitForVoters(group.getRunningNodes());

      group.addSpare(old.id);
      assertThatThrownBy(() -> group.addSpare("misspelled"))
          .hasMessageContaining("misspelled is not a member");
    }
  }

  private static void assertRefusedUntilReplaced(TestGroup group, TestNode leader, TestNode old)
      throws IOException {
    group.waitUntil(
        old.id + " is replaced",
        () ->
            assertThatThrownBy(
                    () ->
                        leader
                            .getLog()
                            .proposeStoredOn(
                                List.of(leader.id, old.id), ByteString.copyFromUtf8("late")))
                .hasMessageFindingMatch("the voters are now|a membership change waits for a member")
                .actual()
                .getMessage()
                .contains("the voters are now"));
  }

  /** Returns the number of times that the leader has asked {@code node} for its missing data. */
  private static AtomicInteger startWithMissingData(TestNode node) throws IOException {
    AtomicInteger checkCount = new AtomicInteger();
    node.start(
        state ->
            state.missingData =
                () -> {
                  checkCount.incrementAndGet();
                  return List.of("copy");
                });
    return checkCount;
  }

  private static void assertPromotionAwaitsData(
      TestGroup group, TestNode node, AtomicInteger checkCount) throws IOException {
    group.waitUntil(
        "the leader has checked the data repeatedly",
        () -> checkCount.get() > 2 || GroupStatuses.isReadyVoter(group.getStatus(node)));
    assertThat(GroupStatuses.isReadyVoter(group.getStatus(node))).isFalse();
    assertThat(group.waitForLeader().getLog().getStatus().voterIds()).doesNotContain(node.id);

    node.getState().missingData = List::of;
    group.waitForVoters(group.getRunningNodes());
  }

  @Test
  void fourthMemberAndUnknownOldNodeAreRefused() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      group.spare.start();
      assertThatThrownBy(() -> group.addSpare("")).hasMessageContaining("already has 3 members");
      assertThatThrownBy(() -> group.addSpare("unknown"))
          .hasMessageContaining("unknown is not a member");
      group.waitForVoters(group.members);
    }
  }

  private void assertLeaderIsReplaced(int memberCount) throws IOException {
    try (TestGroup group = TestGroup.start(directory, memberCount, Map.of())) {
      List<String> expected = group.proposeNames("a", 5);
      TestNode leader = group.waitForLeader();
      group.spare.start();
      group.addSpare(leader.id);
      group.waitForVoters(
          Stream.concat(group.getOtherMembers(leader).stream(), Stream.of(group.spare)).toList());
      leader.crash();
      expected.addAll(group.proposeNames("b", 5));
      group.waitForNames(expected);
      assertThat(group.spare.getLog().getStatus().configuredReplicaCount()).isEqualTo(memberCount);
    }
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
