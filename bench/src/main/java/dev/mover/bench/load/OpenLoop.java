package dev.mover.bench.load;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.runtime.concurrent.WorkerThreads;
import java.time.Duration;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;

/**
 * Starts operations at Poisson arrival times, whether or not earlier ones have completed. Latency
 * runs from the intended start, so a stall of the server or of this process is not omitted.
 */
public final class OpenLoop implements AutoCloseable {
  /** An arrival beyond this limit is not sent, and is counted as failed. */
  static final int MAX_OUTSTANDING_OPERATIONS = 10_000;

  /**
   * All loops start their due operations at multiples of this, which saves thread wake-ups. The
   * delay counts toward the measured latency.
   */
  private static final long TICK_NANOS = Duration.ofMillis(1).toNanos();

  /**
   * A response wakes one platform thread, but a poller and a carrier for a virtual thread, so only
   * a backlog beyond this count uses virtual threads.
   */
  private static final int MAX_PLATFORM_OPERATIONS = 128;

  private static final long MAX_PARK_NANOS = Duration.ofMillis(50).toNanos();

  /** An operation and the categories that it is recorded under. */
  public record Arrival(Set<OperationKind> kinds, MeasurementWindow.Operation operation) {}

  /** Creates the operation that is due {@code offsetNanos} after the start of the loop. */
  public interface ArrivalFactory {
    Arrival createArrival(RandomGenerator random, long offsetNanos);
  }

  private final Semaphore permits = new Semaphore(MAX_OUTSTANDING_OPERATIONS);
  private final long rampNanos;
  private final Timeline timeline;
  private final Thread scheduler;
  private volatile boolean stopped;

  /** Starts the loop. The sequence of operations depends only on {@code seed}. */
  public OpenLoop(double ratePerSecond, long seed, Timeline timeline, ArrivalFactory factory) {
    this(ratePerSecond, Duration.ZERO, seed, timeline, factory);
  }

  /** The rate rises linearly from a twentieth during {@code rampDuration}. */
  OpenLoop(
      double ratePerSecond,
      Duration rampDuration,
      long seed,
      Timeline timeline,
      ArrivalFactory factory) {
    this.rampNanos = rampDuration.toNanos();
    this.timeline = timeline;
    scheduler =
        Thread.ofPlatform()
            .name("open-loop")
            .daemon()
            .start(() -> scheduleArrivals(ratePerSecond, new SplittableRandom(seed), factory));
  }

  void stopArrivals() {
    stopped = true;
  }

  /** Stops the arrivals and waits for the outstanding operations. */
  @Override
  public void close() {
    stopArrivals();
    Uninterruptibles.joinUninterruptibly(scheduler);
    permits.acquireUninterruptibly(MAX_OUTSTANDING_OPERATIONS);
    permits.release(MAX_OUTSTANDING_OPERATIONS);
  }

  private void scheduleArrivals(
      double ratePerSecond, RandomGenerator random, ArrivalFactory factory) {
    long startNanos = System.nanoTime();
    long offsetNanos = 0;
    while (!stopped && ratePerSecond > 0) {
      long delayNanos = startNanos + offsetNanos - System.nanoTime();
      if (delayNanos > 0) {
        long tickDelayNanos = Math.floorMod(-(startNanos + offsetNanos), TICK_NANOS);
        LockSupport.parkNanos(Math.min(delayNanos + tickDelayNanos, MAX_PARK_NANOS));
      } else {
        startOperation(startNanos + offsetNanos, factory.createArrival(random, offsetNanos));
        double rateFraction =
            offsetNanos < rampNanos ? Math.max(0.05, (double) offsetNanos / rampNanos) : 1;
        offsetNanos += Math.round(random.nextExponential() * 1e9 / (ratePerSecond * rateFraction));
      }
    }
  }

  private void startOperation(long intendedStartNanos, Arrival arrival) {
    MeasurementWindow window = timeline.getWindow();
    if (!permits.tryAcquire()) {
      window.recordUnsentOperation(arrival.kinds());
      return;
    }
    Runnable task =
        () -> {
          try {
            window.measureOperation(intendedStartNanos, arrival.kinds(), arrival.operation());
          } finally {
            permits.release();
          }
        };
    if (MAX_OUTSTANDING_OPERATIONS - permits.availablePermits() <= MAX_PLATFORM_OPERATIONS) {
      WorkerThreads.startTask(task);
    } else {
      Thread.startVirtualThread(task);
    }
  }
}
