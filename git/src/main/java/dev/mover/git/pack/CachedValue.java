package dev.mover.git.pack;

import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryCache;
import java.lang.ref.WeakReference;
import org.jspecify.annotations.Nullable;

/**
 * A structure derived from a pack's index, which the process's cache may evict. An evicted value is
 * still shared while a reader uses it. Thread-safe.
 */
final class CachedValue<T> extends MemoryCache.Entry {
  /** A smaller value lives as long as its pack, and counts toward the pack's replica. */
  static final int MIN_EVICTABLE_BYTES = 32 << 10;

  private final WeakReference<T> weakValue;
  private volatile @Nullable T value;

  private CachedValue(T value) {
    this.value = value;
    weakValue = new WeakReference<>(value);
  }

  static <T> CachedValue<T> create(T value, long sizeBytes) {
    CachedValue<T> cached = new CachedValue<>(value);
    if (sizeBytes >= MIN_EVICTABLE_BYTES) {
      MemoryBudget.PROCESS.getCache().addEntry(cached, sizeBytes);
    }
    return cached;
  }

  @Nullable T getValue() {
    markReferenced();
    T strongValue = value;
    return strongValue != null ? strongValue : weakValue.get();
  }

  @Override
  protected void evict() {
    value = null;
  }
}
