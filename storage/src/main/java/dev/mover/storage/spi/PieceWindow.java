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
import java.util.function.BooleanSupplier;

/**
 * The pieces that one restore requests at a time. Thread-safe.
 *
 * <p>The window grows after each piece that took less than the target time and shrinks after any
 * other, so it settles at the transfer's rate multiplied by that time. The target exceeds the round
 * trip. More pieces would only wait in the senders' queues. Restores share a queue in proportion to
 * their windows, so one with many pieces left has a higher minimum, and a critical one the highest.
 */
public final class PieceWindow {
  private static final int MIN_SIZE = 2;
  private static final int INITIAL_SIZE = 4;
  private static final int MAX_SIZE = 128;
  private static final int MAX_MIN_SIZE = 8;
  private static final int CRITICAL_MIN_SIZE = 16;
  private static final int REMAINING_PIECES_PER_SLOT = 32;

  /** The window exceeds this only while pieces spend less time in queues than on their path. */
  private static final int SHORT_PATH_SIZE = 32;

  private static final long MIN_TARGET_NANOS = Duration.ofMillis(100).toNanos();

  /** A restore that starts behind the queue of others takes that queue for the round trip. */
  private static final long MAX_TARGET_NANOS = Duration.ofMillis(500).toNanos();

  private final BooleanSupplier isCritical;
  private int size = INITIAL_SIZE;
  private int runningCount;
  private long remainingCount;
  private long minDurationNanos = MAX_TARGET_NANOS;
  private final Monitor monitor = new Monitor();
  private final Monitor.Guard hasCapacity = monitor.newGuard(() -> runningCount < size);
  private final Monitor.Guard isEmpty = monitor.newGuard(() -> runningCount == 0);
  private final AtomicReference<Throwable> firstFailure = new AtomicReference<>();

  /** {@code pieceCount} may be an estimate. */
  public PieceWindow(long pieceCount, BooleanSupplier isCritical) {
    this.isCritical = isCritical;
    remainingCount = pieceCount;
  }

  /**
   * Runs {@code fetch} for each of {@code pieces}, and returns when none is running. They get their
   * memory in order, so a piece may wait for an earlier one. After a failure no further one starts.
   */
  public <T> void fetchAll(Iterator<T> pieces, ParallelTasks.Action<T> fetch) throws IOException {
    MemoryAccount account =
        MemoryBudget.PROCESS.getAccount(MemoryPool.TRANSFER_BUFFERS, RandomIds.generateId());
    try {
      while (pieces.hasNext() && awaitCapacity()) {
        T piece = pieces.next();
        MemoryReservation memory = account.reserve(SnapshotSource.PIECE_BYTES, Deadline.NONE);
        beginPiece();
        WorkerThreads.startTask(() -> runPiece(fetch, piece, memory));
      }
    } finally {
      monitor.enterWhenUninterruptibly(isEmpty);
      monitor.leave();
    }
    Throwable failure = firstFailure.get();
    if (failure != null) {
      Throwables.throwIfUnchecked(failure);
      throw (IOException) failure;
    }
  }

  /** Returns whether the round trip needs more pieces in flight than a short path ever gets. */
  public boolean isPathLong() {
    monitor.enter();
    try {
      return size > SHORT_PATH_SIZE * 3 / 2;
    } finally {
      monitor.leave();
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
    boolean grows =
        durationNanos < targetNanos
            && (size < SHORT_PATH_SIZE || durationNanos < 2 * minDurationNanos);
    remainingCount--;
    int minSize =
        isCritical.getAsBoolean()
            ? CRITICAL_MIN_SIZE
            : Math.clamp(remainingCount / REMAINING_PIECES_PER_SLOT, MIN_SIZE, MAX_MIN_SIZE);
    size = Math.clamp(size + (grows ? 1 : -1), minSize, MAX_SIZE);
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
