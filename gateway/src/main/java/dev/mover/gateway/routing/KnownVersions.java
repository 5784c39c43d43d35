package dev.mover.gateway.routing;

import com.github.benmanes.caffeine.cache.Caffeine;
import dev.mover.protocol.routing.ReplayProcedure;
import java.time.Duration;
import java.util.Comparator;
import java.util.concurrent.ConcurrentMap;

/**
 * The versions that storage has recently reported. Thread-safe.
 *
 * <p>An unanswered write can be replayed only while storage keeps every receipt above the version
 * that it names. An old version is therefore not used, and the write first asks for a current one.
 * Neither is the version of an earlier copy, because a recovery may have lowered it.
 */
final class KnownVersions {
  private static final int MAX_ENTRY_COUNT = 200_000;

  /** Storage keeps a receipt for a minute, which must also cover the time that a write is held. */
  private static final long MAX_AGE_NANOS = Duration.ofSeconds(30).toNanos();

  private record Entry(long epoch, long version, long timeNanos) {}

  private static final Comparator<Entry> ENTRY_ORDER =
      Comparator.comparingLong(Entry::epoch).thenComparingLong(Entry::version);

  private final ConcurrentMap<String, Entry> entries =
      Caffeine.newBuilder()
          .maximumSize(MAX_ENTRY_COUNT)
          .executor(Runnable::run)
          .<String, Entry>build()
          .asMap();

  /**
   * Returns {@link ReplayProcedure#NO_VERSION} if no version of {@code epoch} or later is recent.
   */
  long getVersion(String resourceId, long epoch, long nowNanos) {
    Entry entry = entries.get(resourceId);
    return entry == null || entry.epoch() < epoch || nowNanos - entry.timeNanos() > MAX_AGE_NANOS
        ? ReplayProcedure.NO_VERSION
        : entry.version();
  }

  void recordVersion(String resourceId, long epoch, long version, long nowNanos) {
    entries.merge(
        resourceId,
        new Entry(epoch, version, nowNanos),
        (previous, latest) -> ENTRY_ORDER.compare(previous, latest) > 0 ? previous : latest);
  }
}
