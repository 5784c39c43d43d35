package dev.mover.runtime.concurrent;

import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.slf4j.LoggerFactory;

/**
 * Ends a deadlock of the virtual thread scheduler.
 *
 * <p>In JDK 25, a virtual thread keeps its carrier while it waits for a class to be loaded or
 * initialized. If all carriers wait for an initializer that needs a lock of an unmounted virtual
 * thread, no virtual thread runs again. Additional carriers let that thread release the lock.
 */
public final class CarrierWatchdog {
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
  private static final int GROWTH_FACTOR = 4;
  private static final int MAX_PARALLELISM = 1024;

  private CarrierWatchdog() {}

  public static void start() {
    Thread.ofPlatform().name("carrier-watchdog").daemon().start(CarrierWatchdog::runChecks);
  }

  /** Returns once a new virtual thread has run, with the original parallelism. */
  static void checkScheduler() {
    CountDownLatch probe = new CountDownLatch(1);
    Thread.startVirtualThread(probe::countDown);
    if (Uninterruptibles.awaitUninterruptibly(probe, PROBE_TIMEOUT)) {
      return;
    }
    VirtualThreadSchedulerMXBean scheduler =
        ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    int parallelism = scheduler.getParallelism();
    do {
      addCarriers(scheduler, probe);
    } while (!Uninterruptibles.awaitUninterruptibly(probe, PROBE_TIMEOUT));
    scheduler.setParallelism(parallelism);
    // A static logger would delay the start of every command.
    LoggerFactory.getLogger(CarrierWatchdog.class)
        .warn(
            "All {} carrier threads were occupied for over {} s",
            parallelism,
            PROBE_TIMEOUT.toSeconds());
  }

  private static void runChecks() {
    while (true) {
      Uninterruptibles.sleepUninterruptibly(PROBE_INTERVAL);
      checkScheduler();
    }
  }

  private static void addCarriers(VirtualThreadSchedulerMXBean scheduler, CountDownLatch probe) {
    int parallelism = scheduler.getParallelism();
    if (parallelism >= MAX_PARALLELISM) {
      return;
    }
    scheduler.setParallelism(Math.min(GROWTH_FACTOR * parallelism, MAX_PARALLELISM));
    // ForkJoinPool starts a worker only for a task that finds its queue empty or fills it.
    while (scheduler.getPoolSize() <= parallelism && probe.getCount() > 0) {
      Thread.startVirtualThread(probe::countDown);
    }
  }
}
