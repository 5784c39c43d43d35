package dev.mover.replication.microraft;

import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;

/**
 * A monotonic clock on which one second lasts one heartbeat interval, because MicroRaft configures
 * its heartbeats in whole seconds. Confined to the Raft executor.
 */
final class RaftClock extends Clock {
  static final int HEARTBEATS_PER_TIMEOUT = 8;
  private static final long MAX_STEP_MILLIS = 1500;

  private final long nanosPerScaledMilli;
  private long lastReadNanos = System.nanoTime();
  private long elapsedNanos;

  RaftClock(Duration leaderTimeout) {
    nanosPerScaledMilli = Math.max(1, leaderTimeout.toNanos() / HEARTBEATS_PER_TIMEOUT / 1000);
    skipLeaderTimeout(); // MicroRaft treats time 0 as the latest heartbeat of a new node.
  }

  void skipLeaderTimeout() {
    elapsedNanos += HEARTBEATS_PER_TIMEOUT * 1000L * nanosPerScaledMilli;
  }

  Duration toRealDuration(long scaledMillis) {
    return Duration.ofNanos(scaledMillis * nanosPerScaledMilli);
  }

  /**
   * Must be called once per heartbeat interval. A longer gap is a stall of this thread, during
   * which the peers' messages were waiting, so it does not count toward their timeouts.
   */
  void advanceTime() {
    long nowNanos = System.nanoTime();
    elapsedNanos += Math.min(nowNanos - lastReadNanos, MAX_STEP_MILLIS * nanosPerScaledMilli);
    lastReadNanos = nowNanos;
  }

  @Override
  public long millis() {
    advanceTime();
    return elapsedNanos / nanosPerScaledMilli;
  }

  @Override
  public Instant instant() {
    return Instant.ofEpochMilli(millis());
  }

  @Override
  public ZoneId getZone() {
    return ZoneOffset.UTC;
  }

  @Override
  public Clock withZone(ZoneId zone) {
    return this;
  }
}
