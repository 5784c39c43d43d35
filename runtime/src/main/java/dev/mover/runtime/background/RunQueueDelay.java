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

  /** Beside idle processors, short waits come from a hypervisor and not from other threads. */
  private static final double IDLE_HOST_TARGET_SECONDS = 0.004;

  private static final double MIN_IDLE_FRACTION = 0.2;
  private static final double RECENT_SECONDS = 1;
  private static final int MIN_DISPATCH_COUNT = 8;
  private static final long MIN_SAMPLE_NANOS = Duration.ofMillis(50).toNanos();
  private static final long MAX_SAMPLE_NANOS = Duration.ofSeconds(1).toNanos();

  private record Reading(ThreadTimes times, long timeNanos) {}

  @SuppressWarnings("ThreadLocalUsage") // A process has one instance.
  private final ThreadLocal<@Nullable Reading> readings = new ThreadLocal<>();

  private final UsageCounter hostCounter;

  /** The host's idle time and total time at the start of the interval. */
  private final long[] hostTimes = new long[2];

  private long runQueueNanos;
  private long dispatchCount;
  private volatile double recentSeconds;

  RunQueueDelay(UsageCounter hostCounter) {
    this.hostCounter = hostCounter;
  }

  /** Returns the mean wait during about the last second. */
  double getRecentSeconds() {
    return recentSeconds;
  }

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
    recentSeconds =
        meanSeconds + (recentSeconds - meanSeconds) * Math.exp(-seconds / RECENT_SECONDS);
    runQueueNanos = 0;
    dispatchCount = 0;
    long[] previous = hostTimes.clone();
    hostCounter.readTotals(hostTimes);
    boolean isHostIdle =
        hostTimes[0] - previous[0] > MIN_IDLE_FRACTION * (hostTimes[1] - previous[1]);
    return Optional.of(
        new Delay(meanSeconds, isHostIdle ? IDLE_HOST_TARGET_SECONDS : TARGET_SECONDS, 0));
  }
}
