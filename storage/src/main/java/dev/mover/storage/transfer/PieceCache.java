package dev.mover.storage.transfer;

import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.storage.spi.SnapshotSource.Piece;
import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * The pieces that this node is fetching, or has fetched and not yet passed to every receiver that
 * needs them. The oldest are evicted when the memory budget requires it, so a slow receiver never
 * holds up a fast one. Thread-safe.
 */
final class PieceCache {
  @FunctionalInterface
  interface Loader {
    PieceContent loadPiece() throws IOException;
  }

  record Key(String sessionId, Piece piece) {}

  private static final class Entry {
    final CompletableFuture<PieceContent> content = new CompletableFuture<>();
    final Set<String> pendingReaders;
    long accountedBytes;

    Entry(Collection<String> readers) {
      pendingReaders = new HashSet<>(readers);
    }
  }

  private final MemoryBudget budget;
  private final SequencedMap<Key, Entry> entries = new LinkedHashMap<>();

  PieceCache(MemoryBudget budget) {
    this.budget = budget;
  }

  /**
   * Returns the piece for {@code reader}. The first caller runs {@code loader}, and the result is
   * kept for the other {@code expectedReaders}.
   */
  PieceContent getPiece(Key key, String reader, Collection<String> expectedReaders, Loader loader)
      throws IOException {
    Entry created = new Entry(expectedReaders);
    Entry entry;
    synchronized (this) {
      entry = entries.computeIfAbsent(key, _ -> created);
      entry.pendingReaders.remove(reader);
      if (entry.pendingReaders.isEmpty()) {
        removeEntry(key, entry);
      }
    }
    if (entry == created) {
      return loadEntry(key, entry, loader);
    }
    try {
      return entry.content.join();
    } catch (CompletionException e) {
      throw new IOException(String.valueOf(e.getCause()), e);
    }
  }

  synchronized void removeSession(String sessionId) {
    entries
        .entrySet()
        .removeIf(
            item -> {
              boolean isRemoved = item.getKey().sessionId().equals(sessionId);
              if (isRemoved) {
                releaseMemory(item.getValue());
              }
              return isRemoved;
            });
  }

  private PieceContent loadEntry(Key key, Entry entry, Loader loader) throws IOException {
    try {
      PieceContent content = loader.loadPiece();
      entry.content.complete(content);
      retainEntry(key, entry, content.bytes().size());
      return content;
    } catch (IOException | RuntimeException e) {
      removeEntry(key, entry);
      entry.content.completeExceptionally(e);
      throw e;
    }
  }

  private synchronized void retainEntry(Key key, Entry entry, int sizeBytes) {
    if (entries.get(key) != entry) {
      return;
    }
    entry.accountedBytes = sizeBytes;
    budget.addUsage(MemoryPool.SENT_PIECES, sizeBytes);
    var oldestFirst = entries.values().iterator();
    while (oldestFirst.hasNext() && budget.isOverLimit(MemoryPool.SENT_PIECES)) {
      Entry oldest = oldestFirst.next();
      if (oldest.accountedBytes > 0) {
        oldestFirst.remove();
        releaseMemory(oldest);
      }
    }
  }

  private synchronized void removeEntry(Key key, Entry entry) {
    if (entries.remove(key, entry)) {
      releaseMemory(entry);
    }
  }

  private void releaseMemory(Entry entry) {
    budget.addUsage(MemoryPool.SENT_PIECES, -entry.accountedBytes);
  }
}
