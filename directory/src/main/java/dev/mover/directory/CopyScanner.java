package dev.mover.directory;

import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.ListCopiesRequest;
import dev.mover.protocol.ListCopiesResponse;
import dev.mover.protocol.plan.ReconciliationPlanner;
import dev.mover.rpc.service.NamespaceClient;
import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.Optional;
import java.util.PriorityQueue;

/** Merges the namespaces' listings by resource id. It keeps one page of each. Not thread-safe. */
final class CopyScanner {
  @FunctionalInterface
  private interface Listing {
    ListCopiesResponse readPage(ListCopiesRequest.Builder request) throws IOException;
  }

  private record Cursor(String namespace, Listing listing, ListCopiesResponse page, int index) {
    String getResourceId() {
      return page.getRecords(index).getId().getResourceId();
    }
  }

  private final PriorityQueue<Cursor> cursors =
      new PriorityQueue<>(Comparator.comparing(Cursor::getResourceId));

  CopyScanner(Collection<NamespaceClient> namespaces) throws IOException {
    for (NamespaceClient namespace : namespaces) {
      String name = namespace.getName();
      readPage(name, namespace::listCopies, CopyId.getDefaultInstance());
      // A member keeps a modified replica of a DELETED copy, and only that member knows.
      for (String address : namespace.getMemberAddresses()) {
        Listing deletions = request -> namespace.listPendingDeletions(address, request);
        readPage(name, deletions, CopyId.getDefaultInstance());
      }
    }
  }

  /** Returns the lowest id of a resource whose copies have not been read. */
  Optional<String> peekResourceId() {
    return Optional.ofNullable(cursors.peek()).map(Cursor::getResourceId);
  }

  /** Passes on the copies of {@code resourceId}, if it is the next resource. */
  void readCopies(String resourceId, ReconciliationPlanner planner) throws IOException {
    while (peekResourceId().equals(Optional.of(resourceId))) {
      Cursor cursor = cursors.remove();
      CopyRecord record = cursor.page.getRecords(cursor.index);
      planner.addExistingCopy(cursor.namespace, record);
      if (cursor.index + 1 < cursor.page.getRecordsCount()) {
        cursors.add(new Cursor(cursor.namespace, cursor.listing, cursor.page, cursor.index + 1));
      } else if (cursor.page.getHasMore()) {
        readPage(cursor.namespace, cursor.listing, record.getId());
      }
    }
  }

  private void readPage(String namespace, Listing listing, CopyId after) throws IOException {
    ListCopiesResponse page = listing.readPage(ListCopiesRequest.newBuilder().setAfter(after));
    if (page.getRecordsCount() > 0) {
      cursors.add(new Cursor(namespace, listing, page, 0));
    }
  }
}
