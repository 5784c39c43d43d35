package dev.mover.runtime;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;

/**
 * Gives a log's syncs priority over background I/O on the same device: while a sync has been
 * running for longer than the target, no background request starts. Each waits for one sync at
 * most, so it is never starved. Thread-safe.
 */
public final class SyncPriority {
  private volatile long targetNanos = Long.MAX_VALUE;
  private volatile @Nullable Sync latestSync;

  /** One sync, which ends when this is closed. */
  public static final class Sync implements AutoCloseable {
    private final long startNanos = System.nanoTime();
    private final CountDownLatch finished = new CountDownLatch(1);

    private Sync() {}

    @Override
    public void close() {
      finished.countDown();
    }
  }

  public void setTarget(Duration target) {
    targetNanos = target.toNanos();
  }

  public Sync beginSync() {
    Sync sync = new Sync();
    latestSync = sync;
    return sync;
  }

  /** Waits for the sync in progress, if it has exceeded the target. */
  void yieldToSync() {
    Sync sync = latestSync;
    if (sync != null && System.nanoTime() - sync.startNanos >= targetNanos) {
      Uninterruptibles.awaitUninterruptibly(sync.finished);
    }
  }
}
