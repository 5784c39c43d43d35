package dev.mover.git.fetch;

import com.google.common.hash.HashCode;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.Pack;
import dev.mover.git.refs.RefState;
import dev.mover.runtime.background.BackgroundScheduler;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * The objects of concurrent fetches with equal arguments and an equal repository state. One fetch
 * selects them while the others wait without memory, and if it fails another takes over. The result
 * is dropped when the last of the fetches ends. Thread-safe.
 */
final class SharedSelection implements AutoCloseable {
  private static final int MIN_OBJECT_COUNT = 1024;
  private static final long INDEX_CHECK_NANOS_PER_OBJECT = 20;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Map<Key, SharedSelection> ACTIVE = new ConcurrentHashMap<>();

  /** Ref tables and packs are immutable, and are compared by identity. */
  private record Key(RefState state, List<Pack> packs, HashCode arguments) {}

  private final @Nullable Key key;
  private final Semaphore selectionPermit = new Semaphore(1);

  /** Weak, because only the responses that are being sent have reserved memory for it. */
  private volatile WeakReference<PackResponse.@Nullable Content> content =
      new WeakReference<>(null);

  /** Changed only inside the atomic operations of {@link #ACTIVE}. */
  private int userCount;

  private SharedSelection(@Nullable Key key) {
    this.key = key;
  }

  /** The caller closes the result once. */
  static SharedSelection open(FetchRequest request, RefState state, ObjectReader reader)
      throws IOException {
    if (reader.countStoredObjects() < MIN_OBJECT_COUNT) {
      return new SharedSelection(null);
    }
    return ACTIVE.compute(
        new Key(state, reader.getPacks(), request.hashSelectionArguments()),
        (key, existing) -> {
          SharedSelection shared = existing != null ? existing : new SharedSelection(key);
          shared.userCount++;
          return shared;
        });
  }

  /** Returns the result of any fetch's {@code selection}, or null while another fetch runs it. */
  PackResponse.@Nullable Content trySelectContent(
      ObjectReader reader, ObjectReader.Operation<PackResponse.Content> selection)
      throws IOException {
    PackResponse.Content result = content.get();
    if (result == null && selectionPermit.tryAcquire()) {
      try {
        result = content.get();
        if (result == null) {
          result = selection.run();
          content = new WeakReference<>(result);
          return result;
        }
      } finally {
        selectionPermit.release();
      }
    }
    if (result != null && result.plan().getObjectCount() >= MIN_OBJECT_COUNT) {
      // A walk would have detected a damaged id, which a delta's header may repeat.
      BackgroundScheduler.PROCESS.awaitProcessor(
          result.plan().getObjectCount() * INDEX_CHECK_NANOS_PER_OBJECT);
      reader.verifyIndexes();
    }
    return result;
  }

  /** Waits until no fetch is selecting. */
  void awaitSelection(Keepalive keepalive) throws IOException {
    while (!Uninterruptibles.tryAcquireUninterruptibly(selectionPermit, POLL_INTERVAL)) {
      keepalive.sendIfDue();
    }
    selectionPermit.release();
  }

  @Override
  public void close() {
    if (key != null) {
      ACTIVE.computeIfPresent(key, (_, shared) -> --shared.userCount == 0 ? null : shared);
    }
  }
}
