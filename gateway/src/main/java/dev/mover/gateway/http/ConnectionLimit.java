package dev.mover.gateway.http;

import com.google.common.primitives.Ints;
import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.ServerConnector;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops accepting at the connection limit, and shortens the idle timeout near it.
 *
 * <p>The superclass can set idle timeouts too, but at the limit it would update every connection
 * for each one that is accepted or closed.
 */
final class ConnectionLimit extends NetworkConnectionLimit {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionLimit.class);
  private static final Duration IDLE_TIMEOUT_NEAR_LIMIT = Duration.ofSeconds(10);
  private static final double NEAR_LIMIT_FRACTION = 0.9;
  private static final long HEAP_BYTES_PER_CONNECTION = 16 << 10;

  private final ServerConnector connector;
  private boolean wasNearLimit;

  ConnectionLimit(int maxCount, ServerConnector connector) {
    super(maxCount, connector);
    this.connector = connector;
  }

  /** Leaves half of the file descriptors for storage connections and spool files. */
  static int computeMaxCount() {
    long maxCount = Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_CONNECTION;
    if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system) {
      maxCount = Math.min(maxCount, system.getMaxFileDescriptorCount() / 2);
    }
    return Ints.saturatedCast(maxCount);
  }

  /** One thread calls this periodically. */
  void updateIdleTimeouts() {
    int count = getNetworkConnectionCount();
    int maxCount = getMaxNetworkConnectionCount();
    boolean nearLimit = count >= NEAR_LIMIT_FRACTION * maxCount;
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
}
