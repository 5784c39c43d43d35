package dev.mover.gateway.http;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.runtime.concurrent.PeriodicTask;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.time.Deadline;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.ConnectionFactory;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.server.handler.GracefulHandler;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A Jetty server whose selector threads parse requests and run {@link ServiceDispatcher}. */
public final class HttpListener implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpListener.class);
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration CONNECTION_CLOSE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration LIMIT_CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration SHUTDOWN_POLL_INTERVAL = Duration.ofMillis(20);
  private static final int BUSY_REQUESTS_PER_SELECTOR = 4;
  private static final int ACCEPT_QUEUE_SIZE = 4096;

  /**
   * Fewer selectors handle more requests per wake-up, but get too little CPU time on a saturated
   * host. See journal/drain-pacing.md.
   */
  private static final int CORES_PER_SELECTOR = 4;

  private final Server server;
  private final ServerConnector connector;
  private final PeriodicTask limitCheck;

  private HttpListener(Server server, BatchingConnector connector, ConnectionLimit limit) {
    this.server = server;
    this.connector = connector;
    limitCheck =
        PeriodicTask.start(
            "http-limit-check",
            LIMIT_CHECK_INTERVAL,
            () -> {
              limit.updateIdleTimeouts();
              connector.enforceMemoryLimit();
            });
  }

  /**
   * Listens on {@code address}, with TLS unless {@code tlsContext} is null. The first of {@code
   * services} that matches a request serves it.
   */
  public static HttpListener start(
      HostAndPort address,
      @Nullable SSLContext tlsContext,
      List<HttpService> services,
      MemoryBudget budget)
      throws IOException {
    int selectorCount =
        Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_SELECTOR);
    QueuedThreadPool threads = new HttpThreadPool(selectorCount);

    Server server = new Server(threads);

    HttpConfiguration configuration = new HttpConfiguration();
    configuration.setSendServerVersion(false);
    // Jetty's per-connection header cache costs about 100 KB and ignores the case of tokens.
    configuration.setHeaderCacheSize(0);

    GracefulHandler requests = new GracefulHandler(new ServiceDispatcher(services));
    BatchingConnector connector =
        new BatchingConnector(
            server,
            selectorCount,
            () ->
                requests.getCurrentRequestCount()
                    >= (long) BUSY_REQUESTS_PER_SELECTOR * selectorCount,
            budget,
            createConnectionFactories(configuration, tlsContext));
    connector.setHost(address.getHost());
    connector.setPort(address.getPort());
    connector.setIdleTimeout(IDLE_TIMEOUT.toMillis());
    connector.setAcceptQueueSize(ACCEPT_QUEUE_SIZE);
    server.addConnector(connector);
    ConnectionLimit limit = new ConnectionLimit(ConnectionLimit.computeMaxCount(), connector);
    server.addBean(limit);

    ErrorHandler errorHandler = new ErrorHandler();
    errorHandler.setDefaultResponseMimeType("text/plain");
    server.setErrorHandler(errorHandler);
    server.setHandler(requests);
    server.setStopTimeout(CONNECTION_CLOSE_TIMEOUT.toMillis());
    try {
      server.start();
    } catch (Exception e) {
      throw new IOException("cannot listen on httpAddress " + address + ": " + e.getMessage(), e);
    }
    return new HttpListener(server, connector, limit);
  }

  private static ConnectionFactory[] createConnectionFactories(
      HttpConfiguration configuration, @Nullable SSLContext tlsContext) {
    HttpConnectionFactory http = new HttpConnectionFactory(configuration);
    if (tlsContext == null) {
      return new ConnectionFactory[] {http};
    }
    SslContextFactory.Server contextFactory = new SslContextFactory.Server();
    contextFactory.setSslContext(tlsContext);
    contextFactory.setRenegotiationAllowed(false);
    // There are no virtual hosts, and a load balancer's probe may send any Host header.
    configuration.addCustomizer(new SecureRequestCustomizer(/* sniHostCheck= */ false));
    return new ConnectionFactory[] {
      new TlsConnectionFactory(contextFactory, http.getProtocol()), http
    };
  }

  public int getPort() {
    return connector.getLocalPort();
  }

  /**
   * Keeps serving for {@code delay}, but closes each connection after its response. Then stops
   * accepting connections, closes the idle ones so that their clients reconnect elsewhere, and
   * waits up to {@code timeout} for the requests in progress, and for the first of each new
   * connection.
   */
  public void finishRequests(Duration delay, Duration timeout) {
    connector
        .getConnectionFactory(HttpConnectionFactory.class)
        .getHttpConfiguration()
        .setPersistentConnectionsEnabled(false);
    Uninterruptibles.sleepUninterruptibly(delay);
    // Server.stop would also fail each request whose client is silent for one second.
    connector.close();
    // GracefulHandler.shutdown would answer 503 on an open connection, which git does not retry.
    GracefulHandler requests = server.getDescendant(GracefulHandler.class);
    Deadline deadline = Deadline.after(timeout);
    while (true) {
      // The first pause lets the selectors register the last accepted connections.
      Uninterruptibles.sleepUninterruptibly(SHUTDOWN_POLL_INTERVAL);
      boolean expectsRequest = false;
      for (EndPoint endPoint : connector.getConnectedEndPoints()) {
        if (endPoint instanceof ChargedEndPoint charged) {
          if (charged.isBetweenRequests()) {
            charged.close();
          }
          expectsRequest |= charged.expectsFirstRequest();
        }
      }
      if (!expectsRequest && requests.getCurrentRequestCount() == 0) {
        return;
      }
      if (deadline.isExpired()) {
        LOGGER.warn(
            "Aborting {} HTTP requests after gateway.shutdownTimeout",
            requests.getCurrentRequestCount());
        server.setStopTimeout(0);
        return;
      }
    }
  }

  /** Stops accepting connections, and gives requests in progress a few seconds to finish. */
  @Override
  public void close() {
    limitCheck.close();
    try {
      server.stop();
    } catch (Exception e) {
      LOGGER.warn("Closed HTTP connections that were still in use: {}", e.toString());
    }
  }
}
