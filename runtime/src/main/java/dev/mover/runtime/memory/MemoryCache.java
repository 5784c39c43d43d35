package dev.mover.runtime.memory;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Evicts recomputable data by bytes, with the CLOCK algorithm. It uses the memory that the other
 * pools leave. The data stays in its entry, so a hit takes no lock. Thread-safe.
 */
public final class MemoryCache {
  /** The holder of cached data. */
  public abstract static class Entry {
    /** A lost update only changes the eviction order. */
    private boolean isReferenced;

    /** Guarded by the cache's monitor. 0 unless the entry is in the cache. */
    private long cachedBytes;

    protected final void markReferenced() {
      if (!isReferenced) {
        isReferenced = true;
      }
    }

    /** Drops the data. Runs on any thread, and must not block or take a lock. */
    protected abstract void evict();
  }

  private final MemoryBudget budget;
  private final PoolState pool;
  private final Deque<Entry> entries = new ArrayDeque<>();

  MemoryCache(MemoryBudget budget, PoolState pool) {
    this.budget = budget;
    this.pool = pool;
  }

  /** Accounts for data that {@code entry} has just stored. The entry may be evicted at once. */
  public synchronized void addEntry(Entry entry, long sizeBytes) {
    if (entry.cachedBytes == 0) {
      entries.addLast(entry);
    }
    long newBytes = Math.max(1, sizeBytes);
    pool.usedBytes.addAndGet(newBytes - entry.cachedBytes);
    entry.cachedBytes = newBytes;
    evictExcess();
  }

  /** Returns whether a scan should add what it reads. In a fuller cache it would only evict. */
  public boolean admitsScans() {
    return pool.usedBytes.get() < budget.getLimitBytes(MemoryPool.CACHE) / 2;
  }

  void trimToBudget() {
    long usedBytes = pool.usedBytes.get();
    if (usedBytes > pool.guaranteedBytes && usedBytes > budget.getLimitBytes(MemoryPool.CACHE)) {
      evictExcess();
    }
  }

  private synchronized void evictExcess() {
    long limitBytes = budget.getLimitBytes(MemoryPool.CACHE);
    for (int secondChanceCount = entries.size(); pool.usedBytes.get() > limitBytes; ) {
      Entry entry = entries.removeFirst();
      if (entry.isReferenced && secondChanceCount-- > 0) {
        entry.isReferenced = false;
        entries.addLast(entry);
      } else {
        entry.evict();
        pool.usedBytes.addAndGet(-entry.cachedBytes);
        entry.cachedBytes = 0;
      }
    }
  }
}
