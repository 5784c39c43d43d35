package dev.mover.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PostponedCheckpointTest {
  @TempDir Path directory;

  /** Without the preference, each member's random offset would start a checkpoint earlier. */
  @Test
  void postponedCheckpointStartsAtTheConfiguredSize() throws IOException {
    try (TestGroup group = TestGroup.start(directory, 3, Map.of("log.checkpointSize", "100KiB"))) {
      group.members.forEach(node -> node.getState().prefersLaterCheckpoint = true);
      TestNode leader = group.waitForLeader();
      leader.getLog().propose(TestGroup.encodeCommand("below", 99 << 10));
      group.proposeNames("small", 3);
      long indexBelowLimit = leader.getLog().getStatus().appliedIndex();

      leader.getLog().propose(TestGroup.encodeCommand("above", 2 << 10));

      for (TestNode node : group.members) {
        group.waitUntil(node.id + " has a checkpoint", () -> node.getState().getDurableIndex() > 0);
        assertThat(node.getState().getDurableIndex()).isGreaterThan(indexBelowLimit);
      }
    }
  }

  /** Each interval lasts at least three quarters of the setting. */
  @Test
  void entryAfterAnIdleIntervalWaitsForTheEndOfTheNext() throws IOException {
    try (TestGroup group = TestGroup.start(directory, 1, Map.of("log.checkpointInterval", "3s"))) {
      TestNode node = group.waitForLeader();
      group.proposeNames("first", 1);
      Stopwatch sinceRequest = Stopwatch.createStarted();
      node.getLog().requestCheckpoint();
      waitForCheckpoint(group, node);
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(3));

      group.proposeNames("second", 1);
      waitForCheckpoint(group, node);

      assertThat(sinceRequest.elapsed()).isGreaterThanOrEqualTo(Duration.ofMillis(4_500));
    }
  }

  private static void waitForCheckpoint(TestGroup group, TestNode node) throws IOException {
    long index = node.getLog().getStatus().appliedIndex();
    group.waitUntil("it has a checkpoint", () -> node.getState().getDurableIndex() >= index);
  }

  @Test
  void postponedCheckpointStartsAfterAFewIntervals() throws IOException {
    try (TestGroup group =
        TestGroup.start(directory, 1, Map.of("log.checkpointInterval", "100ms"))) {
      TestNode node = group.waitForLeader();
      node.getState().prefersLaterCheckpoint = true;
      group.proposeNames("name", 1);
      long index = node.getLog().getStatus().appliedIndex();

      group.waitUntil("it has a checkpoint", () -> node.getState().getDurableIndex() >= index);
    }
  }
}
