package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.recovery.TestResource.Kind;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A move may switch before one follower has its replica, and that follower may then be elected. */
final class LeftOutLeaderTest extends RecoveryTestBase {
  /** A restore that waits here holds the replica's lock, so no fault is recorded. */
  private static final String LOCKED_FAILPOINT = "volume.restore.chunksReceived";

  @ParameterizedTest
  @ValueSource(strings = {"storage.beforeRestore", LOCKED_FAILPOINT})
  void leaderWithAnUnfinishedRestoreLetsAnotherMemberServeWrites(String failpoint)
      throws IOException {
    TestResource volume = createResource(Kind.VOLUME, source, 4096);
    TestResource neighbour = createResource(Kind.REPOSITORY, destination, 4096);
    String stalledId = destination.awaitFollower();
    cluster.getFailpoints(stalledId).setAction(failpoint, Action.BLOCK);
    moveResource(volume);
    awaitFailpoint(stalledId, failpoint);
    try (var _ = new WriteLoad(List.of(neighbour))) {
      destination.electLeader(stalledId);
    }

    assertWritesSucceed(List.of(volume), failpoint);
  }

  @Test
  void membersThatLackDifferentReplicasTakeTurns() throws IOException {
    List<TestResource> volumes =
        List.of(
            createResource(Kind.VOLUME, source, 4096), createResource(Kind.VOLUME, source, 4096));
    String leaderId = destination.awaitLeader();
    for (int index = 0; index < volumes.size(); index++) {
      String stalledId = destination.getPeerIds(leaderId).get(index);
      cluster.getFailpoints(stalledId).setAction(LOCKED_FAILPOINT, Action.BLOCK_FIRST);
      moveResource(volumes.get(index));
      awaitFailpoint(stalledId, LOCKED_FAILPOINT);
    }
    cluster.killNode(leaderId);

    assertWritesSucceed(volumes, LOCKED_FAILPOINT);
  }

  private void assertWritesSucceed(List<TestResource> volumes, String failpoint)
      throws IOException {
    FutureTask<Boolean> writes =
        new FutureTask<>(
            () -> {
              for (TestResource volume : volumes) {
                volume.completeWrite();
              }
              return true;
            });
    Thread.startVirtualThread(writes);
    try {
      assertThat(writes).succeedsWithin(Duration.ofSeconds(20));
    } finally {
      destination.clearFailpoint(failpoint);
      waitUntil("the writes have ended", writes::isDone);
    }
    for (TestResource volume : volumes) {
      volume.assertContent();
    }
  }
}
