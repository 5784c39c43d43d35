package dev.mover.gateway.smarthttp;

import com.google.common.base.Ticker;
import com.google.common.hash.HashCode;
import dev.mover.protocol.CopyId;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The responses that equal reads share, while they are in progress and afterwards. Thread-safe.
 *
 * <p>It decides nothing about a client: a request arrives here with a version that the leader has
 * just confirmed for it. A response that no request uses gives way to any other use of its memory
 * or disk space. See journal/response-cache.md.
 */
final class ResponseCache {
  private static final Logger LOGGER = LoggerFactory.getLogger(ResponseCache.class);

  /** Most responses are never requested again, and then need not be written back to the disk. */
  private static final Duration FIRST_USE_TIMEOUT = Duration.ofSeconds(10);

  /** Also bounds how long a gateway holds objects that were purged or pruned. */
  private static final Duration REPEATED_USE_TIMEOUT = Duration.ofMinutes(4);

  /** {@code requestHash} covers the protocol version and the visibility of refs too. */
  record Key(CopyId copy, long historyId, HashCode requestHash) {}

  private static final class Entry {
    final SharedResponse response = new SharedResponse();

    /** The response shows this version or a later one. */
    final long version;

    int leaseCount;
    boolean isListed = true;
    boolean isRepeated;
    long lastUseNanos;

    Entry(long version) {
      this.version = version;
    }
  }

  /** Keeps the content of a response until it is closed. */
  final class Lease implements AutoCloseable {
    private final Key key;
    private final Entry entry;
    private final boolean isProducer;

    private Lease(Key key, Entry entry, boolean isProducer) {
      this.key = key;
      this.entry = entry;
      this.isProducer = isProducer;
    }

    SharedResponse getResponse() {
      return entry.response;
    }

    /** Returns whether the holder must fetch the response from storage. */
    boolean isProducer() {
      return isProducer;
    }

    @Override
    public void close() {
      if (isProducer) {
        entry.response.abandon();
      }
      if (releaseEntry(key, entry)) {
        closeEntry(entry);
      }
    }
  }

  private final Ticker ticker;

  /** In the order of their last use. The monitor guards it, and the fields of each entry. */
  private final Map<Key, Entry> entries = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  ResponseCache(Ticker ticker) {
    this.ticker = ticker;
  }

  /**
   * Returns the response for {@code key} if it shows {@code minVersion} or a later one. Otherwise
   * the caller becomes the producer of one that shows at least {@code version}.
   */
  Lease acquireLease(Key key, long minVersion, long version) {
    Entry replaced;
    Entry created = new Entry(version);
    synchronized (this) {
      replaced = entries.get(key);
      if (replaced != null && replaced.version >= minVersion && replaced.response.isRetainable()) {
        replaced.leaseCount++;
        replaced.isRepeated = true;
        return new Lease(key, replaced, /* isProducer= */ false);
      }
      created.leaseCount++;
      entries.put(key, created);
      if (replaced != null) {
        replaced.isListed = false;
        replaced = replaced.leaseCount == 0 ? replaced : null;
      }
    }
    if (replaced != null) {
      closeEntry(replaced);
    }
    return new Lease(key, created, /* isProducer= */ true);
  }

  /** Drops the least recently used idle response in memory. Returns false if there is none. */
  boolean evictFromMemory() {
    return evictEntries(entry -> entry.response.getDiskBytes() == 0, /* maxCount= */ 1);
  }

  /** Like {@link #evictFromMemory}, for a response on the disk. */
  boolean evictFromDisk() {
    return evictEntries(entry -> entry.response.getDiskBytes() > 0, /* maxCount= */ 1);
  }

  void evictExpired() {
    long nowNanos = ticker.read();
    var _ =
        evictEntries(
            entry ->
                nowNanos - entry.lastUseNanos
                    > (entry.isRepeated ? REPEATED_USE_TIMEOUT : FIRST_USE_TIMEOUT).toNanos(),
            Integer.MAX_VALUE);
  }

  synchronized long getDiskBytes() {
    return entries.values().stream().mapToLong(entry -> entry.response.getDiskBytes()).sum();
  }

  private boolean evictEntries(Predicate<Entry> condition, int maxCount) {
    List<Entry> evicted = new ArrayList<>();
    synchronized (this) {
      for (Iterator<Entry> iterator = entries.values().iterator();
          iterator.hasNext() && evicted.size() < maxCount; ) {
        Entry entry = iterator.next();
        if (entry.leaseCount == 0 && condition.test(entry)) {
          iterator.remove();
          evicted.add(entry);
        }
      }
    }
    evicted.forEach(ResponseCache::closeEntry);
    return !evicted.isEmpty();
  }

  /** Returns whether the caller must close the entry. */
  private synchronized boolean releaseEntry(Key key, Entry entry) {
    entry.lastUseNanos = ticker.read();
    if (entry.isListed && !entry.response.isRetainable()) {
      entries.remove(key);
      entry.isListed = false;
    }
    return --entry.leaseCount == 0 && !entry.isListed;
  }

  /** Runs outside the monitor, because closing a file waits for the disk. */
  private static void closeEntry(Entry entry) {
    try {
      entry.response.closeContent();
    } catch (IOException e) {
      LOGGER.warn("Cannot close the spool file of a cached response: {}", e.toString());
    }
  }
}
