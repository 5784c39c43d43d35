package dev.mover.runtime.failure;

import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which failures of a thread halt a node. A node that has lost a critical thread would stay
 * alive without serving, so its supervisor would never restart it.
 *
 * <p>Failures go through the uncaught exception handler, so a process that is not a node only
 * prints them.
 */
public final class ThreadFailures {
  private static final Logger LOG = LoggerFactory.getLogger(ThreadFailures.class);

  private static final class FatalError extends Error {
    private static final long serialVersionUID = 1;

    FatalError(Throwable cause) {
      super(cause);
    }
  }

  private ThreadFailures() {}

  /**
   * Returns a node's uncaught exception handler. It calls {@code haltHandler} for a reported
   * failure, and for an {@link OutOfMemoryError}, because {@code -XX:+ExitOnOutOfMemoryError}
   * ignores a failed thread start. Any other failure ends one request or job, and is logged.
   */
  public static Thread.UncaughtExceptionHandler createHandler(
      BiConsumer<String, Throwable> haltHandler) {
    Thread.UncaughtExceptionHandler haltingHandler = createHaltingHandler(haltHandler);
    return (thread, failure) -> {
      if (failure instanceof FatalError || failure instanceof OutOfMemoryError) {
        haltingHandler.uncaughtException(thread, failure);
      } else {
        LOG.error("Uncaught exception in {}", thread, failure);
      }
    };
  }

  /** Returns the handler of a critical thread, which calls {@code haltHandler} for any failure. */
  public static Thread.UncaughtExceptionHandler createHaltingHandler(
      BiConsumer<String, Throwable> haltHandler) {
    return (thread, failure) ->
        haltHandler.accept("thread " + thread.getName() + " failed", failure);
  }

  /** Returns a task that runs {@code task}, and halts the node if it throws. */
  public static Runnable wrapCriticalTask(Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        reportFatalFailure(e);
      }
    };
  }

  /** Halts the node. Unlike a thrown error, this cannot be absorbed by a future or a library. */
  public static void reportFatalFailure(Throwable failure) {
    Thread thread = Thread.currentThread();
    thread.getUncaughtExceptionHandler().uncaughtException(thread, new FatalError(failure));
  }
}
