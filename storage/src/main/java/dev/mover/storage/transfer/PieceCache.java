package dev.mover.storage.transfer;

import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.storage.spi.SnapshotSource.Piece;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * The pieces that this node is fetching, or has fetched and not yet passed to every receiver that
 * needs them. The oldest are evicted when the memory budget requires it, so a slow receiver never
 * holds up a fast one. Thread-safe.
 */
final class PieceCache {

  @FunctionalInterface
  interface Loader {
    /** Runs {@code onLastRelay} once it will wait for no relay any more. */
    PieceContent loadPiece(Runnable onLastRelay) throws IOException;
  }

  record Key(String sessionId, Piece piece) {}

  /** The cache's monitor guards the fields. */
  private static final class Entry {
    final Set<String> pendingReaders;

    /** Each gets its own reference to the content. */
    final List<CompletableFuture<PieceContent>> waiters = new ArrayList<>();

    volatile boolean mayAwaitRelay;
    @Nullable PieceContent content;

    Entry(Collection<String> readers, boolean mayAwaitRelay) {
      pendingReaders = new HashSet<>(readers);
      this.mayAwaitRelay = mayAwaitRelay;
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
   *
   * @param mayAwaitRelay if false, the result is empty while an earlier caller waits for a relay
   */
  Optional<PieceContent> getPiece(
      Key key,
      String reader,
      boolean mayAwaitRelay,
      Collection<String> expectedReaders,
      Loader loader)
      throws IOException {
    Entry created = new Entry(expectedReaders, mayAwaitRelay);
    CompletableFuture<PieceContent> result = new CompletableFuture<>();
    Entry entry;
    synchronized (this) {
      entry = entries.computeIfAbsent(key, _ -> created);
      if (entry.content != null) {
        result.complete(entry.content.retain());
      } else if (mayAwaitRelay || !entry.mayAwaitRelay) {
        entry.waiters.add(result);
      } else {
        return Optional.empty();
      }
      entry.pendingReaders.remove(reader);
      if (entry.pendingReaders.isEmpty() && entry.content != null) {
        removeEntry(key, entry);
      }
    }
    if (entry == created) {
      loadEntry(key, entry, loader);
    }
    try {
      return Optional.of(result.join());
    } catch (CompletionException e) {
      throw new IOException(String.valueOf(e.getCause()), e);
    }
  }

  synchronized void removeSession(String sessionId) {
    for (Key key :
        entries.keySet().stream().filter(each -> each.sessionId().equals(sessionId)).toList()) {
      releaseContent(Objects.requireNonNull(entries.remove(key)));
    }
  }

  private void loadEntry(Key key, Entry entry, Loader loader) throws IOException {
    try (PieceContent content = loader.loadPiece(() -> entry.mayAwaitRelay = false)) {
      completeEntry(key, entry, content);
    } catch (IOException | RuntimeException | Error e) {
      failEntry(key, entry, e);
      throw e;
    }
  }

  private synchronized void completeEntry(Key key, Entry entry, PieceContent content) {
    entry.waiters.forEach(waiter -> waiter.complete(content.retain()));
    if (entry.pendingReaders.isEmpty() || entries.get(key) != entry) {
      removeEntry(key, entry);
      return;
    }
    entry.content = content.retain();
    budget.addUsage(MemoryPool.SENT_PIECES, content.body().getCapacityBytes());
    Iterator<Entry> oldestFirst = entries.values().iterator();
    while (oldestFirst.hasNext() && budget.isOverLimit(MemoryPool.SENT_PIECES)) {
      Entry oldest = oldestFirst.next();
      if (oldest.content != null) {
        oldestFirst.remove();
        releaseContent(oldest);
      }
    }
  }

  private synchronized void failEntry(Key key, Entry entry, Throwable failure) {
    removeEntry(key, entry);
    entry.waiters.forEach(waiter -> waiter.completeExceptionally(failure));
  }

  private void removeEntry(Key key, Entry entry) {
    if (entries.remove(key, entry)) {
      releaseContent(entry);
    }
  }

  private void releaseContent(Entry entry) {
    if (entry.content != null) {
      budget.addUsage(MemoryPool.SENT_PIECES, -entry.content.body().getCapacityBytes());
      entry.content.close();
    }
  }
}
