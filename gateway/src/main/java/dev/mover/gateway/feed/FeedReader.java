package dev.mover.gateway.feed;

import com.google.common.collect.Lists;
import com.google.common.io.BaseEncoding;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.mover.directory.DirectoryClient;
import dev.mover.directory.Topology;
import dev.mover.gateway.feed.FeedPage.Change;
import dev.mover.gateway.feed.FeedPage.ChangeType;
import dev.mover.gateway.feed.FeedPage.UnavailableNamespace;
import dev.mover.gateway.http.HttpError;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.FeedCursor;
import dev.mover.protocol.FeedCursor.NamespacePosition;
import dev.mover.protocol.ListChangedCopiesResponse;
import dev.mover.protocol.ListChangedRoutesResponse;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.ResourceRoute;
import dev.mover.protocol.directory.Resources;
import dev.mover.protocol.feed.FeedCursors;
import dev.mover.protocol.namespace.Copies;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.memory.MemoryAccount;
import dev.mover.runtime.memory.MemoryReservation;
import dev.mover.runtime.time.Deadline;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;

/** Reads the feed that {@link FeedCursors} describes. It keeps no state for a consumer. */
public record FeedReader(DirectoryClient directory, Topology topology) {
  /** Longer than an election. One unavailable namespace delays each page by this much. */
  private static final Duration NAMESPACE_TIMEOUT = Duration.ofSeconds(3);

  /** A copy's record, encoded and parsed, and its entry in the page. */
  private static final int HEAP_BYTES_PER_ITEM = 1024;

  private static final Duration MEMORY_TIMEOUT = Duration.ofSeconds(20);
  private static final int IDS_PER_QUERY = 1_000;
  private static final BaseEncoding CURSOR_ENCODING = BaseEncoding.base64Url().omitPadding();

  public static FeedCursor parseCursor(String text) throws HttpError {
    try {
      FeedCursor cursor = FeedCursor.parseFrom(CURSOR_ENCODING.decode(text));
      if (text.isEmpty()
          || (cursor.hasDirectoryPosition() && cursor.getDirectoryPosition().getRevision() >= 0)) {
        return cursor;
      }
    } catch (InvalidProtocolBufferException | IllegalArgumentException _) {
      // Reported below.
    }
    throw HttpError.invalidArgument("field 'cursor' is not a cursor that this route has returned");
  }

  /**
   * The directory and each namespace get an equal share of {@code limit}, and at least 1.
   *
   * <p>Each namespace is first asked for one record, so that nothing is reserved in {@code memory}
   * during the timeout of an unavailable one. Those with more records are then read again.
   */
  public FeedPage readPage(FeedCursor cursor, int limit, MemoryAccount memory) throws IOException {
    List<String> namespaces = listNamespaces();
    int share = cursor.hasDirectoryPosition() ? Math.max(1, limit / (namespaces.size() + 1)) : 0;
    Map<String, ListChangedCopiesResponse> responses = new ConcurrentSkipListMap<>();
    Map<String, UnavailableNamespace> unavailable = new ConcurrentSkipListMap<>();
    readNamespaces(namespaces, cursor, Math.min(share, 1), responses, unavailable);
    List<String> truncatedNamespaces =
        responses.entrySet().stream()
            .filter(entry -> share > 1 && entry.getValue().getHasMore())
            .map(Map.Entry::getKey)
            .toList();
    long sizeBytes = (truncatedNamespaces.size() + 1L) * share * HEAP_BYTES_PER_ITEM;
    try (MemoryReservation _ = memory.reserve(sizeBytes, Deadline.after(MEMORY_TIMEOUT))) {
      readNamespaces(truncatedNamespaces, cursor, share, responses, unavailable);
      return createPage(cursor, share, responses, unavailable);
    }
  }

  /** Leaves each of {@code namespaces} in either {@code responses} or {@code unavailable}. */
  private void readNamespaces(
      List<String> namespaces,
      FeedCursor cursor,
      int limit,
      Map<String, ListChangedCopiesResponse> responses,
      Map<String, UnavailableNamespace> unavailable)
      throws IOException {
    ParallelTasks.runAllCalls(
        namespaces,
        namespaces.size(),
        name -> {
          try {
            responses.put(name, listChangedCopies(name, getPosition(cursor, name), limit));
          } catch (RpcException e) {
            responses.remove(name);
            unavailable.put(name, new UnavailableNamespace(name, String.valueOf(e.getMessage())));
          }
        });
  }

