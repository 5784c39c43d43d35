package dev.mover.storage.replica;

import dev.mover.protocol.Change;
import dev.mover.protocol.Digest;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive changes of one copy in memory. Past its own limit, or that of its memory pool, it
 * drops the oldest; a restore then replaces them. Thread-safe.
 */
public final class ChangeBuffer {
  private static final long MAX_BYTES = 64L << 20;
  private static final long GUARANTEED_BYTES = 64L << 10;

  /** A change, and the digests before and after it if they are known. */
  public record Entry(Change change, @Nullable Digest baseDigest, @Nullable Digest digest) {
    long getVersion() {
      return change.getReceipt().getVersion();
    }
  }

  private final MemoryBudget budget;
  private final MemoryPool pool;
  private final Deque<Entry> entries = new ArrayDeque<>(0);
  private long sizeBytes;

  ChangeBuffer(MemoryBudget budget, MemoryPool pool) {
    this.pool = pool;
    this.budget = budget;
  }

  /** Returns the entries above {@code version}, or none if the first of them was dropped. */
  public synchronized List<Entry> getEntriesAfter(long version) {
    if (entries.isEmpty() || entries.getFirst().getVersion() > version + 1) {
      return List.of();
    }
    return entries.reversed().stream()
        .takeWhile(entry -> entry.getVersion() > version)
        .toList()
        .reversed();
  }

  /** Returns the lowest version from which the entries lead to {@code targetVersion}. */
  synchronized long getBaseVersion(long targetVersion) {
    return entries.isEmpty() || entries.getLast().getVersion() < targetVersion
        ? targetVersion
        : Math.min(targetVersion, entries.getFirst().getVersion() - 1);
  }

  synchronized void addEntry(Entry entry) {
    if (!entries.isEmpty() && entries.getLast().getVersion() + 1 != entry.getVersion()) {
      clear();
    }
    entries.addLast(entry);
    addBytes(entry.change().getSerializedSize());
  }

  /** Drops the entries up to {@code version}, and returns the change that follows it, if any. */
  synchronized @Nullable Change peekChangeAfter(long version) {
    dropThrough(version);
    Entry first = entries.peekFirst();
    return first != null && first.getVersion() == version + 1 ? first.change() : null;
  }

  synchronized void dropThrough(long version) {
    while (!entries.isEmpty() && entries.getFirst().getVersion() <= version) {
      removeOldest();
    }
  }

  /** Returns whether the producer should consume entries itself before it adds more. */
  synchronized boolean isHalfFull() {
    return sizeBytes > MAX_BYTES / 2 || budget.getUsedBytes(pool) > budget.getLimitBytes(pool) / 2;
  }

  synchronized void dropExcess() {
    while (sizeBytes > MAX_BYTES || (sizeBytes > GUARANTEED_BYTES && budget.isOverLimit(pool))) {
      removeOldest();
    }
  }

  synchronized void clear() {
    entries.clear();
    addBytes(-sizeBytes);
  }

  private void removeOldest() {
    Entry entry = entries.removeFirst();
    addBytes(-entry.change().getSerializedSize());
  }

  private void addBytes(long byteCount) {
    sizeBytes += byteCount;
    budget.addUsage(pool, byteCount);
  }
}
