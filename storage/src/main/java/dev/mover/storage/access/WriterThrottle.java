package dev.mover.storage.access;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.storage.replica.Replica;
import java.time.Duration;

/** Slows the writers of copies whose move cannot keep up. A limit lapses unless it is renewed. */
public final class WriterThrottle {
  private final Cache<CopyId, Limit> limits =
      CacheBuilder.newBuilder().expireAfterWrite(Duration.ofSeconds(5)).build();

  private record Limit(long bytesPerSecond, boolean needsPin, WriteSchedule schedule) {
    boolean isInForce(CopyRecord record) {
      return !needsPin || record.getPinEpoch() != 0;
    }
  }

  public void setLimit(CopyId id, long bytesPerSecond) {
    putLimit(id, bytesPerSecond, /* needsPin= */ true);
  }

  /** The source of a fork is not pinned, so only the lapse ends this limit. */
  public void setForkLimit(CopyId id, long bytesPerSecond) {
    putLimit(id, bytesPerSecond, /* needsPin= */ false);
  }

  private void putLimit(CopyId id, long bytesPerSecond, boolean needsPin) {
    limits
        .asMap()
        .compute(
            id,
            (key, previous) ->
                new Limit(
                    bytesPerSecond,
                    needsPin,
                    previous != null ? previous.schedule() : new WriteSchedule(System.nanoTime())));
  }

  /** Delays a write of {@code byteCount} bytes until its scheduled time or the end of the move. */
  void delayWrite(Replica replica, long byteCount, boolean hasPayloads, Duration overlapWait)
      throws InterruptedException {
    Limit limit = limits.getIfPresent(replica.getId());
    if (limit != null && limit.isInForce(replica.getRecord())) {
      long costNanos = (long) (byteCount * 1e9 / limit.bytesPerSecond());
      replica.awaitRecord(
          record -> record.hasSuccessor() || !limit.isInForce(record),
          hasPayloads
              ? limit.schedule().schedulePayloadWrite(costNanos, System.nanoTime())
              : limit.schedule().scheduleInlineWrite(costNanos, System.nanoTime(), overlapWait));
    }
  }
}
