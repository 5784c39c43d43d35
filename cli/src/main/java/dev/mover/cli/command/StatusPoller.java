package dev.mover.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.cli.api.ApiClient;
import dev.mover.cli.api.ApiException;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Long-polls a move or a drain. The operation runs on the servers, so polling outlasts an outage.
 */
final class StatusPoller {
  private static final Map<String, Integer> QUERY = Map.of("waitMillis", 500);
  private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration OUTAGE_TIMEOUT = Duration.ofMinutes(2);

  private StatusPoller() {}

  /**
   * Returns the first status that satisfies {@code condition}; passes earlier ones to {@code
   * observer}.
   */
  static JsonNode pollUntil(
      ApiClient client, String path, Predicate<JsonNode> condition, Consumer<JsonNode> observer)
      throws IOException {
    return pollUntil(client, path, QUERY, condition, observer);
  }

  static JsonNode pollUntil(
      ApiClient client,
      String path,
      Map<String, ?> query,
      Predicate<JsonNode> condition,
      Consumer<JsonNode> observer)
      throws IOException {
    long lastResponseNanos = System.nanoTime();
    while (true) {
      try {
        JsonNode status = client.get(path, query);
        if (condition.test(status)) {
          return status;
        }
        observer.accept(status);
        lastResponseNanos = System.nanoTime();
      } catch (IOException e) {
        if (!ApiException.isTransient(e)
            || System.nanoTime() - lastResponseNanos > OUTAGE_TIMEOUT.toNanos()) {
          throw new IOException(
              "stopped waiting for " + path + ", which was not cancelled: " + e.getMessage(), e);
        }
      }
      Uninterruptibles.sleepUninterruptibly(MIN_POLL_INTERVAL);
    }
  }
}
