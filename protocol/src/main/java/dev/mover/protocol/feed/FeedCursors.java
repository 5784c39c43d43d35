package dev.mover.protocol.feed;

import dev.mover.protocol.FeedCursor;
import dev.mover.protocol.FeedCursor.NamespacePosition;
import dev.mover.protocol.ListChangedCopiesRequest;
import dev.mover.protocol.ListChangedCopiesResponse;
import dev.mover.protocol.ListChangedRoutesResponse;
import java.util.Map;
import java.util.Optional;

/**
 * Advances a consumer's cursor through the feed of repository changes, which merges the directory's
 * change stream with each namespace's {@link dev.mover.protocol.namespace.ChangeIndex}.
 *
 * <p>No change is skipped. A write stays in its copy's index until Retire, or for some time after
 * Purge. Retire follows the successor's Activate, which is a change in the successor's namespace; a
 * purge, a create, a rename and a move are changes in the directory. A position advances only over
 * what a response has listed, and only within one history of its log.
 */
public final class FeedCursors {
  private FeedCursors() {}

  public static ListChangedCopiesRequest createRequest(NamespacePosition position, int limit) {
    return ListChangedCopiesRequest.newBuilder()
        .setAfterIndex(position.getIndex())
        .setAfter(position.getScanAfter())
        .setLimit(limit)
        .build();
  }

  /**
   * A scan ends at the index of its first page, because the copies on that page may have changed
   * again before its last.
   */
  public static NamespacePosition advancePosition(
      NamespacePosition position, ListChangedCopiesResponse response) {
    long scanIndex = position.hasScanAfter() ? position.getScanIndex() : response.getIndex();
    NamespacePosition.Builder next =
        NamespacePosition.newBuilder().setHistoryId(response.getHistoryId());
    return response.getHasMore()
        ? next.setIndex(position.getIndex())
            .setScanIndex(scanIndex)
            .setScanAfter(response.getRecordsList().getLast().getId())
            .build()
        : next.setIndex(scanIndex).build();
  }

  /** Returns the position after every change that {@code response} could list. */
  public static NamespacePosition skipToEnd(ListChangedCopiesResponse response) {
    return NamespacePosition.newBuilder()
        .setHistoryId(response.getHistoryId())
        .setIndex(response.getIndex())
        .build();
  }

  /**
   * Returns the cursor of the next page of the read that has advanced from {@code previous} to
   * {@code next}, or empty if that read has reached its end. The end is fixed, so that writers
   * cannot postpone it. The directory's is fixed last, so that it covers the move of every copy
   * that was retired before a scan reached it.
   */
  public static Optional<FeedCursor> continueRead(
      FeedCursor previous,
      FeedCursor next,
      ListChangedRoutesResponse routes,
      Map<String, ListChangedCopiesResponse> responsesByNamespace) {
    FeedCursor.Builder continuation = next.toBuilder();
    boolean isScanning = false;
    for (Map.Entry<String, ListChangedCopiesResponse> entry : responsesByNamespace.entrySet()) {
      String name = entry.getKey();
      long endIndex = previous.getEndIndexesOrDefault(name, entry.getValue().getIndex());
      continuation.putEndIndexes(name, endIndex);
      isScanning |= next.getNamespacesOrThrow(name).getIndex() < endIndex;
    }
    if (isScanning) {
      return Optional.of(continuation.build());
    }
    long endRevision =
        previous.hasEndRevision()
                && previous.getEndIndexesMap().equals(continuation.getEndIndexesMap())
            ? previous.getEndRevision()
            : routes.getEnd().getRevision();
    return next.getDirectoryPosition().getRevision() < endRevision
        ? Optional.of(continuation.setEndRevision(endRevision).build())
        : Optional.empty();
  }

  /** Returns why the responses do not continue {@code cursor}, if they do not. */
  public static Optional<String> findDiscontinuity(
      FeedCursor cursor,
      ListChangedRoutesResponse routes,
      Map<String, ListChangedCopiesResponse> responsesByNamespace) {
    if (!cursor.hasDirectoryPosition()) {
      return Optional.of("no cursor was given");
    }
    if (!cursor.getDirectoryPosition().getDirectoryId().equals(routes.getEnd().getDirectoryId())) {
      return Optional.of("the directory was rebuilt, or the cursor is from another cluster");
    }
    if (cursor.getDirectoryHistoryId() != routes.getHistoryId()
        || cursor.getDirectoryPosition().getRevision() > routes.getEnd().getRevision()) {
      return Optional.of("the directory was recovered and may have lost changes");
    }
    if (routes.getChanges().getResyncRequired()) {
      return Optional.of("the cursor is older than the directory's retained changes");
    }
    return responsesByNamespace.entrySet().stream()
        .filter(entry -> cursor.containsNamespaces(entry.getKey()))
        .filter(
            entry -> !isContinued(cursor.getNamespacesOrThrow(entry.getKey()), entry.getValue()))
        .map(entry -> "namespace " + entry.getKey() + " was recovered or replaced")
        .findFirst();
  }

  private static boolean isContinued(
      NamespacePosition position, ListChangedCopiesResponse response) {
    return position.getHistoryId() == response.getHistoryId()
        && Math.max(position.getIndex(), position.getScanIndex()) <= response.getIndex();
  }
}
