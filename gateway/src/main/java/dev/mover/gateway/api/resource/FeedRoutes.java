package dev.mover.gateway.api.resource;

import dev.mover.directory.DirectoryClient;
import dev.mover.directory.Topology;
import dev.mover.gateway.api.request.ApiRequest;
import dev.mover.gateway.api.request.ApiRoute;
import dev.mover.gateway.api.request.LongPoll;
import dev.mover.gateway.api.request.Parameters;
import dev.mover.gateway.auth.Scope;
import dev.mover.gateway.feed.FeedPage;
import dev.mover.gateway.feed.FeedReader;
import dev.mover.gateway.http.HttpError;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.FeedCursor;
import dev.mover.runtime.memory.MemoryReservation;
import dev.mover.runtime.time.Deadline;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** The feed of repository changes. It is a POST because a cursor can be too long for a URL. */
public record FeedRoutes(DirectoryClient directory, Topology topology) {
  private static final int MAX_CURSOR_LENGTH = 1 << 20;
  private static final int MAX_LIMIT = 10_000;

  /** A copy's record, encoded and parsed, and its entry in the page. */
  private static final int HEAP_BYTES_PER_ITEM = 1024;

  private static final Duration MEMORY_TIMEOUT = Duration.ofSeconds(20);

  /** Each poll reads from every namespace. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  public List<ApiRoute> getRoutes() {
    return List.of(
        new ApiRoute(
            "POST",
            "/repositories/changes",
            List.of("cursor", "limit", "waitMillis"),
            Scope.READ,
            /* isPerResource= */ false,
            this::listChanges));
  }

  private FeedPage listChanges(ApiRequest request) throws IOException {
    Parameters parameters = request.parameters();
    FeedCursor cursor =
        FeedReader.parseCursor(parameters.getStringOrEmpty("cursor", MAX_CURSOR_LENGTH));
    int limit = (int) parameters.getLongOrDefault("limit", 1, MAX_LIMIT, MAX_LIMIT);
    Duration timeout = LongPoll.parseTimeout(request);
    if (topology.getClusterView().getDirectoryFeatureLevel() <= FeatureLevel.BASELINE
        && topology.refresh().getDirectoryFeatureLevel() <= FeatureLevel.BASELINE) {
      throw HttpError.refused("the feed needs every member of the directory to be upgraded");
    }
    FeedReader reader = new FeedReader(directory, topology);
    return LongPoll.waitUntil(
        timeout,
        POLL_INTERVAL,
        () -> {
          try (MemoryReservation _ =
              request
                  .responseMemory()
                  .reserve((long) limit * HEAP_BYTES_PER_ITEM, Deadline.after(MEMORY_TIMEOUT))) {
            return reader.readPage(cursor, limit);
          }
        },
        page -> !page.items().isEmpty() || page.hasMore() || page.resyncReason() != null);
  }
}
