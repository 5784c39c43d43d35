package dev.mover.storage.spi;

import com.google.common.util.concurrent.Monitor;
import dev.mover.runtime.concurrent.ParallelTasks;
import java.io.IOException;
import java.time.Duration;
import java.util.Iterator;

/**
 * The number of pieces that one restore requests at a time. Each request takes a connection, and
 * beyond what keeps the senders busy it only waits in their queues. The window therefore grows only
 * after a piece that did not wait long. Thread-safe.
 */
public final class PieceWindow {
  private static final int MIN_SIZE = 2;
  private static final int MAX_SIZE = 16;
  private static final long TARGET_NANOS = Duration.ofMillis(100).toNanos();

  private int size = MIN_SIZE;
  private int runningCount;
  private long minDurationNanos = Long.MAX_VALUE / 4;
  private final Monitor monitor = new Monitor(/* fair= */ true);
  private final Monitor.Guard hasCapacity = monitor.newGuard(() -> runningCount < size);

  PieceWindow() {}

  /** Runs {@code fetch} for each of {@code pieces}, which hold about {@code totalBytes}. */
  public static <T> void fetchAll(
      Iterator<T> pieces, long totalBytes, ParallelTasks.Action<T> fetch) throws IOException {
    PieceWindow window = new PieceWindow();
    ParallelTasks.runAll(
        pieces,
        Math.clamp(Math.ceilDiv(totalBytes, 4 * SnapshotSource.PIECE_BYTES), 1, MAX_SIZE),
        piece -> {
          window.beginPiece();
          long startNanos = System.nanoTime();
          try {
            fetch.run(piece);
          } finally {
            window.endPiece(System.nanoTime() - startNanos);
          }
        });
  }

  int getSize() {
    return size;
  }

  void beginPiece() {
    monitor.enterWhenUninterruptibly(hasCapacity);
    runningCount++;
    monitor.leave();
  }

  void endPiece(long durationNanos) {
    monitor.enter();
    runningCount--;
    minDurationNanos = Math.min(minDurationNanos, durationNanos);
    // Between distant sites, even a piece that does not wait takes longer than the target.
    long targetNanos = Math.max(TARGET_NANOS, minDurationNanos * 3 / 2);
    size = Math.clamp(size + (durationNanos < targetNanos ? 1 : -1), MIN_SIZE, MAX_SIZE);
    monitor.leave();
  }
}
