package dev.mover.storage.access;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.mover.protocol.CopyId;
import dev.mover.storage.replica.Replica;
import java.time.Duration;

/** Slows the writers of copies whose move cannot keep up. A limit lapses unless it is renewed. */
public final class WriterThrottle {
  private final Cache<CopyId, Limit> limits =
      CacheBuilder.newBuilder().expireAfterWrite(Duration.ofSeconds(5)).build();

  private record Limit(long bytesPerSecond, WriteSchedule schedule) {}

  public void setLimit(CopyId id, long bytesPerSecond) {
    limits
        .asMap()
        .compute(
            id,
            (key, previous) ->
                new Limit(
                    bytesPerSecond,
                    previous != null ? previous.schedule() : new WriteSchedule(System.nanoTime())));
  }

  /** Delays a write of {@code byteCount} bytes until its scheduled time or the end of the move. */
  void delayWrite(Replica replica, long byteCount, boolean hasPayloads, Duration overlapWait)
      throws InterruptedException {
    Limit limit =
        replica.getRecord().getPinEpoch() == 0 ? null : limits.getIfPresent(replica.getId());
    if (limit != null) {
      long costNanos = (long) (byteCount * 1e9 / limit.bytesPerSecond());
      replica.awaitRecord(
          record -> record.hasSuccessor() || record.getPinEpoch() == 0,
          hasPayloads
              ? limit.schedule().schedulePayloadWrite(costNanos, System.nanoTime())
              : limit.schedule().scheduleInlineWrite(costNanos, System.nanoTime(), overlapWait));
    }
  }
}
