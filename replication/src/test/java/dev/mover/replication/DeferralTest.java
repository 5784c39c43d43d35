package dev.mover.replication;

import static dev.mover.replication.TestGroup.encodeCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.FeatureLevel;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeferralTest {
  @TempDir Path directory;

  private final List<String> initialNames = new ArrayList<>();

  @Test
  void deferrableCommandsCommitWithoutEitherFollowerAndReachBoth() throws IOException {
    try (TestGroup group = TestGroup.start(directory, 3, Map.of("log.leaderTimeout", "2m"))) {
      TestNode leader = group.waitForLeader();
      long term = leader.getLog().getStatus().term();
      List<String> names = new ArrayList<>();
      for (TestNode follower : group.getOtherMembers(leader)) {
        follower.partitioned = true;
        // The first size exceeds the socket buffers of the partitioned link.
        for (int sizeBytes : List.of(16 << 20, 0, 1000, 40 << 10, 0)) {
          names.add("c" + names.size());
          assertThat(leader.getLog().proposeDeferrable(encodeCommand(names.getLast(), sizeBytes)))
              .isEqualTo(names.size() - 1);
        }
        follower.partitioned = false;
        group.waitForNames(names);
      }
      assertThat(leader.getLog().getStatus().term()).isEqualTo(term);
    }
  }

  @Test
  void commitDoesNotWaitForTheDeferralIfTheFasterFollowerFails() throws IOException {
    try (TestGroup group = startWithEndlessDeferral()) {
      TestNode leader = group.waitForLeader();
      int commandCount = initialNames.size();
      for (TestNode follower : group.getOtherMembers(leader)) {
        follower.partitioned = true;
        assertThat(leader.getLog().proposeDeferrable(encodeCommand("c" + commandCount, 0)))
            .isEqualTo(commandCount++);
        follower.partitioned = false;
      }
    }
  }

  @Test
  void followerAppliesDeferredEntriesOnlyOnceItWaitsForThem() throws IOException {
    try (TestGroup group = startWithEndlessDeferral()) {
      TestNode leader = group.waitForLeader();
      var _ = leader.getLog().proposeDeferrable(encodeCommand("deferred", 0));
      long index = leader.getLog().getStatus().appliedIndex();

      for (TestNode follower : group.getOtherMembers(leader)) {
        assertThat(follower.getState().getNames()).isEqualTo(initialNames);
        follower.getLog().awaitApplied(index, TestGroup.TIMEOUT);
        assertThat(follower.getState().getNames()).endsWith("deferred");
      }
    }
  }

  @Test
  void handoverDoesNotWaitForTheDeferral() throws IOException {
    try (TestGroup group = startWithEndlessDeferral()) {
      TestNode leader = group.waitForLeader();
      TestNode successor = group.getOtherMembers(leader).getFirst();
      successor.partitioned = true;
      var _ = leader.getLog().proposeDeferrable(encodeCommand("second", 0));
      var _ = leader.getLog().proposeDeferrable(encodeCommand("third", 0));
      successor.partitioned = false;

      leader.getLog().transferLeadership(successor.id);

      group.waitUntil(successor.id + " leads", () -> successor.getLog().getStatus().leader());
    }
  }

  /** No heartbeat repeats a message that a starting member has dropped, so urgent commands do. */
  private TestGroup startWithEndlessDeferral() throws IOException {
    TestGroup group = new TestGroup(directory, 3, Map.of("log.leaderTimeout", "10m"));
    group.deferralInterval = Duration.ofHours(1);
    for (TestNode node : group.members) {
      node.start();
    }
    group.waitUntil(
        "every member is ready at the current feature level",
        () -> {
          initialNames.addAll(group.proposeNames("initial" + initialNames.size() + "-", 1));
          return group.members.stream()
              .map(node -> node.getLog().getStatus())
              .allMatch(status -> status.ready() && status.featureLevel() == FeatureLevel.CURRENT);
        });
    group.waitForNames(initialNames);
    return group;
  }
}
