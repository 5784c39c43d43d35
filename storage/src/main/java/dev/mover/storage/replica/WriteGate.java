package dev.mover.storage.replica;

import com.google.common.util.concurrent.Monitor;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import java.time.Duration;

/**
 * Pauses the writes to one copy in its leader's memory, so that none comes between a remainder and
 * its Seal.
 *
 * <p>Safety does not depend on the gate. If it times out or the leader changes, a write raises the
 * version, Seal is rejected, and the move continues with Pause. Thread-safe.
 */
public final class WriteGate {
  private final Monitor monitor = new Monitor();
  private volatile boolean closed;
  private long moveEpoch;
  private long deadlineNanos;
  private int batchCount;

  /** Waits until the gate is open or has timed out. {@link #endBatch} must follow. */
  public void beginBatch() {
    monitor.enter();
    try {
      if (closed) {
        var _ = monitor.waitForUninterruptibly(monitor.newGuard(() -> !closed), getRemainingTime());
        closed = false;
      }
      batchCount++;
    } finally {
      monitor.leave();
    }
  }

  /** Records that a batch was applied or has failed. */
  public void endBatch() {
    monitor.enter();
    try {
      batchCount--;
    } finally {
      monitor.leave();
    }
  }

  /**
   * Blocks new batches for at most {@code timeout}, and waits for those in progress.
   *
   * @return false if the move with {@code epoch} has closed the gate before, so that a move that
   *     fails repeatedly delays the writers once
   */
  public boolean tryClose(long epoch, Duration timeout) {
    monitor.enter();
    try {
      if (epoch <= moveEpoch) {
        return false;
      }
      moveEpoch = epoch;
      deadlineNanos = System.nanoTime() + timeout.toNanos();
      closed = true;
      var _ = monitor.waitForUninterruptibly(monitor.newGuard(() -> batchCount == 0), timeout);
      return true;
    } finally {
      monitor.leave();
    }
  }

  /** Releases the blocked batches. */
  public void open() {
    monitor.enter();
    try {
      closed = false;
    } finally {
      monitor.leave();
    }
  }

  /** Opens the gate if {@code record} is the result of Seal, Pause or Abort. */
  void acceptRecord(CopyRecord record) {
    if (closed && (record.getState() != CopyState.ACTIVE || record.getPinEpoch() == 0)) {
      open();
    }
  }

  private Duration getRemainingTime() {
    return Duration.ofNanos(deadlineNanos - System.nanoTime());
  }
}
