package dev.mover.replication;

import static dev.mover.replication.TestGroup.encodeCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.mover.replication.apply.ProposalQueue;
import dev.mover.rpc.RpcException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaftLogTest {
  @TempDir Path directory;

  @Test
  void singleMemberKeepsWritesAcrossRestart() throws IOException {
    assertWritesSurviveRestartOfAll(1);
  }

  @Test
  void threeMembersKeepWritesAcrossRestartOfAll() throws IOException {
    assertWritesSurviveRestartOfAll(3);
  }

  @Test
  void concurrentProposersReceiveTheirOwnResults() throws Exception {
    try (TestGroup group = TestGroup.start(directory);
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      TestNode leader = group.waitForLeader();
      Map<String, Future<Integer>> results = new HashMap<>();
      for (int i = 0; i < 2000; i++) {
        ByteString command = encodeCommand("c" + i, i % 400 == 0 ? 9 << 20 : i);
        results.put("c" + i, executor.submit(() -> leader.getLog().propose(command)));
      }
      String[] expected = new String[results.size()];
      for (Map.Entry<String, Future<Integer>> result : results.entrySet()) {
        expected[result.getValue().get()] = result.getKey();
      }
      group.waitForNames(List.of(expected));
    }
  }

  @Test
  void followerRefusesRequestsAndNamesTheLeader() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      TestNode leader = group.waitForLeader();
      ReplicatedLog<Integer> follower = group.getOtherMembers(leader).getFirst().getLog();
      Consumer<RpcException> requirement =
          failure ->
              assertThat(failure.getLeaderAddress())
                  .contains(group.getAddress(leader).getAddress());
      assertThatThrownBy(() -> follower.propose(encodeCommand("refused", 0)))
          .isInstanceOfSatisfying(RpcException.class, requirement);
      assertThatThrownBy(follower::awaitReadIndex)
          .isInstanceOfSatisfying(RpcException.class, requirement);
      group.waitForNames(group.proposeNames("accepted", 1));
    }
  }

  @Test
  void commandSizeLimitIsExact() throws IOException {
    try (TestGroup group = TestGroup.start(directory, 3, Map.of("log.leaderTimeout", "2m"))) {
      ReplicatedLog<Integer> log = group.waitForLeader().getLog();
      assertThatThrownBy(() -> log.propose(encodeCommand("a", ProposalQueue.MAX_COMMAND_BYTES)))
          .isInstanceOfSatisfying(
              RpcException.class,
              failure -> assertThat(failure.getStatus()).isEqualTo(RpcException.Status.INVALID));
      log.propose(encodeCommand("b", ProposalQueue.MAX_COMMAND_BYTES - 1));
      group.waitForNames(List.of("b"));
    }
  }

  @Test
  void brokenConnectionStartsAnElectionBeforeTheLeaderTimeout() throws IOException {
    try (TestGroup group = TestGroup.start(directory, 3, Map.of("log.leaderTimeout", "2m"))) {
      List<String> expected = group.proposeNames("before", 3);
      group.waitForNames(expected);
      group.waitForLeader().crash();
      expected.addAll(group.proposeNames("after", 3));
      group.waitForNames(expected);
    }
  }

  @Test
  void leadershipMovesOnRequestAndOnClose() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      List<String> expected = group.proposeNames("a", 3);
      TestNode first = group.waitForLeader();
      TestNode second = group.getOtherMembers(first).getFirst();
      first.getLog().transferLeadership(second.id);
      group.waitUntil("the target leads", () -> second.getLog().getStatus().leader());
      long term = second.getLog().getStatus().term();
      second.shutDown();
      assertThat(second.getLog().getStatus().term()).isGreaterThan(term);
      expected.addAll(group.proposeNames("b", 3));
      group.waitForNames(expected);
    }
  }

  @Test
  void deposedLeaderServesNoStaleReadAndItsEntryIsReplaced() throws Exception {
    try (TestGroup group = TestGroup.start(directory);
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<String> expected = group.proposeNames("before", 1);
      TestNode deposed = group.waitForLeader();
      assertThat(deposed.getLog().awaitReadIndex()).isPositive();
      deposed.partitioned = true;
      Future<Long> read = executor.submit(deposed.getLog()::awaitReadIndex);
      Future<Integer> write =
          executor.submit(() -> deposed.getLog().propose(encodeCommand("uncommitted", 0)));
      expected.addAll(group.proposeNames("after", 3));
      deposed.partitioned = false;
      assertThatThrownBy(read::get).hasCauseInstanceOf(RpcException.class);
      assertThatThrownBy(write::get)
          .cause()
          .isInstanceOfSatisfying(
              RpcException.class, failure -> assertThat(failure.isOutcomeUnknown()).isTrue());
      group.waitForNames(expected);
      deposed.crash();
      deposed.start();
      group.waitForNames(expected);
    }
  }

  @Test
  void entryCommitsOnlyOnceAFollowerHasItsPayload() throws Exception {
    try (TestGroup group = TestGroup.start(directory);
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      TestNode leader = group.waitForLeader();
      List<TestNode> followers = group.getOtherMembers(leader);
      followers.forEach(follower -> follower.getState().payloadsPresent = false);
      LogStatus before = leader.getLog().getStatus();
      Future<Integer> write =
          executor.submit(() -> leader.getLog().propose(encodeCommand("payload", 0)));
      assertThatThrownBy(() -> write.get(3, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
      assertThat(leader.getLog().awaitReadIndex()).isEqualTo(before.appliedIndex());

      followers.getFirst().getState().payloadsPresent = true;
      assertThat(write.get()).isZero();
      assertThat(group.getStatus(followers.getLast()).getLastIndex())
          .isEqualTo(before.appliedIndex());
      assertThat(leader.getLog().getStatus().term()).isEqualTo(before.term());

      leader.getLog().propose(encodeCommand("inline", 0));
      followers.getLast().getState().payloadsPresent = true;
      group.waitForNames(List.of("payload", "inline"));

      leader.crash();
      leader.start();
      assertThat(leader.getState().ensuredNames).containsExactly("payload");
    }
  }

  @Test
  void applyFailureHaltsTheMemberWithoutSkippingTheEntry() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      TestNode follower = group.getOtherMembers(group.waitForLeader()).getFirst();
      follower.getState().applyFails = true;
      List<String> expected = group.proposeNames("a", 1);
      group.waitUntil("the follower halts", () -> !follower.haltCauses.isEmpty());
      follower.getState().applyFails = false;
      expected.addAll(group.proposeNames("b", 20));
      assertThat(follower.haltCauses.remove()).hasMessage("injected apply failure");
      assertThat(follower.getState().getNames()).isEmpty();
      follower.crash();
      follower.start();
      group.waitForNames(expected);
    }
  }

  private void assertWritesSurviveRestartOfAll(int memberCount) throws IOException {
    try (TestGroup group = TestGroup.start(directory, memberCount, Map.of())) {
      List<String> expected = group.proposeNames("checkpointed", 40);
      group.waitForNames(expected);
      for (TestNode node : group.members) {
        node.getLog().requestCheckpoint();
        group.waitUntil(
            "the log is compacted", () -> node.getLog().getStatus().firstRetainedIndex() > 40);
      }
      expected.addAll(group.proposeNames("logged", 40));
      for (TestNode node : group.members) {
        node.crash();
      }
      for (TestNode node : group.members) {
        node.start();
      }
      expected.addAll(group.proposeNames("restarted", 40));
      group.waitForNames(expected);
    }
  }
}
