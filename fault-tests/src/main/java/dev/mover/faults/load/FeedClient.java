package dev.mover.faults.load;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.history.Operation.FeedRead;
import java.io.IOException;
import java.util.Map;
import java.util.Set;

/** Follows the feed of changes through random gateways, with pages of random size. */
final class FeedClient {
  private static final int MIN_PAGE_SIZE = 8;
  private static final int MAX_PAGE_SIZE = 200;

  private final ClientContext context;
  private String cursor = "";

  FeedClient(ClientContext context) {
    this.context = context;
  }

  void readPage() throws IOException {
    int limit = context.random().nextInt(MIN_PAGE_SIZE, MAX_PAGE_SIZE);
    JsonNode page =
        context.postRequest(
            "",
            "/repositories/changes",
            cursor.isEmpty() ? Map.of("limit", limit) : Map.of("limit", limit, "cursor", cursor),
            response ->
                response.map(FeedClient::parsePage).orElse(new FeedRead(Set.of(), false, false)));
    cursor = page.path("cursor").asText();
  }

  private static FeedRead parsePage(JsonNode page) {
    return new FeedRead(
        Set.copyOf(page.path("items").findValuesAsText("id")),
        page.hasNonNull("resyncReason"),
        !page.path("hasMore").asBoolean() && page.path("unavailableNamespaces").isEmpty());
  }
}
