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
  private final Map<String, Long> responseBytesByResource = new HashMap<>();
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
    retainedLimitBytes = Math.max(limitBytes, Math.min(retainedLimitBytes, admittedBytes));
    if (fillsShare(tokenBytes, limitBytes)
        || admittedBytes >= retainedLimitBytes + getFloorBytes()) {
      return false;
    }
    admittedBytesByToken.put(tokenId, tokenBytes + sizeBytes);
    admittedBytes = admittedBytes + sizeBytes;
    return true;
  }

  /**
   * Like {@link #tryAdmitRequest}, until {@link #releaseLongResponse}. A resource has a share as a
   * token does, and all long responses together leave space for the heads of other requests.
   */
  synchronized boolean tryAdmitLongResponse(String tokenId, String resourceId, long sizeBytes) {
    long limitBytes = getLimitBytes();
    if (admittedBytes >= limitBytes - limitBytes / 16 + getFloorBytes() / 2
        || fillsShare(responseBytesByResource.getOrDefault(resourceId, 0L), limitBytes)
        || !tryAdmitRequest(tokenId, sizeBytes)) {
      return false;
    }
    responseBytesByResource.merge(resourceId, sizeBytes, Long::sum);
    return true;
  }

  synchronized void releaseRequest(String tokenId, long sizeBytes) {
    subtractBytes(admittedBytesByToken, tokenId, sizeBytes);
    admittedBytes = admittedBytes - sizeBytes;
  }

  synchronized void releaseLongResponse(String tokenId, String resourceId, long sizeBytes) {
    subtractBytes(responseBytesByResource, resourceId, sizeBytes);
    releaseRequest(tokenId, sizeBytes);
  }

  private static void subtractBytes(Map<String, Long> bytesByOwner, String owner, long sizeBytes) {
    bytesByOwner.computeIfPresent(
        owner, (_, ownerBytes) -> ownerBytes == sizeBytes ? null : ownerBytes - sizeBytes);
  }

  private boolean fillsShare(long ownerBytes, long limitBytes) {
    return ownerBytes
        >= Math.max(getFloorBytes() / 8, (limitBytes - admittedBytes + ownerBytes) / 8 * 7);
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
