package dev.mover.volume.store;

import static dev.mover.volume.VolumeGeometry.CHUNK_BYTES;

import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Remembers which chunks the latest changes wrote, while a snapshot or a verification needs to
 * know. Thread-safe.
 */
final class ChangeTracker {
  /** About 8 MiB of heap. */
  static final int DEFAULT_CAPACITY = 1 << 17;

  private static final int ENTRY_BYTES = 64;

  /** Kept even when memory is scarce, so that a copy can still converge. */
  private static final int MIN_ENTRY_COUNT = 4096;

  record Entry(long version, ChunkRange range, boolean zeroing) {}

  /** Keeps tracking enabled until it is closed. */
  interface Subscription extends AutoCloseable {
    @Override
    void close();
  }

  private final int capacity;
  private final Set<Object> subscribers = new HashSet<>();
  private Deque<Entry> entries = new ArrayDeque<>();

  /** Entries up to this version may be missing. */
  private long evictedVersion;

  private long writtenChunkTotal;

  ChangeTracker(int capacity, long currentVersion) {
    this.capacity = capacity;
    evictedVersion = currentVersion;
  }

  synchronized Subscription addSubscriber() {
    Object subscriber = new Object();
    subscribers.add(subscriber);
    return () -> removeSubscriber(subscriber);
  }

  synchronized void recordRun(long version, ChunkRun run) {
    writtenChunkTotal += run.getData().size() / CHUNK_BYTES;
    if (subscribers.isEmpty()) {
      evictedVersion = version;
      return;
    }
    entries.addLast(new Entry(version, ChunkRange.ofRun(run), run.getData().isEmpty()));
    addUsage(1);
    while (entries.size() > capacity
        || (entries.size() > MIN_ENTRY_COUNT
            && MemoryBudget.PROCESS.isOverLimit(MemoryPool.MOVE_JOURNALS))) {
      evictedVersion = entries.removeFirst().version;
      addUsage(-1);
    }
  }

  /** Returns the entries after {@code version}, oldest first, or empty if some are missing. */
  synchronized Optional<List<Entry>> getEntriesSince(long version) {
    return version < evictedVersion
        ? Optional.empty()
        : Optional.of(
            entries.reversed().stream()
                .takeWhile(entry -> entry.version > version)
                .toList()
                .reversed());
  }

  synchronized long getWrittenChunkTotal() {
    return writtenChunkTotal;
  }

  private synchronized void removeSubscriber(Object subscriber) {
    subscribers.remove(subscriber);
    if (subscribers.isEmpty() && !entries.isEmpty()) {
      evictedVersion = entries.getLast().version;
      addUsage(-entries.size());
      entries = new ArrayDeque<>();
    }
  }

  private static void addUsage(long entryCount) {
    MemoryBudget.PROCESS.addUsage(MemoryPool.MOVE_JOURNALS, entryCount * ENTRY_BYTES);
  }
}
