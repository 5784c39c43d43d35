package dev.mover.storage.transfer;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.protocol.CopyId;
import dev.mover.runtime.concurrent.WorkerThreads;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Long-running jobs that callers poll. A job outlives the call that started it, and callers with
 * the same key share it, so a retry or a second coordinator does not repeat the work.
 */
final class SharedJobs<J extends Runnable> {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration RESULT_RETENTION = Duration.ofSeconds(5);

  /** A job, and whether it had ended when the poll returned. */
  record Poll<J>(J job, boolean finished) {}

  private record Execution<J>(J job, CountDownLatch finished, CountDownLatch collected) {}

  private final Map<CopyId, Execution<J>> executions = new ConcurrentHashMap<>();

  /** Starts a job unless {@code id} has one, and waits up to a second. */
  Poll<J> pollJob(CopyId id, Supplier<J> factory) throws InterruptedException {
    Execution<J> execution = executions.computeIfAbsent(id, key -> startJob(id, factory.get()));
    boolean finished = execution.finished().await(POLL_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
    if (finished) {
      executions.remove(id, execution);
      execution.collected().countDown();
    }
    return new Poll<>(execution.job(), finished);
  }

  private Execution<J> startJob(CopyId id, J job) {
    Execution<J> execution = new Execution<>(job, new CountDownLatch(1), new CountDownLatch(1));
    WorkerThreads.startTask(
        () -> {
          try {
            job.run();
          } finally {
            execution.finished().countDown();
            if (!Uninterruptibles.awaitUninterruptibly(execution.collected(), RESULT_RETENTION)) {
              executions.remove(id, execution);
            }
          }
        });
    return execution;
  }
}
