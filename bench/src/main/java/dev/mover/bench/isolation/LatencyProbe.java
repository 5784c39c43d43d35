package dev.mover.bench.isolation;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Starts operations at a fixed rate, also while earlier ones run, and measures each from its
 * intended start.
 */
public final class LatencyProbe implements AutoCloseable {
  private static final long INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

  interface Operation {
    void run(int index) throws IOException;
  }

  public record Summary(long count, double p50Millis, double p99Millis, double maxMillis) {}

  private final Histogram latencyMicros = new ConcurrentHistogram(3);
  private final Thread thread;
  private volatile boolean isStopped;
  private volatile @Nullable IOException failure;

  LatencyProbe(Operation operation) {
    thread = Thread.ofPlatform().name("probe").daemon().start(() -> repeatOperation(operation));
  }

  /** Stops the probe, and throws if an operation failed. */
  Summary finish() throws IOException {
    close();
    if (failure != null) {
      throw new IOException("a neighbour's request failed: " + failure.getMessage(), failure);
    }
    return new Summary(
        latencyMicros.getTotalCount(),
        latencyMicros.getValueAtPercentile(50) / 1e3,
        latencyMicros.getValueAtPercentile(99) / 1e3,
        latencyMicros.getMaxValue() / 1e3);
  }

  @Override
  public void close() {
    isStopped = true;
    Uninterruptibles.joinUninterruptibly(thread);
  }

  private void repeatOperation(Operation operation) {
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      long firstNanos = System.nanoTime();
      for (int count = 0; !isStopped; count++) {
        int index = count;
        long startNanos = firstNanos + index * INTERVAL_NANOS;
        while (System.nanoTime() < startNanos) {
          LockSupport.parkNanos(startNanos - System.nanoTime());
        }
        executor.execute(
            () -> {
              try {
                operation.run(index);
                latencyMicros.recordValue((System.nanoTime() - startNanos) / 1000);
              } catch (IOException e) {
                failure = e;
              }
            });
      }
    }
  }
}
