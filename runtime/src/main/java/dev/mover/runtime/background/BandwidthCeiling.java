package dev.mover.runtime.background;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.Comparator;
import java.util.Objects;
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
 * Flows take turns in proportion to their weights, so that one with many waiting requests does not
 * starve the others.
 */
public final class BandwidthCeiling {
  private static final double BURST_SECONDS = 0.1;

  /** A flow that repeats its request within this time after a timeout keeps its position. */
  private static final long RETRY_NANOS = Duration.ofMillis(100).toNanos();

  private static final class Flow {
    final Queue<Thread> waiters = new ArrayDeque<>();
    long lastWaitNanos;

    /** The time of its next turn, as in self-clocked fair queueing. */
    double turnTime;

    Flow(double turnTime) {
      this.turnTime = turnTime;
    }
  }

  private final LongSupplier nanoClock;

  /** Equal times of turns are served in this order. */
  private final SequencedMap<String, Flow> flows = new LinkedHashMap<>();

  private final Cache<String, Double> weights =
      CacheBuilder.newBuilder().expireAfterWrite(Duration.ofSeconds(10)).build();

  private double currentTurnTime;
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

  /** The weight returns to 1 unless it is renewed. */
  public synchronized void setWeight(String flowId, double weight) {
    weights.put(flowId, weight);
    Flow flow = flows.get(flowId);
    if (flow != null) {
      flow.turnTime = Math.min(flow.turnTime, computeNextTurnTime(flowId));
      notifyAll();
    }
  }

  /** Returns false, and charges nothing, if the work is not admitted within {@code timeout}. */
  public synchronized boolean tryCharge(String flowId, long byteCount, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = nanoClock.getAsLong() + timeout.toNanos();
    Flow flow = flows.computeIfAbsent(flowId, _ -> new Flow(computeNextTurnTime(flowId)));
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
      currentTurnTime = Math.max(currentTurnTime, flow.turnTime);
      flow.turnTime = computeNextTurnTime(flowId);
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

  private double computeNextTurnTime(String flowId) {
    return currentTurnTime + 1 / Objects.requireNonNullElse(weights.getIfPresent(flowId), 1.0);
  }

  private long computeDelayNanos() {
    refillBalance();
    flows
        .values()
        .removeIf(each -> each.waiters.isEmpty() && refillNanos - each.lastWaitNanos > RETRY_NANOS);
    Thread next =
        flows.values().stream()
            .filter(each -> !each.waiters.isEmpty())
            .min(Comparator.comparingDouble(each -> each.turnTime))
            .map(each -> each.waiters.element())
            .orElse(null);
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
