package dev.mover.storage.replica;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.protocol.CopyId;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/**
 * The lock of one replica's files. Users of the store share it; closing, renaming and restoring
 * hold it exclusively. Unlike a {@code ReadWriteLock}, it may be released by any thread.
 */
final class ReplicaLock {
  private static final int ALL_PERMITS = Integer.MAX_VALUE;
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  interface Action {
    void run() throws IOException;
  }

  private final Semaphore permits = new Semaphore(ALL_PERMITS, true);
  private final CopyId id;

  ReplicaLock(CopyId id) {
    this.id = id;
  }

  void acquireShared() throws ReplicaUnavailableException {
    acquirePermits(1, "it is being restored");
  }

  /** Succeeds even if other threads are waiting, unless the lock is held exclusively. */
  boolean tryAcquireShared() {
    return permits.tryAcquire();
  }

  void releaseShared() {
    permits.release();
  }

  boolean hasQueuedThreads() {
    return permits.hasQueuedThreads();
  }

  /** On a timeout, throws {@link ReplicaUnavailableException} with {@code timeoutReason}. */
  void runExclusively(String timeoutReason, Action action) throws IOException {
    acquirePermits(ALL_PERMITS, timeoutReason);
    try {
      action.run();
    } finally {
      permits.release(ALL_PERMITS);
    }
  }

  /** Returns false if any thread holds the lock. */
  boolean tryAcquireExclusive() {
    return permits.tryAcquire(ALL_PERMITS);
  }

  void releaseExclusive() {
    permits.release(ALL_PERMITS);
  }

  /** Skips {@code action} if any thread holds the lock. */
  void tryRunExclusively(Runnable action) {
    if (permits.tryAcquire(ALL_PERMITS)) {
      try {
        action.run();
      } finally {
        permits.release(ALL_PERMITS);
      }
    }
  }

  private void acquirePermits(int count, String timeoutReason) throws ReplicaUnavailableException {
    if (!Uninterruptibles.tryAcquireUninterruptibly(permits, count, TIMEOUT)) {
      throw new ReplicaUnavailableException(id, timeoutReason);
    }
  }
}
