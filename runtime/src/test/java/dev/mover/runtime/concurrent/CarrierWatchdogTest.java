package dev.mover.runtime.concurrent;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.junit.jupiter.api.Test;

final class CarrierWatchdogTest {
  private static final CountDownLatch INITIALIZER_RELEASE = new CountDownLatch(1);

  private static final class BlockedClass {
    static {
      Uninterruptibles.awaitUninterruptibly(INITIALIZER_RELEASE);
    }

    static void initialize() {}
  }

  @Test
  void virtualThreadRunsAlthoughAllCarriersWaitForAClassInitializer() throws InterruptedException {
    var scheduler = ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    int parallelism = scheduler.getParallelism();
    CountDownLatch mounted = new CountDownLatch(parallelism);
    try {
      for (int index = 0; index < parallelism; index++) {
        Thread.startVirtualThread(
            () -> {
              mounted.countDown();
              BlockedClass.initialize();
            });
      }
      mounted.await();
      Thread releaser = Thread.startVirtualThread(INITIALIZER_RELEASE::countDown);

      CarrierWatchdog.checkScheduler();

      assertThat(releaser.join(Duration.ofSeconds(30))).isTrue();
      assertThat(scheduler.getParallelism()).isEqualTo(parallelism);
    } finally {
      INITIALIZER_RELEASE.countDown();
    }
  }
}
