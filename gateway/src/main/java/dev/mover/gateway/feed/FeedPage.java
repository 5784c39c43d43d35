package dev.mover.gateway.feed;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One response of the feed of repository changes.
 *
 * @param cursor continues after this page
 * @param hasMore the next page should be read at once
 * @param nextPageCursor set with {@code hasMore}: like {@code cursor}, but it keeps this read's end
 * @param resyncReason if set, changes before {@code cursor} are not reported
 * @param unavailableNamespaces their changes are reported once they answer
 */
public record FeedPage(
    List<Change> items,
    String cursor,
    boolean hasMore,
    @Nullable String nextPageCursor,
    @Nullable String resyncReason,
    List<UnavailableNamespace> unavailableNamespaces) {
  /** What a consumer learns about a repository. */
  public enum ChangeType {
    /** It exists, and its refs or HEAD may have changed. */
    UPDATED,
    DELETED,
    /** It was created, renamed or moved, and may have been written. It may still be deleted. */
    ROUTED
  }

  public record Change(String id, String name, ChangeType type) {}

  public record UnavailableNamespace(String namespace, String reason) {}
}
