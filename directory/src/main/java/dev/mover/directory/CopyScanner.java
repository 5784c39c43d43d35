package dev.mover.directory;

import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.ListCopiesRequest;
import dev.mover.protocol.ListCopiesResponse;
import dev.mover.protocol.plan.ReconciliationPlanner;
import dev.mover.rpc.service.NamespaceClient;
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

  /** Creates the planner of one resource. */
  @FunctionalInterface
  interface PlannerFactory {
    ReconciliationPlanner createPlanner(String resourceId) throws IOException;
  }

  /** {@code directory} adds the ids of resources that may be in no namespace's listing. */
  CopyScanner(Collection<NamespaceClient> namespaces, Listing directory) throws IOException {
    enqueueCursor(new Cursor("", directory));
    for (NamespaceClient namespace : namespaces) {
      enqueueCursor(new Cursor(namespace.getName(), namespace::listCopies));
      // A member keeps a modified replica of a DELETED copy, and only that member knows.
      for (String address : namespace.getMemberAddresses()) {
        enqueueCursor(
            new Cursor(
                namespace.getName(), request -> namespace.listPendingDeletions(address, request)));
      }
    }
  }

  /** Returns a planner that has every listed copy of the next resource. */
  Optional<ReconciliationPlanner> readResource(PlannerFactory factory) throws IOException {
    if (cursors.isEmpty()) {
      return Optional.empty();
    }
    String resourceId = cursors.element().getResourceId();
    ReconciliationPlanner planner = factory.createPlanner(resourceId);
    while (!cursors.isEmpty() && cursors.element().getResourceId().equals(resourceId)) {
      Cursor cursor = cursors.remove();
      CopyRecord record = cursor.records.removeFirst();
      if (!cursor.namespace.isEmpty()) {
        planner.addExistingCopy(cursor.namespace, record);
      }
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

  @FunctionalInterface
  interface Listing {
    ListCopiesResponse readPage(ListCopiesRequest.Builder request) throws IOException;
  }

  private static final class Cursor {
    private final String namespace;
    private final Listing listing;
    private final ListCopiesRequest.Builder request = ListCopiesRequest.newBuilder();
    private final Deque<CopyRecord> records = new ArrayDeque<>();
    private boolean hasMore = true;

    Cursor(String namespace, Listing listing) {
      this.listing = listing;
      this.namespace = namespace;
    }

    String getResourceId() {
      return records.getFirst().getId().getResourceId();
    }

    void readPage() throws IOException {
      ListCopiesResponse page = listing.readPage(request);
      records.addAll(page.getRecordsList());
      hasMore = page.getHasMore();
      if (hasMore) {
        request.setAfter(records.getLast().getId());
      }
    }
  }
}
