package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.recovery.TestResource.Kind;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A move may switch before one follower has its replica, and that follower may then be elected. */
final class LeftOutLeaderTest extends RecoveryTestBase {
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class, value = "left-out-leader-stalls-writes")
  void leaderWithAnUnfinishedRestoreLetsAnotherMemberServeWrites() throws IOException {
    TestResource volume = createResource(Kind.VOLUME, source, 4096);
    TestResource neighbour = createResource(Kind.REPOSITORY, destination, 4096);
    String stalledId = destination.awaitFollower();
    cluster.getFailpoints(stalledId).setAction("storage.beforeRestore", Action.BLOCK);
    moveResource(volume);
    awaitFailpoint(stalledId, "storage.beforeRestore");
    try (var _ = new WriteLoad(List.of(neighbour))) {
      destination.electLeader(stalledId);
    }

    FutureTask<Boolean> write =
        new FutureTask<>(
            () -> {
              volume.completeWrite();
              return true;
            });
    Thread.startVirtualThread(write);
    try {
      assertThat(write).succeedsWithin(Duration.ofSeconds(20));
    } finally {
      cluster.getFailpoints(stalledId).clearAction("storage.beforeRestore");
      waitUntil("the write has ended", write::isDone);
    }
    volume.assertContent();
  }
}
