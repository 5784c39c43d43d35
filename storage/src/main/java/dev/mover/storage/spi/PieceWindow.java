package dev.mover.storage.spi;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Monitor;
import dev.mover.runtime.RandomIds;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.concurrent.WorkerThreads;
import dev.mover.runtime.memory.MemoryAccount;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.runtime.memory.MemoryReservation;
import dev.mover.runtime.time.Deadline;
import java.io.IOException;
import java.time.Duration;
import java.util.Iterator;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The pieces that one restore requests at a time. Thread-safe.
 *
 * <p>The window grows after each piece that took less than the target time and shrinks after any
 * other, so it settles at the transfer's rate multiplied by that time. The target exceeds the round
 * trip. More pieces would only wait in the senders' queues.
 */
public final class PieceWindow {
  private static final int MIN_SIZE = 2;
  private static final int INITIAL_SIZE = 4;
  private static final int MAX_SIZE = 128;
  private static final long MIN_TARGET_NANOS = Duration.ofMillis(100).toNanos();

  /** A restore that starts behind the queue of others takes that queue for the round trip. */
  private static final long MAX_TARGET_NANOS = Duration.ofMillis(500).toNanos();

  private int size = INITIAL_SIZE;
  private int runningCount;
  private long minDurationNanos = MAX_TARGET_NANOS;
  private final Monitor monitor = new Monitor();
  private final Monitor.Guard hasCapacity = monitor.newGuard(() -> runningCount < size);
  private final Monitor.Guard isEmpty = monitor.newGuard(() -> runningCount == 0);
  private final AtomicReference<Throwable> firstFailure = new AtomicReference<>();

  PieceWindow() {}

  /**
   * Runs {@code fetch} for each of {@code pieces}, and returns when none is running. They get their
   * memory in order, so a piece may wait for an earlier one. After a failure no further one starts.
   */
  public static <T> void fetchAll(Iterator<T> pieces, ParallelTasks.Action<T> fetch)
      throws IOException {
    PieceWindow window = new PieceWindow();
    MemoryAccount account =
        MemoryBudget.PROCESS.getAccount(MemoryPool.TRANSFER_BUFFERS, RandomIds.generateId());
    try {
      while (pieces.hasNext() && window.awaitCapacity()) {
        T piece = pieces.next();
        MemoryReservation memory = account.reserve(SnapshotSource.PIECE_BYTES, Deadline.NONE);
        window.beginPiece();
        WorkerThreads.startTask(() -> window.runPiece(fetch, piece, memory));
      }
    } finally {
      window.monitor.enterWhenUninterruptibly(window.isEmpty);
      window.monitor.leave();
    }
    Throwable failure = window.firstFailure.get();
    if (failure != null) {
      Throwables.throwIfUnchecked(failure);
      throw (IOException) failure;
    }
  }

  int getSize() {
    return size;
  }

  void beginPiece() {
    monitor.enter();
    runningCount++;
    monitor.leave();
  }

  void endPiece(long durationNanos) {
    monitor.enter();
    runningCount--;
    minDurationNanos = Math.min(minDurationNanos, durationNanos);
    long targetNanos = Math.clamp(minDurationNanos * 3 / 2, MIN_TARGET_NANOS, MAX_TARGET_NANOS);
    size = Math.clamp(size + (durationNanos < targetNanos ? 1 : -1), MIN_SIZE, MAX_SIZE);
    monitor.leave();
  }

  /** Returns false if a piece has failed. */
  private boolean awaitCapacity() {
    monitor.enterWhenUninterruptibly(hasCapacity);
    monitor.leave();
    return firstFailure.get() == null;
  }

  private <T> void runPiece(ParallelTasks.Action<T> fetch, T piece, MemoryReservation memory) {
    long startNanos = System.nanoTime();
    try (memory) {
      fetch.run(piece);
    } catch (IOException | RuntimeException | Error e) {
      firstFailure.compareAndSet(null, e);
    } finally {
      endPiece(System.nanoTime() - startNanos);
    }
  }
}
