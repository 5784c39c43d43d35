package dev.mover.git.store;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.storage.spi.ProgressListener;
import dev.mover.storage.spi.RetryableException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;

/**
 * Reports progress from a thread of its own, for work with steps that cannot. The work calls this
 * listener instead, from any thread, to learn that its client has left.
 */
final class ProgressTicker implements ProgressListener, AutoCloseable {
  private static final Duration INTERVAL = Duration.ofMillis(50);

  private final CountDownLatch end = new CountDownLatch(1);
  private final Thread thread;
  private volatile @Nullable IOException failure;

  ProgressTicker(ProgressListener listener) {
    thread =
        Thread.startVirtualThread(
            () -> {
              try {
                while (!Uninterruptibles.awaitUninterruptibly(end, INTERVAL)) {
                  listener.reportProgress();
                }
              } catch (IOException e) {
                failure = e;
              }
            });
  }

  @Override
  public void reportProgress() throws RetryableException {
    IOException cause = failure;
    if (cause != null) {
      throw new RetryableException(String.valueOf(cause.getMessage()));
    }
  }

  @Override
  public void close() {
    end.countDown();
    Uninterruptibles.joinUninterruptibly(thread);
  }
}
