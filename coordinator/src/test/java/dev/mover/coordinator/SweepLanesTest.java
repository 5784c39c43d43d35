package dev.mover.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class SweepLanesTest {
  private static final long LARGE_BYTES = 1L << 30;
  private static final int CONCURRENCY = SweepLanes.SizeClass.LARGE.concurrency;
  private static final int SHARE = CONCURRENCY / SweepLanes.CURRENT_NAMESPACE_SHARE_DIVISOR;

  private final SweepLanes lanes = new SweepLanes();
  private final Semaphore startedTasks = new Semaphore(0);
  private final CompletableFuture<Void> release = new CompletableFuture<>();

  @AfterEach
  void releaseTasks() {
    release.complete(null);
  }

  @Test
  void fullLaneDelaysNeitherSmallCopiesNorOtherNamespaces() throws InterruptedException {
    for (int index = 0; index < 2 * CONCURRENCY; index++) {
      submitBlockedTask(new SweepLanes.Demand("ns-1", "destination-" + index, LARGE_BYTES));
    }
    startedTasks.acquire(CONCURRENCY);

    runTask(new SweepLanes.Demand("ns-1", "destination-0", 1));
    runTask(new SweepLanes.Demand("ns-2", "destination-0", LARGE_BYTES));

    assertThat(startedTasks.availablePermits()).isZero();
    release.complete(null);
    startedTasks.acquire(CONCURRENCY);
  }

  @Test
  void hungDestinationOccupiesOnlyItsShareOfALane() throws InterruptedException {
    for (int index = 0; index < 2 * CONCURRENCY; index++) {
      submitBlockedTask(new SweepLanes.Demand("ns-1", "hung", LARGE_BYTES));
    }
    startedTasks.acquire(SHARE);

    runTask(new SweepLanes.Demand("ns-1", "healthy", LARGE_BYTES));

    assertThat(startedTasks.availablePermits()).isZero();
  }

  private void submitBlockedTask(SweepLanes.Demand demand) {
    lanes.submitTask(
        demand,
        () -> {
          startedTasks.release();
          release.join();
        });
  }

  private void runTask(SweepLanes.Demand demand) {
    CompletableFuture.runAsync(() -> {}, task -> lanes.submitTask(demand, task)).join();
  }
}
