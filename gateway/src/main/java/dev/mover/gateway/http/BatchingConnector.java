package dev.mover.gateway.http;

import dev.mover.runtime.failure.ThreadFailures;
import dev.mover.runtime.memory.MemoryBudget;
import java.io.IOException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.io.SelectorManager;
import org.eclipse.jetty.io.SocketChannelEndPoint;
import org.eclipse.jetty.server.ConnectionFactory;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.thread.Scheduler;

/**
 * A connector whose selectors poll at a fixed interval while the server is busy. A wake-up costs
 * about as much CPU time as a request, and each request would otherwise cause two: at its arrival
 * and after its response.
 */
final class BatchingConnector extends ServerConnector {
  private static final long SELECT_INTERVAL_NANOS = 500_000;

  private final BooleanSupplier isBusy;
  private final ConnectionMemory memory;

  BatchingConnector(
      Server server,
      int selectorCount,
      BooleanSupplier isBusy,
      MemoryBudget budget,
      ConnectionFactory... factories) {
    super(server, /* acceptors= */ 1, selectorCount, factories);
    this.isBusy = isBusy;
    this.memory = new ConnectionMemory(budget, this);
  }

  /** See {@link ConnectionMemory#enforceLimit}. */
  void enforceMemoryLimit() {
    memory.enforceLimit();
  }

  @Override
  protected SocketChannelEndPoint newEndPoint(
      SocketChannel channel, ManagedSelector selector, SelectionKey key) {
    SocketChannelEndPoint endPoint =
        new ChargedEndPoint(channel, selector, key, getScheduler(), memory);
    endPoint.setIdleTimeout(getIdleTimeout());
    return endPoint;
  }

  /** Leaves new connections in the listen backlog, at no CPU cost, while TLS handshakes queue. */
  @Override
  public void accept(int acceptorId) throws IOException {
    TlsConnectionFactory tls = getConnectionFactory(TlsConnectionFactory.class);
    if (tls != null) {
      tls.awaitQueueCapacity();
    }
    super.accept(acceptorId);
  }

  @Override
  protected SelectorManager newSelectorManager(
      Executor executor, Scheduler scheduler, int selectorCount) {
    return new ServerConnectorManager(executor, scheduler, selectorCount) {
      @Override
      protected ManagedSelector newSelector(int id) {
        return new BatchingSelector(this, id);
      }
    };
  }

  private final class BatchingSelector extends ManagedSelector {
    private long lastSelectNanos = System.nanoTime();

    BatchingSelector(SelectorManager manager, int id) {
      super(manager, id);
    }

    /** Jetty closes a failed selector, but keeps assigning connections to it. */
    @Override
    protected void onSelectFailed(Throwable cause) {
      ThreadFailures.reportFatalFailure(cause);
    }

    @Override
    protected int nioSelect(Selector selector, boolean now) throws IOException {
      long delayNanos = lastSelectNanos + SELECT_INTERVAL_NANOS - System.nanoTime();
      if (delayNanos > 0 && isBusy.getAsBoolean()) {
        LockSupport.parkNanos(delayNanos);
        // Jetty applies the interest changes that were queued meanwhile, and selects again.
        return 0;
      }
      int readyCount = super.nioSelect(selector, now);
      if (readyCount > 0) {
        lastSelectNanos = System.nanoTime();
      }
      return readyCount;
    }
  }
}
