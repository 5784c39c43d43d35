package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.recovery.TestResource.Kind;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A follower's read of an old copy hangs during a sweep, while the follower's syncs return. */
final class HungReadTest extends RecoveryTestBase {
  private static final String FAILPOINT = "storage.verifyReplica";

  /** Three times the period after which a member with a hung sync isolates itself. */
  private static final int SWEEP_TIMEOUT_SECONDS = 24;

  private CompletableFuture<JsonNode> sweep;

  @BeforeEach
  void startSweepWithHungRead() throws IOException {
    TestResource volume = createResource(Kind.VOLUME, source, 4096);
    moveResource(volume);
    String followerId = source.awaitFollower();
    cluster.getFailpoints(followerId).setAction(FAILPOINT, Action.BLOCK);
    sweep = startSweep();
    waitUntil(
        "a sweep reads the old copy on " + followerId,
        () -> {
          if (sweep.isDone()) {
            sweep = startSweep();
          }
          return cluster.getFailpoints(followerId).isReached(FAILPOINT);
        });
  }

  @AfterEach
  void releaseRead() throws IOException {
    source.clearFailpoint(FAILPOINT);
    assertThat(sweep.join()).isNotEmpty();
  }

  @Test
  void sweepFinishesWithoutTheFollower() throws Exception {
    assertThat(sweep.get(SWEEP_TIMEOUT_SECONDS, TimeUnit.SECONDS).get("kept")).hasSize(1);
  }

  private CompletableFuture<JsonNode> startSweep() {
    return CompletableFuture.supplyAsync(
        () -> gateway.postJson("/sweeps", Map.of()), Thread::startVirtualThread);
  }
}
