package dev.mover.faults.schedules;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.cli.cluster.ClusterSpec;
import dev.mover.cli.cluster.LocalNode;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.schedules.TestResource.Kind;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.config.Settings;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** P2: a leader that was replaced during a suspension serves no stale read. */
class DeposedLeaderTest extends ScheduleTestBase {
  /** The time in which the deposed leader could answer before it learns of its successor. */
  private static final Duration ISOLATION_TIME = Duration.ofSeconds(3);

  @Override
  ClusterSpec createSpec(Settings settings) {
    return new ClusterSpec(1, 2, 1, 3, settings.with("log.leaderTimeout", "48s"));
  }

  @Test
  void aLeaderResumedAfterSigstopServesNoStaleRefOrBlock() throws IOException {
    TestResource repository = createResource(Kind.REPOSITORY);
    TestResource volume = createResource(Kind.VOLUME);
    String leaderId = faults.awaitLeader(SOURCE);
    List<String> followerIds =
        faults.getMemberIds(SOURCE).stream().filter(id -> !id.equals(leaderId)).toList();
    shortenLeaderTimeout(followerIds);

    try (ResourceConnection gitReader = repository.connectReader(1);
        ResourceConnection nbdReader = volume.connectReader(1)) {
      // A leader that reused the quorum confirmation of these reads would serve the stale ones.
      repository.assertContent(gitReader);
      volume.assertContent(nbdReader);
      assertThat(faults.awaitLeader(SOURCE)).isEqualTo(leaderId);
      faults.suspendNode(leaderId);
      try {
        faults.getNetwork().partitionNodes(List.of(leaderId, cluster.getGatewayId(1)), followerIds);
        faults.getNetwork().partitionNodes(List.of(leaderId), List.of(cluster.getGatewayId(0)));
        assertThat(faults.awaitLeader(SOURCE)).isIn(followerIds);
        ParallelTasks.runAll(List.of(repository, volume), 2, TestResource::writeNewKey);
      } finally {
        faults.resumeNode(leaderId);
      }

      CompletableFuture<Void> gitRead = startReadAt(leaderId, repository, gitReader);
      CompletableFuture<Void> nbdRead = startReadAt(leaderId, volume, nbdReader);
      assertThat(faults.getGroupStatus(leaderId).getLeaderNodeId())
          .as("the leader in the deposed leader's view")
          .isEqualTo(leaderId);
      Uninterruptibles.sleepUninterruptibly(ISOLATION_TIME);
      assertThat(gitRead).isNotDone();
      assertThat(nbdRead).isNotDone();

      faults.getNetwork().healAllLinks();
      gitRead.join();
      nbdRead.join();
    }
  }

  /** With equal timeouts, the leader would step down on waking, before any read could reach it. */
  private void shortenLeaderTimeout(List<String> followerIds) throws IOException {
    for (String followerId : followerIds) {
      LocalNode follower = faults.getCluster().getNode(followerId);
      Settings settings = follower.getConfig().settings().with("log.leaderTimeout", "10s");
      follower.updateConfig(config -> config.setSettings(settings));
      faults.killNode(followerId);
      cluster.healFaults();
    }
  }

  /**
   * Starts a read that asserts the latest content, and returns once {@code nodeId} has received it.
   */
  private CompletableFuture<Void> startReadAt(
      String nodeId, TestResource resource, ResourceConnection reader) throws IOException {
    Breakpoint arrival =
        cluster.armFailpoint(
            List.of(nodeId), resource.qualifyFailpoint("storage.admitRead"), Action.BLOCK);
    CompletableFuture<Void> read = Tasks.startTask(() -> resource.assertContent(reader));
    arrival.awaitReached();
    arrival.releaseThreads();
    return read;
  }
}
