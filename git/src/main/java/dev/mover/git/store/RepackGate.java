package dev.mover.git.store;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.runtime.time.Deadline;
import dev.mover.storage.spi.ProgressListener;
import dev.mover.storage.spi.RetryableException;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Orders a replica's repack with the other writes that its leader prepares. It affects only whether
 * they must be repeated; {@link dev.mover.protocol.namespace.PruneRules} decides what is safe.
 * Thread-safe.
 */
final class RepackGate {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

  /** Refused writes are held by their gateways, for twice as long by default. */
  static final Duration MAX_CLOSED_DURATION = Duration.ofSeconds(10);

  /** A write that was decided may never be committed. */
  private static final Duration APPLY_TIMEOUT = Duration.ofSeconds(1);

  /** One write, from before its validation until its response. */
  final class Ticket implements AutoCloseable {
    private volatile boolean isDecided;

    @Override
    public void close() {
      tickets.remove(this);
    }
  }

  private final Set<Ticket> tickets = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean isRepacking = new AtomicBoolean();
  private @Nullable Deadline reopening;
  private long decidedVersion;

  Ticket beginWrite() {
    Ticket ticket = new Ticket();
    tickets.add(ticket);
    return ticket;
  }

  /** Precedes the decision of writes that follow {@code version}. */
  synchronized void admitWrites(List<Ticket> batch, long version) throws RetryableException {
    if (reopening != null && !reopening.isExpired()) {
      throw new RetryableException("a repack is replacing the repository's packs");
    }
    batch.forEach(ticket -> ticket.isDecided = true);
    decidedVersion = version + batch.size();
  }

  /** Waits until no other repack runs. The caller then calls {@link #endRepack}. */
  void beginRepack(ProgressListener listener) throws IOException {
    waitUntil(() -> isRepacking.compareAndSet(false, true), listener);
  }

  void endRepack() {
    synchronized (this) {
      reopening = null;
    }
    isRepacking.set(false);
  }

  /** Waits for the writes that have begun, which may need objects that no ref reaches yet. */
  void awaitEarlierWrites(ProgressListener listener) throws IOException {
    Set<Ticket> earlier = Set.copyOf(tickets);
    waitUntil(() -> Collections.disjoint(tickets, earlier), listener);
  }

  /** Refuses further decisions, and waits until the store has applied the earlier ones. */
  void closeGate(LongSupplier appliedVersion, ProgressListener listener) throws IOException {
    long version;
    synchronized (this) {
      reopening = Deadline.after(MAX_CLOSED_DURATION);
      version = decidedVersion;
    }
    List<Ticket> decided = tickets.stream().filter(ticket -> ticket.isDecided).toList();
    waitUntil(() -> Collections.disjoint(tickets, decided), listener);
    Deadline deadline = Deadline.after(APPLY_TIMEOUT);
    waitUntil(() -> appliedVersion.getAsLong() >= version || deadline.isExpired(), listener);
  }

  private static void waitUntil(BooleanSupplier condition, ProgressListener listener)
      throws IOException {
    while (!condition.getAsBoolean()) {
      listener.reportProgress();
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }
}
