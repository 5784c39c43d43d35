package dev.mover.gateway.http;

import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.util.thread.QueuedThreadPool;

/** Jetty's selector and acceptor threads. No request blocks on one of them. */
final class HttpThreadPool extends QueuedThreadPool {
  /** These accept, open and close connections. */
  private static final int MAX_AUXILIARY_THREADS = 8;

  private static final int MIN_AUXILIARY_THREADS = 2;

  HttpThreadPool(int selectorCount) {
    super(selectorCount + MAX_AUXILIARY_THREADS, selectorCount + MIN_AUXILIARY_THREADS);
    setName("http");
    setReservedThreads(0);
  }

  /**
   * After an asynchronous response, Jetty submits the connection to read its next request. That
   * never blocks, so the caller runs it, which saves a thread wake-up.
   */
  @Override
  public void execute(Runnable task) {
    if (task instanceof Connection) {
      task.run();
    } else {
      super.execute(task);
    }
  }
}
