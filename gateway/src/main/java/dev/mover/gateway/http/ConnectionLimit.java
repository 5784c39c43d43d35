package dev.mover.gateway.http;

import com.google.common.primitives.Ints;
import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.ServerConnector;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops accepting at the connection limit. Near it, each connection ends with its response and the
 * idle timeout is shorter, so idle connections do not keep new ones in the listen backlog.
 *
 * <p>The superclass can set idle timeouts too, but at the limit it would update every connection
 * for each one that is accepted or closed.
 */
final class ConnectionLimit extends NetworkConnectionLimit implements HttpConfiguration.Customizer {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionLimit.class);
  private static final Duration IDLE_TIMEOUT_NEAR_LIMIT = Duration.ofSeconds(10);
  private static final double NEAR_LIMIT_FRACTION = 0.9;
  private static final long HEAP_BYTES_PER_CONNECTION = 16 << 10;

  private final int maxCount;
  private final ServerConnector connector;
  private boolean wasNearLimit;

  ConnectionLimit(int maxCount, ServerConnector connector) {
    super(maxCount, connector);
    this.maxCount = maxCount;
    this.connector = connector;
    connector
        .getConnectionFactory(HttpConnectionFactory.class)
        .getHttpConfiguration()
        .addCustomizer(this);
  }

  /** Leaves half of the file descriptors for storage connections and spool files. */
  static int computeMaxCount() {
    long maxCount = Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_CONNECTION;
    if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system) {
      maxCount = Math.min(maxCount, system.getMaxFileDescriptorCount() / 2);
    }
    return Ints.saturatedCast(maxCount);
  }

  /**
   * Announces the close, because a client may be about to reuse a connection that closes silently.
   */
  @Override
  public Request customize(Request request, HttpFields.Mutable responseHeaders) {
    if (isNearLimit(getNetworkConnectionCount())) {
      responseHeaders.put(HttpFields.CONNECTION_CLOSE);
    }
    return request;
  }

  /** One thread calls this periodically. */
  void updateIdleTimeouts() {
    int count = getNetworkConnectionCount();
    boolean nearLimit = isNearLimit(count);
    if (nearLimit && !wasNearLimit) {
      LOGGER.warn("{} of at most {} HTTP connections are open", count, maxCount);
    }
    if (nearLimit || wasNearLimit) {
      long timeoutMillis =
          nearLimit ? IDLE_TIMEOUT_NEAR_LIMIT.toMillis() : connector.getIdleTimeout();
      connector.getConnectedEndPoints().forEach(endPoint -> endPoint.setIdleTimeout(timeoutMillis));
    }
    wasNearLimit = nearLimit;
  }

  private boolean isNearLimit(int connectionCount) {
    return connectionCount > NEAR_LIMIT_FRACTION * maxCount;
  }
}
