package dev.mover.replication.context;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.rpc.RpcException;
import dev.mover.runtime.failure.ThreadFailures;
import java.io.IOException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;

/** Whether a member still runs. After a halt or a close it sends and applies nothing. */
public final class Lifecycle {
  public interface IoAction {
    void run() throws IOException;
  }

  private final BiConsumer<String, Throwable> haltHandler;
  private final AtomicBoolean stopped = new AtomicBoolean();
  private final Thread.UncaughtExceptionHandler threadFailureHandler =
      ThreadFailures.createHaltingHandler(this::halt);

  public Lifecycle(BiConsumer<String, Throwable> haltHandler) {
    this.haltHandler = haltHandler;
  }

  public boolean isStopped() {
    return stopped.get();
  }

  public void stop() {
    stopped.set(true);
  }

  public void checkRunning() throws RpcException {
    if (isStopped()) {
      throw new RpcException(RpcException.Status.UNAVAILABLE, "the member has stopped");
    }
  }

  /** Halts the process, unless the failure follows a close. */
  public void halt(String message, Throwable cause) {
    if (!stopped.getAndSet(true)) {
      haltHandler.accept(message, cause);
    }
  }

  /** Runs a change of the log store, and halts if it fails: MicroRaft would only log that. */
  public void writeLog(IoAction action) {
    try {
      action.run();
    } catch (IOException | RuntimeException e) {
      halt("cannot write the Raft log", e);
      throw new IllegalStateException("the member has stopped", e);
    }
  }

  /**
   * Returns a factory of threads that halt on an uncaught failure. They are platform threads, since
   * virtual threads are not preempted and CPU-bound ones would delay heartbeats.
   */
  public ThreadFactory createThreadFactory(String name) {
    return Thread.ofPlatform()
        .name(name)
        .daemon()
        .uncaughtExceptionHandler(threadFailureHandler)
        .factory();
  }

  @CanIgnoreReturnValue
  public Thread startThread(String name, IoAction action) {
    Thread thread =
        createThreadFactory(name)
            .newThread(
                () -> {
                  try {
                    action.run();
                  } catch (IOException e) {
                    threadFailureHandler.uncaughtException(Thread.currentThread(), e);
                  }
                });
    try {
      thread.start();
    } catch (OutOfMemoryError e) {
      halt("cannot start thread " + name, e);
      throw e;
    }
    return thread;
  }
}
