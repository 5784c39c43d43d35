package dev.mover.gateway.http;

import com.google.common.util.concurrent.RateLimiter;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.ReentrantLock;
import org.eclipse.jetty.server.Connector;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The memory of a connector's connections. Anybody can open one, so past the pool's limit those
 * without an authenticated request are closed, starting with the one whose request began first.
 */
final class ConnectionMemory {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionMemory.class);
  private static final MemoryPool POOL = MemoryPool.HTTP_CONNECTIONS;

  /** Each scan of the connections frees enough for many new ones. */
  private static final int TARGET_PERCENT = 90;

  private final MemoryBudget budget;
  private final Connector connector;
  private final ReentrantLock evictionLock = new ReentrantLock();
  private final RateLimiter logRate = RateLimiter.create(0.1);

  ConnectionMemory(MemoryBudget budget, Connector connector) {
    this.budget = budget;
    this.connector = connector;
  }

  void addUsage(long byteCount) {
    budget.addUsage(POOL, byteCount);
    if (byteCount > 0 && isOverLimit() && evictionLock.tryLock()) {
      try {
        evictConnections();
      } finally {
        evictionLock.unlock();
      }
    }
  }

  private boolean isOverLimit() {
    return budget.getUsedBytes(POOL) > getLimitBytes();
  }

  /** The floor admits requests, such as a revocation, while other pools hold the whole budget. */
  private long getLimitBytes() {
    return Math.max(budget.getLimitBytes(POOL), budget.getHeapBytes() / 50);
  }

  private void evictConnections() {
    if (logRate.tryAcquire()) {
      LOGGER.warn("HTTP connections fill their memory; closing idle and unauthenticated ones");
    }
    long targetBytes = getLimitBytes() / 100 * TARGET_PERCENT;
    // The sort needs keys that do not change.
    List<ChargedEndPoint> endPoints =
        connector.getConnectedEndPoints().stream()
            .filter(ChargedEndPoint.class::isInstance)
            .map(ChargedEndPoint.class::cast)
            .map(endPoint -> Map.entry(endPoint, endPoint.getRequestStartNanos()))
            .sorted(Map.Entry.comparingByValue())
            .map(Map.Entry::getKey)
            .toList();
    for (ChargedEndPoint endPoint : endPoints) {
      if (budget.getUsedBytes(POOL) <= targetBytes) {
        return;
      }
      if (!endPoint.isProtected()) {
        endPoint.close();
      }
    }
  }
}
