package dev.mover.replication.append;

import dev.mover.replication.apply.Applier;
import dev.mover.replication.context.MemberContext;
import dev.mover.replication.store.LogStore;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Serves {@link dev.mover.replication.ReplicatedLog#requestErasure}. It discards no entry itself:
 * it has checkpoints taken until {@link LogRetention} may. Only {@link #requestErasure} is
 * thread-safe.
 */
public final class LogErasure {
  /** A checkpoint fails while a replica cannot be flushed. */
  private static final Duration CHECKPOINT_RETRY_DELAY = Duration.ofSeconds(15);

  private final AtomicBoolean isRequested = new AtomicBoolean();
  private long requiredIndex;
  private long nextCheckpointNanos;

  public void requestErasure() {
    isRequested.set(true);
  }

  /** Runs on the thread that compacts the log. */
  public void continueErasure(MemberContext context, Applier<?> applier) throws IOException {
    LogStore store = context.store();
    if (isRequested.getAndSet(false)) {
      context.lifecycle().writeLog(() -> requiredIndex = store.beginErasure());
      nextCheckpointNanos = System.nanoTime();
    }
    long index = Math.min(requiredIndex, store.getLastIndex());
    if (applier.getDurableIndex() < index
        && applier.getAppliedIndex() >= index
        && System.nanoTime() - nextCheckpointNanos >= 0) {
      applier.requestCheckpoint();
      nextCheckpointNanos = System.nanoTime() + CHECKPOINT_RETRY_DELAY.toNanos();
    }
  }
}
