package dev.mover.runtime.concurrent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Throwables;
import dev.mover.runtime.failure.ThreadFailures;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import org.junit.jupiter.api.Test;

final class ThreadFailuresTest {
  private final OutOfMemoryError startFailure =
      new OutOfMemoryError("injected thread start failure");
  private final RuntimeException taskFailure = new IllegalStateException("injected task failure");
  private final List<Throwable> haltCauses = new CopyOnWriteArrayList<>();
  private final WorkerThreads.Pool failingPool =
      new WorkerThreads.Pool(
          0,
          1,
          1,
          new SynchronousQueue<>(),
          _ -> {
            throw startFailure;
          });

  @Test
  void aFailedThreadStartHaltsEvenIfAFutureCatchesTheError() throws InterruptedException {
    FutureTask<Boolean> caller = new FutureTask<>(() -> failingPool.execute(() -> {}), true);
    runOnNodeThread(caller);

    assertThatThrownBy(caller::get).hasCause(startFailure);
    assertThat(haltCauses).containsExactly(startFailure);
  }

  @Test
  void anOptionalTaskIsRejectedWithoutAHalt() throws InterruptedException {
    FutureTask<Boolean> caller =
        new FutureTask<>(() -> failingPool.executeOptionalTask(() -> {}), true);
    runOnNodeThread(caller);

    assertThatThrownBy(caller::get).hasCauseInstanceOf(RejectedExecutionException.class);
    assertThat(haltCauses).isEmpty();
  }

  @Test
  void anUncaughtOutOfMemoryErrorHalts() throws InterruptedException {
    runOnNodeThread(
        () -> {
          throw startFailure;
        });

    assertThat(haltCauses).containsExactly(startFailure);
  }

  @Test
  void aFailedCriticalTaskHalts() throws InterruptedException {
    runOnNodeThread(
        ThreadFailures.wrapCriticalTask(
            () -> {
              throw taskFailure;
            }));

    assertThat(haltCauses).containsExactly(taskFailure);
  }

  @Test
  void aFailedRequestDoesNotHalt() throws InterruptedException {
    runOnNodeThread(
        () -> {
          throw taskFailure;
        });
    runOnNodeThread(
        () -> {
          throw new StackOverflowError("injected");
        });

    assertThat(haltCauses).isEmpty();
  }

  private void runOnNodeThread(Runnable task) throws InterruptedException {
    Thread.ofVirtual()
        .uncaughtExceptionHandler(
            ThreadFailures.createHandler(
                (_, cause) -> haltCauses.add(Throwables.getRootCause(cause))))
        .start(task)
        .join();
  }
}
