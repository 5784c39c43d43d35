package dev.mover.gateway.http;

import com.google.common.util.concurrent.RateLimiter;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.ReentrantLock;
import org.eclipse.jetty.server.Connector;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The memory of a connector's connections. Anybody can open one, so past the pool's limit those
 * without an authenticated request are closed, starting with the one whose request began first.
 * They always keep a floor, so that new clients can connect. Authenticated requests are never
 * closed, so each is admitted only within its token's share.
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

  private final Map<String, Long> admittedBytesByToken = new HashMap<>();
  private volatile long admittedBytes;

  /** Follows a falling limit only as far as {@link #admittedBytes} has fallen. */
  private long retainedLimitBytes;

  ConnectionMemory(MemoryBudget budget, Connector connector) {
    this.budget = budget;
    this.connector = connector;
  }

  void addUsage(long byteCount) {
    budget.addUsage(POOL, byteCount);
    if (byteCount > 0) {
      enforceLimit();
    }
  }

  /** Also needed without a new connection, since the limit falls when another pool waits. */
  void enforceLimit() {
    if (isOverLimit() && evictionLock.tryLock()) {
      try {
        evictConnections();
      } finally {
        evictionLock.unlock();
      }
    }
  }

  /**
   * Returns whether a request may keep its connection of {@code sizeBytes} until {@link
   * #releaseRequest}. A token gets 7/8 of what the others leave of the limit, and at least 1/8 of
   * the floor. All tokens together may exceed the retained limit by the floor.
   */
  synchronized boolean tryAdmitRequest(String tokenId, long sizeBytes) {
    long tokenBytes = admittedBytesByToken.getOrDefault(tokenId, 0L);
    long limitBytes = getLimitBytes();
    long shareBytes =
        Math.max(getFloorBytes() / 8, (limitBytes - admittedBytes + tokenBytes) / 8 * 7);
    retainedLimitBytes = Math.max(limitBytes, Math.min(retainedLimitBytes, admittedBytes));
    if (tokenBytes >= shareBytes || admittedBytes >= retainedLimitBytes + getFloorBytes()) {
      return false;
    }
    admittedBytesByToken.put(tokenId, tokenBytes + sizeBytes);
    admittedBytes = admittedBytes + sizeBytes;
    return true;
  }

  synchronized void releaseRequest(String tokenId, long sizeBytes) {
    admittedBytesByToken.computeIfPresent(
        tokenId, (_, tokenBytes) -> tokenBytes == sizeBytes ? null : tokenBytes - sizeBytes);
    admittedBytes = admittedBytes - sizeBytes;
  }

  private boolean isOverLimit() {
    return budget.getUsedBytes(POOL) > admittedBytes + getEvictableLimitBytes();
  }

  private long getEvictableLimitBytes() {
    return Math.max(getLimitBytes() - admittedBytes, getFloorBytes());
  }

  private long getFloorBytes() {
    return budget.getHeapBytes() / 50;
  }

  /** The floor admits requests, such as a revocation, while other pools hold the whole budget. */
  private long getLimitBytes() {
    return Math.max(budget.getLimitBytes(POOL), getFloorBytes());
  }

  private void evictConnections() {
    if (logRate.tryAcquire()) {
      LOGGER.warn("HTTP connections fill their memory; closing idle and unauthenticated ones");
    }
    long targetBytes = admittedBytes + getEvictableLimitBytes() / 100 * TARGET_PERCENT;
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
