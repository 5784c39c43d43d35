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
import dev.mover.protocol.FeedCursor;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** The feed of repository changes. It is a POST because a cursor can be too long for a URL. */
public record FeedRoutes(DirectoryClient directory, Topology topology) {
  private static final int MAX_CURSOR_LENGTH = 1 << 20;
  private static final int MAX_LIMIT = 10_000;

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
    FeedReader reader = new FeedReader(directory, topology);
    return LongPoll.waitUntil(
        timeout,
        POLL_INTERVAL,
        () -> reader.readPage(cursor, limit, request.responseMemory()),
        page -> !page.items().isEmpty() || page.hasMore() || page.resyncReason() != null);
  }
}
