package dev.mover.git.pack.receive;

import com.google.common.math.LongMath;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.storage.spi.ProgressListener;
import java.io.IOException;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;

/**
 * Validates large packs a few at a time, in the order of their arrival. Sharing the processors
 * instead would make each as slow as the last, and delay the small pushes. Packs wait only for
 * those of a similar size. A waiting pack holds no working memory. Thread-safe.
 */
final class ValidationQueue {
  /** Each validation has one thread of its own, and uses those of the {@link HashPipeline}. */
  static final ValidationQueue PROCESS =
      new ValidationQueue(Math.max(1, Runtime.getRuntime().availableProcessors() / 2));

  static final long MIN_QUEUED_BYTES = 4 << 20;

  /** The sizes in one queue differ by less than 2 to this power. */
  private static final int SIZE_CLASS_BITS = 4;

  private static final Duration PROGRESS_INTERVAL = Duration.ofMillis(100);

  /** The right to validate one pack. */
  interface Permit extends AutoCloseable {
    @Override
    void close();
  }

  private final int concurrency;

  /** The first {@link #concurrency} latches of each list are open. Guarded by the monitor. */
  private final Map<Integer, List<CountDownLatch>> latchesBySizeClass = new HashMap<>();

  ValidationQueue(int concurrency) {
    this.concurrency = concurrency;
  }

  /** An exception of {@code listener}, which is called during the wait, ends it. */
  Permit acquirePermit(long packBytes, ProgressListener listener) throws IOException {
    if (packBytes < MIN_QUEUED_BYTES) {
      return () -> {};
    }
    int sizeClass =
        LongMath.log2(packBytes / MIN_QUEUED_BYTES, RoundingMode.FLOOR) / SIZE_CLASS_BITS;
    CountDownLatch latch = new CountDownLatch(1);
    addLatch(sizeClass, latch);
    try {
      while (!Uninterruptibles.awaitUninterruptibly(latch, PROGRESS_INTERVAL)) {
        listener.reportProgress();
      }
    } catch (IOException | RuntimeException e) {
      removeLatch(sizeClass, latch);
      throw e;
    }
    return () -> removeLatch(sizeClass, latch);
  }

  private synchronized void addLatch(int sizeClass, CountDownLatch latch) {
    getLatches(sizeClass).add(latch);
    openLatches(sizeClass);
  }

  private synchronized void removeLatch(int sizeClass, CountDownLatch latch) {
    getLatches(sizeClass).remove(latch);
    openLatches(sizeClass);
  }

  private void openLatches(int sizeClass) {
    getLatches(sizeClass).stream().limit(concurrency).forEach(CountDownLatch::countDown);
  }

  private List<CountDownLatch> getLatches(int sizeClass) {
    return latchesBySizeClass.computeIfAbsent(sizeClass, _ -> new ArrayList<>());
  }
}
