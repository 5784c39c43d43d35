package dev.mover.runtime.background;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * An operator's limit on the bytes of a group of transfers. Thread-safe.
 *
 * <p>Work is admitted while the balance is not negative, and is charged its estimated size at once.
 * The admitted bytes therefore exceed the rate by at most one charge and {@link #BURST_SECONDS}.
 * Flows take turns, so that one with many waiting requests does not starve the others.
 */
public final class BandwidthCeiling {
  private static final double BURST_SECONDS = 0.1;

  /** A flow that repeats its request within this time after a timeout keeps its position. */
  private static final long RETRY_NANOS = Duration.ofMillis(100).toNanos();

  private static final class Flow {
    final Queue<Thread> waiters = new ArrayDeque<>();
    long lastWaitNanos;
  }

  private final LongSupplier nanoClock;

  /** In the order of their turns. */
  private final SequencedMap<String, Flow> flows = new LinkedHashMap<>();

  private long bytesPerSecond;
  private double balanceBytes;
  private long refillNanos;

  BandwidthCeiling(long bytesPerSecond, LongSupplier nanoClock) {
    this.bytesPerSecond = bytesPerSecond;
    this.nanoClock = nanoClock;
    refillNanos = nanoClock.getAsLong();
  }

  /** 0 is unlimited. */
  public synchronized void setRate(long newBytesPerSecond) {
    if (newBytesPerSecond != bytesPerSecond) {
      refillBalance();
      bytesPerSecond = newBytesPerSecond;
      notifyAll();
    }
  }

  /** Returns false, and charges nothing, if the work is not admitted within {@code timeout}. */
  public synchronized boolean tryCharge(String flowId, long byteCount, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = nanoClock.getAsLong() + timeout.toNanos();
    Flow flow = flows.computeIfAbsent(flowId, _ -> new Flow());
    flow.waiters.add(Thread.currentThread());
    try {
      for (long delayNanos; (delayNanos = computeDelayNanos()) > 0; ) {
        long remainingNanos = deadlineNanos - nanoClock.getAsLong();
        if (remainingNanos <= 0) {
          return false;
        }
        TimeUnit.NANOSECONDS.timedWait(this, Math.min(delayNanos, remainingNanos));
      }
      balanceBytes -= (double) byteCount;
      flows.remove(flowId);
      if (flow.waiters.size() > 1) {
        flows.putLast(flowId, flow);
      }
      return true;
    } finally {
      flow.waiters.remove(Thread.currentThread());
      flow.lastWaitNanos = nanoClock.getAsLong();
      notifyAll();
    }
  }

  /** Charges without waiting. A negative {@code byteCount} refunds part of an estimate. */
  public synchronized void correctCharge(long byteCount) {
    refillBalance();
    balanceBytes -= (double) byteCount;
    notifyAll();
  }

  private long computeDelayNanos() {
    refillBalance();
    flows
        .values()
        .removeIf(each -> each.waiters.isEmpty() && refillNanos - each.lastWaitNanos > RETRY_NANOS);
    Thread next =
        flows.values().stream().flatMap(each -> each.waiters.stream()).findFirst().orElse(null);
    if (!Thread.currentThread().equals(next)) {
      return Long.MAX_VALUE;
    }
    return balanceBytes >= 0 ? 0 : (long) Math.ceil(-balanceBytes * 1e9 / (double) bytesPerSecond);
  }

  private void refillBalance() {
    long nowNanos = nanoClock.getAsLong();
    double rate = (double) bytesPerSecond;
    balanceBytes =
        bytesPerSecond == 0
            ? 0
            : Math.min(balanceBytes + rate * (nowNanos - refillNanos) / 1e9, rate * BURST_SECONDS);
    refillNanos = nowNanos;
  }
}
