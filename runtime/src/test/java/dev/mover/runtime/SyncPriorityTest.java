package dev.mover.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

final class SyncPriorityTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final SyncPriority priority = new SyncPriority();

  @Test
  void backgroundRequestWaitsForOneLateSyncOnly() throws Exception {
    priority.setTarget(Duration.ZERO);
    SyncPriority.Sync lateSync = priority.beginSync();
    Thread request = Thread.ofPlatform().daemon().start(priority::yieldToSync);
    Conditions.waitUntil(() -> request.getState() == Thread.State.WAITING, TIMEOUT);
    assertThat(request.getState()).isEqualTo(Thread.State.WAITING);

    try (var _ = priority.beginSync()) {
      lateSync.close();
      assertThat(request.join(TIMEOUT)).isTrue();
    }
  }

  @Test
  void backgroundRequestRunsBesideSyncWithinTarget() throws Exception {
    priority.setTarget(Duration.ofDays(1));
    try (var _ = priority.beginSync()) {
      assertThat(Thread.ofPlatform().daemon().start(priority::yieldToSync).join(TIMEOUT)).isTrue();
    }
  }
}