  private FeedPage createPage(
      FeedCursor cursor,
      int share,
      Map<String, ListChangedCopiesResponse> responses,
      Map<String, UnavailableNamespace> unavailable)
      throws IOException {
    List<Change> items = describeCopies(responses);
    // Read last, so that it has the move of every copy that was retired before its namespace's
    // read.
    ListChangedRoutesResponse routes =
        directory.listChangedRoutes(cursor.getDirectoryPosition(), share);
    addRoutes(routes.getChanges().getRoutesList(), items);

    String resyncReason = FeedCursors.findDiscontinuity(cursor, routes, responses).orElse(null);
    boolean isResync = resyncReason != null;
    FeedCursor.Builder next =
        FeedCursor.newBuilder()
            .setDirectoryHistoryId(routes.getHistoryId())
            .setDirectoryPosition(isResync ? routes.getEnd() : routes.getChanges().getPosition());
    unavailable.keySet().stream()
        .filter(cursor::containsNamespaces)
        .forEach(name -> next.putNamespaces(name, cursor.getNamespacesOrThrow(name)));
    for (Map.Entry<String, ListChangedCopiesResponse> entry : responses.entrySet()) {
      ListChangedCopiesResponse response = entry.getValue();
      NamespacePosition position =
          isResync
              ? FeedCursors.skipToEnd(response)
              : FeedCursors.advancePosition(getPosition(cursor, entry.getKey()), response);
      next.putNamespaces(entry.getKey(), position);
    }
    Optional<FeedCursor> continuation =
        isResync
            ? Optional.empty()
            : FeedCursors.continueRead(cursor, next.build(), routes, responses);
    return new FeedPage(
        isResync ? List.of() : items,
        formatCursor(next.build()),
        continuation.isPresent(),
        continuation.map(FeedReader::formatCursor).orElse(null),
        resyncReason,
        List.copyOf(unavailable.values()));
  }

  private static String formatCursor(FeedCursor cursor) {
    return CURSOR_ENCODING.encode(cursor.toByteArray());
  }

  /** A fenced namespace holds no current copy, and the directory reports what it has lost. */
  private List<String> listNamespaces() throws IOException {
    List<String> names = new ArrayList<>();
    directory.forEachPage(
        DirectoryQuery.newBuilder().setTable(DirectoryQuery.Table.NAMESPACES).build(),
        page ->
            page.getNamespacesList().stream()
                .filter(
                    namespace ->
                        namespace.getCondition() != NamespaceRecord.Condition.DECLARED_LOST
                            && namespace.getCondition() != NamespaceRecord.Condition.REMOVING)
                .forEach(namespace -> names.add(namespace.getName())));
    return names;
  }

  private static NamespacePosition getPosition(FeedCursor cursor, String namespace) {
    return cursor.getNamespacesOrDefault(namespace, NamespacePosition.getDefaultInstance());
  }

  private ListChangedCopiesResponse listChangedCopies(
      String namespace, NamespacePosition position, int limit) throws RpcException {
    return topology
        .getClient(namespace)
        .call(
            StorageMethods.LIST_CHANGED_COPIES,
            FeedCursors.createRequest(position, limit),
            NAMESPACE_TIMEOUT);
  }

  /** A repository that moves between two reads is listed twice, with its later copy last. */
  private List<Change> describeCopies(Map<String, ListChangedCopiesResponse> responses)
      throws IOException {
    List<CopyRecord> copies =
        responses.values().stream()
            .flatMap(response -> response.getRecordsList().stream())
            .sorted(Comparator.comparing(CopyRecord::getId, Copies.ID_ORDER))
            .toList();
    Map<String, String> namesById =
        readNames(
            copies.stream()
                .filter(FeedReader::lacksCurrentName)
                .map(copy -> copy.getId().getResourceId())
                .toList());
    List<Change> items = new ArrayList<>();
    for (CopyRecord copy : copies) {
      String id = copy.getId().getResourceId();
      String name = lacksCurrentName(copy) ? namesById.get(id) : copy.getAttributes().getName();
      // Without a name the repository is not yet created, or purged: the directory reports either.
      if (name != null) {
        items.add(new Change(id, name, getChangeType(copy)));
      }
    }
    return items;
  }

  /** A sealed copy is listed for its last writes, but its attributes may be outdated. */
  private static boolean lacksCurrentName(CopyRecord copy) {
    return !Copies.isCurrent(copy) || Copies.needsName(copy);
  }

  private static ChangeType getChangeType(CopyRecord copy) {
    if (!Copies.isCurrent(copy)) {
      return ChangeType.ROUTED;
    }
    return copy.getAttributes().getClosed() ? ChangeType.DELETED : ChangeType.UPDATED;
  }

  private Map<String, String> readNames(List<String> ids) throws IOException {
    Map<String, String> namesById = new HashMap<>();
    for (List<String> batch : Lists.partition(ids, IDS_PER_QUERY)) {
      DirectoryQuery.Builder query = DirectoryQuery.newBuilder();
      query.getResourceIdsBuilder().addAllIds(batch);
      for (ResourceRecord resource : directory.query(query.build()).getResourcesList()) {
        if (Resources.isLive(resource)) {
          namesById.put(resource.getId(), resource.getName());
        }
      }
    }
    return namesById;
  }

  private static void addRoutes(List<ResourceRoute> routes, List<Change> items) {
    routes.stream()
        .filter(route -> route.getSpec().getKind() == ResourceKind.REPOSITORY)
        .map(
            route ->
                new Change(
                    route.getId(),
                    route.getName(),
                    route.getRemoved() ? ChangeType.DELETED : ChangeType.ROUTED))
        .distinct()
        .forEach(items::add);
  }
}
