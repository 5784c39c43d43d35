package dev.mover.coordinator;

import dev.mover.protocol.NamespaceStatus;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/**
 * Runs a sweep's lookups of all records one at a time while many moves are open. Concurrent lookups
 * would take the processors that the directory's leader needs to apply the moves' commands.
 * Thread-safe.
 */
final class SweepThrottle {
  static final int MIN_MOVE_COUNT = 16;

  @FunctionalInterface
  interface Lookup<T> {
    T runLookup() throws IOException;
  }

  private final Supplier<List<NamespaceStatus>> namespaces;
  private final Lock lock = new ReentrantLock(/* fair= */ true);

  SweepThrottle(Supplier<List<NamespaceStatus>> namespaces) {
    this.namespaces = namespaces;
  }

  <T> T runLookup(Lookup<T> lookup) throws IOException {
    if (countOpenMoves() < MIN_MOVE_COUNT) {
      return lookup.runLookup();
    }
    lock.lock();
    try {
      return lookup.runLookup();
    } finally {
      lock.unlock();
    }
  }

  private long countOpenMoves() {
    return namespaces.get().stream()
        .mapToLong(status -> status.getRecord().getInboundMoveCount())
        .sum();
  }
}
