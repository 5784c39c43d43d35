package dev.mover.runtime.background;

import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The mean time for which background threads waited in the kernel's run queue before they ran. A
 * client's request waits as long at each of its dozens of thread switches.
 */
final class RunQueueDelay implements DelaySignal {
  private static final double TARGET_SECONDS = 0.0005;
  private static final int MIN_DISPATCH_COUNT = 8;
  private static final long MIN_SAMPLE_NANOS = Duration.ofMillis(50).toNanos();
  private static final long MAX_SAMPLE_NANOS = Duration.ofSeconds(1).toNanos();

  private record Reading(ThreadTimes times, long timeNanos) {}

  @SuppressWarnings("ThreadLocalUsage") // A process has one instance.
  private final ThreadLocal<@Nullable Reading> readings = new ThreadLocal<>();

  private long runQueueNanos;
  private long dispatchCount;

  synchronized void addSample(ThreadTimes times) {
    runQueueNanos += times.runQueueNanos();
    dispatchCount += times.dispatchCount();
  }

  /** Adds the current thread's times since an earlier call, if it is a platform thread. */
  void sampleCurrentThread(long nowNanos) {
    if (Thread.currentThread().isVirtual()) {
      return;
    }
    Reading previous = readings.get();
    if (previous == null || nowNanos - previous.timeNanos() >= MIN_SAMPLE_NANOS) {
      ThreadTimes times = ThreadTimes.readCurrentThread();
      readings.set(new Reading(times, nowNanos));
      if (previous != null && nowNanos - previous.timeNanos() < MAX_SAMPLE_NANOS) {
        addSample(times.minus(previous.times()));
      }
    }
  }

  @Override
  public synchronized Optional<Delay> finishInterval(double seconds, long nowNanos) {
    double meanSeconds = runQueueNanos / 1e9 / (double) Math.max(dispatchCount, MIN_DISPATCH_COUNT);
    runQueueNanos = 0;
    dispatchCount = 0;
    return Optional.of(new Delay(meanSeconds, TARGET_SECONDS, 0));
  }
}
