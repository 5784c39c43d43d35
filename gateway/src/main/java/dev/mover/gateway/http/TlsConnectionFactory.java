package dev.mover.gateway.http;

import dev.mover.runtime.concurrent.WorkerThreads;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLEngine;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.ssl.SslConnection;
import org.eclipse.jetty.io.ssl.SslHandshakeListener;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.util.ssl.SslContextFactory;

/**
 * Creates TLS connections whose handshakes run on a thread pool. A handshake costs as much CPU time
 * as ten requests, and would delay every other connection of its selector.
 */
final class TlsConnectionFactory extends SslConnectionFactory {
  private static final int THREAD_COUNT = Runtime.getRuntime().availableProcessors();
  private static final long QUEUE_POLL_INTERVAL_NANOS = 10_000_000;

  /** No connection is accepted while this many tasks wait for a thread. */
  static final int MAX_QUEUED_TASKS = 32 * THREAD_COUNT;

  /** A connection has at most one queued task, so the connection limit bounds the queue. */
  private final ThreadPoolExecutor handshakeExecutor =
      WorkerThreads.createBoundedExecutor("tls-handshake", THREAD_COUNT);

  TlsConnectionFactory(SslContextFactory.Server contextFactory, String nextProtocol) {
    super(contextFactory, nextProtocol);
  }

  /**
   * Blocks until the queue is below {@link #MAX_QUEUED_TASKS} or the thread is interrupted. A
   * handshake that waits for its client has no task, so slow clients cannot cause this wait.
   */
  void awaitQueueCapacity() {
    while (handshakeExecutor.getQueue().size() >= MAX_QUEUED_TASKS
        && !Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(QUEUE_POLL_INTERVAL_NANOS);
    }
  }

  @Override
  protected SslConnection newSslConnection(
      Connector connector, EndPoint endPoint, SSLEngine engine) {
    TlsConnection connection = new TlsConnection(connector, endPoint, engine);
    connection.addHandshakeListener(connection);
    return connection;
  }

  private final class TlsConnection extends SslConnection implements SslHandshakeListener {
    private final AtomicInteger pendingTaskCount = new AtomicInteger();
    private volatile boolean established;

    TlsConnection(Connector connector, EndPoint endPoint, SSLEngine engine) {
      super(
          connector.getByteBufferPool(),
          connector.getExecutor(),
          TlsConnectionFactory.this.getSslContextFactory(),
          endPoint,
          engine);
    }

    @Override
    public void handshakeSucceeded(Event event) {
      established = true;
    }

    @Override
    public void onFillable() {
      if (established) {
        super.onFillable();
      } else {
        pendingTaskCount.incrementAndGet();
        handshakeExecutor.execute(this::continueHandshake);
      }
    }

    /** A handshake that waits for this gateway is not idle. */
    @Override
    public boolean onIdleExpired(TimeoutException timeout) {
      return pendingTaskCount.get() == 0 && super.onIdleExpired(timeout);
    }

    private void continueHandshake() {
      try {
        super.onFillable();
      } finally {
        pendingTaskCount.decrementAndGet();
      }
    }
  }
}
