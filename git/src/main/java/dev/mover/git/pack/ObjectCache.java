package dev.mover.git.pack;

import dev.mover.git.pack.object.GitObject;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * An LRU cache of decoded objects for one thread. It grows while the memory budget allows, and
 * always keeps the newest object.
 */
final class ObjectCache<K> {

  private static final long MAX_CAPACITY_BYTES = 32 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 128;

  private final LinkedHashMap<K, GitObject> objects = new LinkedHashMap<>(16, 0.75f, true);
  private final WorkingMemory memory;
  private long capacityBytes;
  private long sizeBytes;

  ObjectCache(WorkingMemory memory) {
    this.memory = memory;
    capacityBytes = memory.getGranuleBytes();
  }

  @Nullable GitObject get(K key) {
    return objects.get(key);
  }

  /** Returns the object that {@code object} replaces, if any. */
  @Nullable GitObject put(K key, GitObject object) {
    GitObject previous = objects.put(key, object);
    sizeBytes += getWeight(object) - (previous == null ? 0 : getWeight(previous));
    while (sizeBytes > capacityBytes && objects.size() > 1) {
      if (capacityBytes < MAX_CAPACITY_BYTES && memory.tryReserveBytes(capacityBytes)) {
        capacityBytes *= 2;
      } else {
        sizeBytes -= getWeight(objects.pollFirstEntry().getValue());
      }
    }
    return previous;
  }

  /** The caller releases the memory that the cache has reserved. */
  void clear() {
    objects.clear();
    sizeBytes = 0;
    capacityBytes = memory.getGranuleBytes();
  }

  private static long getWeight(GitObject object) {
    return (long) object.content().length + ENTRY_OVERHEAD_BYTES;
  }
}
