package dev.mover.volume.nbd;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;

/**
 * Divides a server's connections among their exports. The readers of a volume, and its writers,
 * each hold at most three quarters of what the others leave. Thread-safe.
 */
final class ConnectionShares {
  private record Owner(String resourceId, boolean readOnly) {}

  private final long maxCount;
  private final Multiset<Owner> connections = HashMultiset.create();

  ConnectionShares(long maxCount) {
    this.maxCount = maxCount;
  }

  long getMaxCount() {
    return maxCount;
  }

  /** Counts a connection, or throws if it exceeds the share of {@code export}. */
  synchronized void addConnection(NbdExport export) throws IOException {
    Owner owner = new Owner(export.resourceId(), export.readOnly());
    int count = connections.count(owner);
    if (count > 0 && count >= (maxCount - (connections.size() - count)) * 3 / 4) {
      throw new IOException(
          "its %d connections are its share of the gateway's %d".formatted(count, maxCount));
    }
    connections.add(owner);
  }

  synchronized void removeConnection(NbdExport export) {
    connections.remove(new Owner(export.resourceId(), export.readOnly()));
  }
}
