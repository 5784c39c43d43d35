package dev.mover.git.pack.write;

import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryCache;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The new encoding of a stored delta whose base a pack omits. Shallow clones of successive commits
 * need almost the same ones, so the process's cache keeps them. Immutable.
 */
final class EncodedEntry extends MemoryCache.Entry {
  private static final int OVERHEAD_BYTES = 160;
  private static final Map<Key, EncodedEntry> ENTRIES = new ConcurrentHashMap<>();

  /**
   * The stored entry, and the one that is offered as its new base, or zeros. They determine the
   * encoding, so a response does not depend on what is cached.
   */
  record Key(long sourceId, long offset, long baseSourceId, long baseOffset) {}

  private final Key key;
  final int type;
  final boolean isDelta;
  final int inflatedBytes;
  final byte[] deflated;

  EncodedEntry(Key key, int type, boolean isDelta, int inflatedBytes, byte[] deflated) {
    this.key = key;
    this.type = type;
    this.isDelta = isDelta;
    this.inflatedBytes = inflatedBytes;
    this.deflated = deflated;
  }

  static @Nullable EncodedEntry findCached(Key key) {
    EncodedEntry entry = ENTRIES.get(key);
    if (entry != null) {
      entry.markReferenced();
    }
    return entry;
  }

  void addToCache() {
    if (ENTRIES.putIfAbsent(key, this) == null) {
      MemoryBudget.PROCESS.getCache().addEntry(this, OVERHEAD_BYTES + (long) deflated.length);
    }
  }

  @Override
  protected void evict() {
    ENTRIES.remove(key);
  }
}
