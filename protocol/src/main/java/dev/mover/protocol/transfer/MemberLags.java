package dev.mover.protocol.transfer;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * How long after a majority each member of a destination finishes its restores, over all moves that
 * one leader runs. Thread-safe.
 */
public final class MemberLags {
  private static final long LONG_LAG_NANOS = Duration.ofMillis(200).toNanos();

  /** A member is slow after this many long lags in a row, or during a single one of this length. */
  private static final int MIN_LONG_LAG_COUNT = 4;

  private static final long MIN_STALL_NANOS = Duration.ofSeconds(2).toNanos();

  private static final int MAX_BACKLOG_COUNT = 64;
  private static final long MIN_HANDOVER_INTERVAL_NANOS = Duration.ofSeconds(30).toNanos();

  private static final class Lags {
    /** When the majority finished each restore that this member has not. */
    final Queue<Long> backlogStartNanos = new PriorityQueue<>();

    int longLagCount;
  }

  private final Map<String, Lags> lagsByNodeId = new HashMap<>();
  private OptionalLong handoverNanos = OptionalLong.empty();

  /** Returns whether the member gets no further restore, and repairs those replicas later. */
  public synchronized boolean isBacklogFull(String nodeId, long nowNanos) {
    return isSlow(nodeId, nowNanos)
        && getLags(nodeId).backlogStartNanos.size() >= MAX_BACKLOG_COUNT;
  }

  /** Returns whether this leader may hand over now. Each handover interrupts all its moves. */
  public synchronized boolean tryBeginHandover(long nowNanos) {
    if (handoverNanos.isPresent()
        && nowNanos - handoverNanos.getAsLong() < MIN_HANDOVER_INTERVAL_NANOS) {
      return false;
    }
    handoverNanos = OptionalLong.of(nowNanos);
    return true;
  }

  synchronized boolean isSlow(String nodeId, long nowNanos) {
    Lags lags = getLags(nodeId);
    return lags.longLagCount >= MIN_LONG_LAG_COUNT
        || (!lags.backlogStartNanos.isEmpty()
            && nowNanos - lags.backlogStartNanos.element() >= MIN_STALL_NANOS);
  }

  synchronized void beginLag(String nodeId, long startNanos) {
    getLags(nodeId).backlogStartNanos.add(startNanos);
  }

  synchronized void endLag(String nodeId, long startNanos, long nowNanos) {
    Lags lags = getLags(nodeId);
    lags.backlogStartNanos.remove(startNanos);
    lags.longLagCount =
        nowNanos - startNanos > LONG_LAG_NANOS
            ? Math.min(lags.longLagCount + 1, MIN_LONG_LAG_COUNT)
            : 0;
  }

  /** Follows a restore that the member finished as one of the majority. */
  synchronized void recordNoLag(String nodeId) {
    getLags(nodeId).longLagCount = 0;
  }

  private Lags getLags(String nodeId) {
    return lagsByNodeId.computeIfAbsent(nodeId, _ -> new Lags());
  }
}
