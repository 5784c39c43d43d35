package dev.mover.volume.nbd;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class CallThreadsTest {
  @Test
  void heldCallsAllStartButOnlyAFewOnPlatformThreads() throws InterruptedException {
    int callCount = 3 * CallThreads.MAX_PLATFORM_COUNT;
    AtomicInteger platformCount = new AtomicInteger();
    CountDownLatch started = new CountDownLatch(callCount);
    CountDownLatch released = new CountDownLatch(1);

    for (int count = 0; count < callCount; count++) {
      CallThreads.startCall(
          "held",
          () -> {
            platformCount.addAndGet(Thread.currentThread().isVirtual() ? 0 : 1);
            started.countDown();
            Uninterruptibles.awaitUninterruptibly(released);
          });
    }
    started.await();
    released.countDown();

    assertThat(platformCount).hasValueBetween(1, CallThreads.MAX_PLATFORM_COUNT);
  }
}
