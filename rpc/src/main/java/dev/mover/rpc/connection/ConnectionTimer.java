package dev.mover.rpc.connection;

import dev.mover.runtime.failure.ThreadFailures;
import java.io.Closeable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Runs a task once per {@link Connection#TIMER_INTERVAL} on a platform thread. Virtual threads are
 * not preempted, so CPU-bound handlers could delay a virtual timer until peers time out.
 */
public final class ConnectionTimer implements Closeable {
  private final ScheduledExecutorService executor;
  private final Future<?> schedule;

  public ConnectionTimer(String threadName, Runnable task) {
    executor =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name(threadName).daemon().factory());
    long intervalMillis = Connection.TIMER_INTERVAL.toMillis();
    schedule =
        executor.scheduleWithFixedDelay(
            ThreadFailures.wrapCriticalTask(task),
            intervalMillis,
            intervalMillis,
            TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    schedule.cancel(false);
    executor.shutdown();
  }
}
