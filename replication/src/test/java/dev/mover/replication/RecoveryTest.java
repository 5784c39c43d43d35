package dev.mover.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.GroupStatus;
import dev.mover.replication.context.Lifecycle;
import dev.mover.replication.context.MemberContext;
import dev.mover.replication.proto.MemberState;
import dev.mover.replication.recovery.Prober;
import dev.mover.replication.recovery.RecoveryBarrier;
import dev.mover.replication.store.LogStore;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.service.GroupMethods;
import dev.mover.rpc.service.GroupStatuses;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class RecoveryTest {
  private static final Map<String, String> NO_RETENTION =
      Map.of("log.retentionSize", "0", "log.checkpointInterval", "100ms");

  @TempDir Path directory;

  @Test
  void groupFormsOnlyWhenEveryPeerHasAnswered() throws IOException {
    try (TestGroup group = new TestGroup(directory, 3, Map.of())) {
      group.members.get(0).start();
      group.members.get(1).start();
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
      assertThat(group.getStatus(group.members.get(0)).getPhase())
          .isEqualTo(GroupStatus.Phase.BOOTSTRAPPING);
      group.members.get(2).start();
      group.waitForNames(group.proposeNames("a", 1));
    }
  }

  @Test
  void followerCatchesUpFromTheRetainedLogOfANewLeader() throws IOException {
    try (TestGroup group =
        TestGroup.start(directory, 3, Map.of("log.checkpointInterval", "100ms"))) {
      TestNode leader = group.waitForLeader();
      List<TestNode> followers = group.getOtherMembers(leader);
      followers.getFirst().crash();
      List<String> expected = group.proposeNames("a", 200);
      leader.getLog().transferLeadership(followers.getLast().id);
      group.waitUntil(
          "the entries are checkpointed",
          () -> followers.getLast().getState().getDurableIndex() > 200);
      followers.getFirst().start();
      group.waitForNames(expected);
      assertThat(followers.getFirst().getState().transferCount).hasValue(0);
    }
  }

  @Test
  void logIsKeptWhileCheckpointsGiveUp() throws IOException {
    try (TestGroup group = new TestGroup(directory, 3, NO_RETENTION)) {
      for (TestNode node : group.members) {
        node.start(state -> state.checkpointGivesUp = true);
      }
      List<String> expected = group.proposeNames("a", 200);
      group.waitForNames(expected);
      for (TestNode node : group.members) {
        node.crash();
      }
      group.members.getLast().wipeDisk();
      for (TestNode node : group.members) {
        node.start(state -> state.checkpointGivesUp = true);
      }
      group.waitForNames(expected);
      group.waitForVoters(group.members);
    }
  }

  @Test
  void followerBehindTheCompactedLogAcknowledgesOnlyAfterTheTransfer() throws IOException {
    try (TestGroup group = TestGroup.start(directory, 3, NO_RETENTION)) {
      TestNode leader = group.waitForLeader();
      TestNode follower = group.getOtherMembers(leader).getFirst();
      follower.crash();
      List<String> expected = group.proposeNames("a", 45);
      group.waitUntil(
          "the log is compacted", () -> leader.getLog().getStatus().firstRetainedIndex() > 45);
      follower.start(state -> state.transferFails = true);
      group.waitUntil("the transfer is retried", () -> follower.getState().transferCount.get() > 1);
      assertThat(group.getStatus(follower).getLastIndex()).isLessThan(45);
      assertThat(follower.getLog().getStatus().ready()).isFalse();
      follower.getState().transferFails = false;
      expected.addAll(group.proposeNames("b", 45));
      group.waitForNames(expected);
      follower.crash();
      follower.start();
      group.waitForNames(expected);
    }
  }

  @Test
  @ExpectedToFail(value = "erasure-waits-for-lagging-member", withExceptions = AssertionError.class)
  void erasureDoesNotWaitForAMemberThatMakesNoProgress() throws IOException {
    Map<String, String> settings =
        Map.of("log.retentionTime", "100ms", "log.checkpointInterval", "100ms");
    try (TestGroup group = TestGroup.start(directory, 3, settings)) {
      TestNode leader = group.waitForLeader();
      TestNode follower = group.getOtherMembers(leader).getFirst();
      follower.crash();
      var _ = group.proposeNames("a", 45);
      group.waitUntil(
          "the log is compacted", () -> leader.getLog().getStatus().firstRetainedIndex() > 45);
      follower.start(state -> state.transferFails = true);
      AtomicInteger transferCount = follower.getState().transferCount;
      group.waitUntil("the transfer is retried", () -> transferCount.get() > 1);
      var _ = group.proposeNames("secret", 45);

      leader.getLog().requestErasure();

      group.waitUntil("a checkpoint is taken", () -> leader.getState().getDurableIndex() > 90);
      int expectedCount = transferCount.get() + 3;
      group.waitUntil("the transfer is retried", () -> transferCount.get() > expectedCount);
      assertThat(leader.getLog().getStatus().firstRetainedIndex()).isGreaterThan(90);
    }
  }

  @Test
  void stateComesFromAnotherVoterIfTheLeaderCannotSupplyIt() throws IOException {
    try (TestGroup group = TestGroup.start(directory, 3, NO_RETENTION)) {
      TestNode leader = group.waitForLeader();
      TestNode follower = group.getOtherMembers(leader).getFirst();
      follower.crash();
      List<String> expected = group.proposeNames("a", 45);
      group.waitUntil(
          "the log is compacted", () -> leader.getLog().getStatus().firstRetainedIndex() > 45);

      follower.start(state -> state.damagedPeerId = leader.id);

      group.waitForNames(expected);
    }
  }

  /** A former voter may hold a history that the group has given up. */
  @Test
  void stateNeverComesFromAVoterThatHasNotConfirmedItsGroup() throws IOException {
    try (TestGroup group = TestGroup.start(directory, 3, NO_RETENTION)) {
      TestNode leader = group.waitForLeader();
      TestNode follower = group.getOtherMembers(leader).getFirst();
      TestNode other = group.getOtherMembers(leader).getLast();
      follower.crash();
      List<String> expected = group.proposeNames("a", 45);
      group.waitUntil(
          "the log is compacted", () -> leader.getLog().getStatus().firstRetainedIndex() > 45);
      AtomicInteger refusalCount = new AtomicInteger();
      other.setCallGuard(
          method -> {
            if (method.equals(GroupMethods.GET_STATUS)) {
              refusalCount.incrementAndGet();
              throw new RpcException(RpcException.Status.UNAVAILABLE, "no status");
            }
          });

      follower.start(state -> state.damagedPeerId = leader.id);

      group.waitUntil(
          "the follower has asked twice or has caught up",
          () -> refusalCount.get() >= 2 || follower.getLog().getStatus().appliedIndex() >= 45);
      assertThat(follower.getLog().getStatus().appliedIndex()).isLessThan(45);
      other.setCallGuard(_ -> {});
      group.waitForNames(expected);
    }
  }

  @Test
  void damagedLeaderHandsOverToAnIntactVoter() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      TestNode leader = group.waitForLeader();
      TestNode intact = group.getOtherMembers(leader).getLast();
      group.getOtherMembers(intact).forEach(node -> node.getState().damaged = true);

      group.waitUntil("the intact voter leads", () -> intact.getLog().getStatus().leader());

      assertThat(GroupStatuses.isReadyVoter(group.getStatus(leader))).isFalse();
      group.waitForNames(group.proposeNames("a", 1));
    }
  }

  @Test
  void rolledBackFollowerCatchesUpUnderTheSameLeader() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      TestNode leader = group.waitForLeader();
      long term = leader.getLog().getStatus().term();
      TestNode follower = group.getOtherMembers(leader).getFirst();
      follower.crash();
      Path backup = follower.backUpDisk();
      follower.start();
      List<String> expected = group.proposeNames("a", 50);
      group.waitForNames(expected);
      follower.crash();
      follower.restoreDisk(backup);
      follower.start();
      group.waitForNames(expected);
      assertThat(leader.getLog().getStatus().term()).isEqualTo(term);
    }
  }

  @Test
  void rolledBackMemberAndLaggingMemberWaitForTheThird() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      TestNode leader = group.waitForLeader();
      TestNode rolledBack = group.getOtherMembers(leader).getFirst();
      TestNode lagging = group.getOtherMembers(leader).getLast();
      List<String> expected = commitAndRollBack(group, rolledBack, lagging);
      leader.crash();
      rolledBack.start();
      group.assertNoLeaderIsElected();
      assertThat(group.getStatus(rolledBack).getAwaitedNodeIdsList()).containsExactly(leader.id);
      lagging.getState().payloadsPresent = true;
      leader.start();
      group.waitForNames(expected);
    }
  }

  @Test
  void rolledBackMemberElectsNoLogShorterThanAReportedOne() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      TestNode leader = group.waitForLeader();
      TestNode rolledBack = group.getOtherMembers(leader).getFirst();
      TestNode lagging = group.getOtherMembers(leader).getLast();
      List<String> expected = commitAndRollBack(group, rolledBack, lagging);
      rolledBack.start(state -> state.payloadsPresent = false);
      group.waitUntil(
          "the barrier is passed",
          () -> group.getStatus(rolledBack).getLeaderNodeId().equals(leader.id));
      assertThat(rolledBack.getLog().getStatus().ready()).isFalse();
      leader.crash();
      group.assertNoLeaderIsElected();
      rolledBack.getState().payloadsPresent = true;
      lagging.getState().payloadsPresent = true;
      leader.start();
      group.waitForNames(expected);
    }
  }

  @Test
  void rolledBackMemberAdoptsTheHighestTermWithItsVoteSpent() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      TestNode rolledBack = group.waitForLeader();
      rolledBack.crash();
      long term = group.waitForLeader().getLog().getStatus().term();
      RaftOptions options = rolledBack.createOptions();
      try (LogStore store = LogStore.open(options.directory())) {
        store.updateState(MemberState.Builder::clearVotedDiskId);
        MemberContext context =
            new MemberContext(options, store, new Lifecycle(options.haltHandler()), group.client);
        group.waitUntil(
            "the barrier is passed",
            new RecoveryBarrier(context, new Prober(context), GroupWitness.NONE)::tryPass);
        assertThat(store.getState().getTerm()).isEqualTo(term);
        assertThat(store.getState().getVotedDiskId()).isEqualTo(context.getDiskId());
      }
    }
  }

  @Test
  void operatorForcesRecoveryWithoutADeadMember() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      List<String> expected = group.proposeNames("a", 5);
      TestNode restarted = group.members.get(1);
      long historyId = readHistoryId(group);
      group.members.get(0).crash();
      restarted.crash();
      restarted.start();
      group.waitUntil(
          "only the dead member is awaited",
          () -> group.getStatus(restarted).getAwaitedNodeIdsList().equals(List.of("n0")));
      forceRecovery(group, restarted);
      expected.addAll(group.proposeNames("b", 5));
      group.waitForNames(expected);
      assertThat(readHistoryId(group)).isNotEqualTo(historyId);
    }
  }

  @Test
  void erasedMemberRefusesAForcedRecovery() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      List<String> expected = group.proposeNames("a", 5);
      group.waitForNames(expected);
      TestNode erased = group.members.getFirst();
      for (TestNode node : group.members) {
        node.crash();
      }
      erased.wipeDisk();
      erased.start();
      assertThat(group.getStatus(erased).getPhase()).isEqualTo(GroupStatus.Phase.BOOTSTRAPPING);
      assertThatThrownBy(() -> group.requestForcedRecovery(erased))
          .hasMessageContaining("is no member");

      group.members.get(1).start();
      group.waitUntil(
          "the erased member has adopted the group",
          () -> group.getStatus(erased).getPhase() == GroupStatus.Phase.NOT_MEMBER);
      assertThatThrownBy(() -> group.requestForcedRecovery(erased))
          .hasMessageContaining("is no member");

      group.members.get(2).start();
      group.waitForNames(expected);
    }
  }

  @Test
  void erasedLearnerRefusesAForcedRecovery() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      List<String> expected = group.proposeNames("payload", 5);
      group.waitForNames(expected);
      TestNode survivor = group.waitForLeader();
      TestNode erased = group.getOtherMembers(survivor).getFirst();
      TestNode stopped = group.getOtherMembers(survivor).getLast();
      erased.crash();
      erased.wipeDisk();
      // Without the payloads, the learner cannot catch up and is not promoted.
      erased.start(state -> state.payloadsPresent = false);
      group.waitUntil(
          "the barrier is passed", () -> !group.getStatus(erased).getLeaderNodeId().isEmpty());
      String diskId = group.getStatus(erased).getDiskId();
      group.waitUntil(
          "the new disk is a learner",
          () ->
              group.getStatus(survivor).getMembersList().stream()
                  .anyMatch(member -> member.getDiskId().equals(diskId)));
      erased.crash();
      stopped.crash();
      erased.start(state -> state.payloadsPresent = false);
      group.waitUntil(
          "the learner waits for the stopped voter",
          () -> group.getStatus(erased).getAwaitedNodeIdsList().equals(List.of(stopped.id)));

      assertThatThrownBy(() -> group.requestForcedRecovery(erased))
          .hasMessageContaining("is no member");
    }
  }

  @Test
  void learnerOnANewNodeIsForcedOnlyIfAMajorityRuns() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      List<String> expected = group.proposeNames("a", 5);
      TestNode replaced = group.waitForLeader();
      TestNode lost = group.getOtherMembers(replaced).getFirst();
      TestNode restarted = group.getOtherMembers(replaced).getLast();
      TestNode learner = group.spare;
      learner.start(state -> state.missingData = () -> List.of("copy"));
      group.addSpare(replaced.id);
      group.waitForNames(expected);
      for (TestNode node : List.of(learner, lost, restarted)) {
        node.crash();
      }
      learner.start(state -> state.missingData = () -> List.of("copy"));
      restarted.start();
      for (TestNode node : List.of(learner, restarted)) {
        group.waitUntil(
            node.id + " waits for the lost voter",
            () -> group.getStatus(node).getAwaitedNodeIdsList().equals(List.of(lost.id)));
      }

      assertThatThrownBy(() -> group.requestForcedRecovery(learner))
          .hasMessageContaining("no majority");
      forceRecovery(group, restarted);
      forceRecovery(group, learner);
      group.waitForNames(expected);
    }
  }

  @Test
  void onlyAForcedRecoveryStartsANewHistory() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      long historyId = readHistoryId(group);
      TestNode leader = group.waitForLeader();
      TestNode rolledBack = group.getOtherMembers(leader).getFirst();
      TestNode lagging = group.getOtherMembers(leader).getLast();
      var _ = commitAndRollBack(group, rolledBack, lagging);
      rolledBack.start(state -> state.payloadsPresent = false);
      group.waitUntil(
          "the barrier is passed",
          () -> group.getStatus(rolledBack).getLeaderNodeId().equals(leader.id));
      assertThat(readHistoryId(group)).isEqualTo(historyId);
      leader.crash();
      group.waitUntil(
          "the leader's log is awaited",
          () -> group.getStatus(rolledBack).getPhase() == GroupStatus.Phase.RECOVERING);

      forceRecovery(group, rolledBack);

      group.waitForNames(group.proposeNames("b", 5));
      assertThat(readHistoryId(group)).isNotEqualTo(historyId);
    }
  }

  /** The forced member's term deposes any leader, so this waits for that election. */
  private static void forceRecovery(TestGroup group, TestNode node) throws IOException {
    group.requestForcedRecovery(node);
    group.waitUntil(node.id + " is ready", () -> node.getLog().getStatus().ready());
  }

  private static long readHistoryId(TestGroup group) throws IOException {
    TestNode leader = group.waitForLeader();
    group.waitUntil(
        "the feature level is raised",
        () -> leader.getLog().getStatus().featureLevel() == FeatureLevel.CURRENT);
    return leader.getLog().awaitHistoryPosition().historyId();
  }

  @Test
  void checkpointWithoutItsLogAndLogWithoutItsCheckpointAreRefused() throws IOException {
    try (TestGroup group = TestGroup.start(directory, 1, NO_RETENTION)) {
      TestNode node = group.waitForLeader();
      group.waitUntil(
          "the log is compacted", () -> node.getLog().getStatus().firstRetainedIndex() > 1);
      node.crash();
      Path backup = node.backUpDisk();
      Files.delete(node.directory.resolve("checkpoint"));
      assertThatThrownBy(node::start).hasMessageContaining("the checkpoint is at index 0");
      node.restoreDisk(backup);
      DurableFiles.deleteRecursively(node.directory.resolve("log"));
      assertThatThrownBy(node::start).hasMessageContaining("is empty, but a checkpoint");
    }
  }

  /** Leaves an acknowledged write on the leader's disk only, with {@code rolledBack} stopped. */
  private static List<String> commitAndRollBack(
      TestGroup group, TestNode rolledBack, TestNode lagging) throws IOException {
    rolledBack.crash();
    Path backup = rolledBack.backUpDisk();
    rolledBack.start();
    lagging.getState().payloadsPresent = false;
    List<String> names = group.proposeNames("payload", 1);
    rolledBack.crash();
    rolledBack.restoreDisk(backup);
    return names;
  }
}
