package dev.mover.replication;

import static dev.mover.replication.TestGroup.encodeCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PipeliningTest {
  private static final Map<String, String> SETTINGS = Map.of("log.leaderTimeout", "2m");

  @TempDir Path directory;

  private final List<String> names = new ArrayList<>();
  private final List<Future<Integer>> results = new ArrayList<>();

  @Test
  void entriesFollowAnUncommittedOneAndNoneIsAcknowledgedWithoutAMajority() throws Exception {
    try (TestGroup group = TestGroup.start(directory, 3, SETTINGS)) {
      TestNode leader = group.waitForLeader();
      leader.partitioned = true;
      for (int index = 0; index < 8; index++) {
        appendEntry(group, leader, "c" + index);
      }
      assertThat(results).noneMatch(Future::isDone);

      leader.partitioned = false;

      verifyCommits(group);
    }
  }

  @Test
  void entriesBehindAMissingPayloadWaitForIt() throws Exception {
    try (TestGroup group = TestGroup.start(directory, 3, SETTINGS)) {
      TestNode leader = group.waitForLeader();
      List<TestNode> followers = group.getOtherMembers(leader);
      followers.forEach(follower -> follower.getState().payloadsPresent = false);
      leader.partitioned = true;
      for (String name : List.of("before", "payload", "after-1", "after-2")) {
        appendEntry(group, leader, name);
      }
      leader.partitioned = false;
      assertThat(results.getFirst().get()).isZero();
      for (TestNode follower : followers) {
        group.waitUntil(
            follower.id + " misses the payload",
            () -> follower.getState().ensuredNames.contains("payload"));
      }
      assertThat(results.subList(1, results.size())).noneMatch(Future::isDone);

      followers.forEach(follower -> follower.getState().payloadsPresent = true);

      verifyCommits(group);
    }
  }

  /** Proposes a command, and waits until the leader has appended it as an entry of its own. */
  private void appendEntry(TestGroup group, TestNode leader, String name) throws IOException {
    long lastIndex = group.getStatus(leader).getLastIndex();
    FutureTask<Integer> result =
        new FutureTask<>(() -> leader.getLog().propose(encodeCommand(name, 100)));
    Thread.ofPlatform().daemon().start(result);
    names.add(name);
    results.add(result);
    group.waitUntil(
        name + " is appended", () -> group.getStatus(leader).getLastIndex() > lastIndex);
  }

  private void verifyCommits(TestGroup group) throws Exception {
    for (int index = 0; index < results.size(); index++) {
      assertThat(results.get(index).get()).isEqualTo(index);
    }
    group.waitForNames(names);
  }
}
