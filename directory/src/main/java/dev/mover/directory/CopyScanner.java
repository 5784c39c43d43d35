package dev.mover.directory;

import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.ListCopiesRequest;
import dev.mover.protocol.ListCopiesResponse;
import dev.mover.protocol.plan.RebuildPlanner;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.Optional;
import java.util.PriorityQueue;

/** Merges the namespaces' listings by resource id. It holds one page of each. Not thread-safe. */
final class CopyScanner {
  private final PriorityQueue<Cursor> cursors =
      new PriorityQueue<>(Comparator.comparing(Cursor::getResourceId));

  CopyScanner(Collection<NamespaceClient> namespaces) throws IOException {
    for (NamespaceClient namespace : namespaces) {
      enqueueCursor(new Cursor(namespace));
    }
  }

  /** Returns a planner that has every listed copy of the next resource. */
  Optional<RebuildPlanner> readResource() throws IOException {
    if (cursors.isEmpty()) {
      return Optional.empty();
    }
    String resourceId = cursors.element().getResourceId();
    RebuildPlanner planner = new RebuildPlanner(resourceId);
    while (!cursors.isEmpty() && cursors.element().getResourceId().equals(resourceId)) {
      Cursor cursor = cursors.remove();
      planner.acceptRecord(cursor.namespace.getName(), cursor.records.removeFirst());
      enqueueCursor(cursor);
    }
    return Optional.of(planner);
  }

  private void enqueueCursor(Cursor cursor) throws IOException {
    if (cursor.records.isEmpty() && cursor.hasMore) {
      cursor.readPage();
    }
    if (!cursor.records.isEmpty()) {
      cursors.add(cursor);
    }
  }

  private static final class Cursor {
    private final NamespaceClient namespace;
    private final ListCopiesRequest.Builder request = ListCopiesRequest.newBuilder();
    private final Deque<CopyRecord> records = new ArrayDeque<>();
    private boolean hasMore = true;

    Cursor(NamespaceClient namespace) {
      this.namespace = namespace;
    }

    String getResourceId() {
      return records.getFirst().getId().getResourceId();
    }

    void readPage() throws IOException {
      ListCopiesResponse page = namespace.listCopies(request);
      records.addAll(page.getRecordsList());
      hasMore = page.getHasMore();
      if (hasMore) {
        request.setAfter(records.getLast().getId());
      }
    }
  }
}
