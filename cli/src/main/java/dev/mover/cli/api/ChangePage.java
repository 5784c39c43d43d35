package dev.mover.cli.api;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** One response of the feed of repository changes. */
public record ChangePage(JsonNode json) {
  /** An empty {@code cursor} starts at the present, with a resync. */
  public static ChangePage read(ApiClient client, String cursor, Duration wait) throws IOException {
    return new ChangePage(
        client.post(
            "/repositories/changes", Map.of("cursor", cursor, "waitMillis", wait.toMillis())));
  }

  public Iterable<JsonNode> getItems() {
    return json.path("items");
  }

  public String getCursor() {
    return json.path("cursor").asText();
  }

  /** Returns the cursor for the next page of this read. It must not be stored for a later one. */
  public String getNextPageCursor() {
    return json.path("nextPageCursor").asText(getCursor());
  }

  public boolean hasMore() {
    return json.path("hasMore").asBoolean();
  }

  public Optional<String> findResyncReason() {
    return Optional.ofNullable(json.path("resyncReason").textValue());
  }

  /** Returns one message for each namespace whose changes the page lacks. */
  public List<String> describeUnavailableNamespaces() {
    return json.path("unavailableNamespaces")
        .valueStream()
        .map(
            entry ->
                "the changes of namespace %s follow once it answers (%s)"
                    .formatted(entry.path("namespace").asText(), entry.path("reason").asText()))
        .toList();
  }
}
