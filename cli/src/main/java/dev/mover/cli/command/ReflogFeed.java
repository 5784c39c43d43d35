package dev.mover.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import dev.mover.cli.api.ApiClient;
import dev.mover.cli.api.ApiException;
import dev.mover.cli.api.ChangePage;
import dev.mover.cli.api.ReflogClient;
import dev.mover.runtime.concurrent.ParallelTasks;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Turns the feed's items into the ref updates that a consumer has not received.
 *
 * <p>It remembers the last delivered entry of each repository that was written recently. For any
 * other repository it delivers the entries from {@link #sinceMillis} on. That time trails the last
 * complete read by {@link #MAX_CLOCK_SKEW}, so the state does not grow with the cluster.
 */
final class ReflogFeed {
  private static final Duration MAX_CLOCK_SKEW = Duration.ofHours(1);
  private static final int CONCURRENCY = 16;
  private static final int MAX_BUFFERED_ENTRY_COUNT = 100;

  /** Receives consecutive ref updates of one item's repository, oldest first. */
  @FunctionalInterface
  interface UpdateConsumer {
    void acceptUpdates(JsonNode item, List<JsonNode> entries) throws IOException;
  }

  private record DeliveredEntry(long position, long timeMillis) {
    static DeliveredEntry from(JsonNode entry) {
      return new DeliveredEntry(ReflogClient.getPosition(entry), entry.path("timeMillis").asLong());
    }
  }

  private final Map<String, DeliveredEntry> lastEntriesById = new ConcurrentHashMap<>();
  private long sinceMillis;

  ReflogFeed(long sinceMillis) {
    this.sinceMillis = sinceMillis;
  }

  /** Parses the result of {@link #formatState}, and returns empty if it is malformed. */
  static Optional<ReflogFeed> parseState(List<String> lines) {
    Long sinceMillis = lines.isEmpty() ? null : Longs.tryParse(lines.getFirst());
    if (sinceMillis == null) {
      return Optional.empty();
    }
    ReflogFeed feed = new ReflogFeed(sinceMillis);
    for (String line : lines.subList(1, lines.size())) {
      if (!line.matches("[0-9a-f]{32} [0-9]{1,18} -?[0-9]{1,18}")) {
        return Optional.empty();
      }
      List<String> fields = Splitter.on(' ').splitToList(line);
      feed.lastEntriesById.put(
          fields.get(0),
          new DeliveredEntry(Long.parseLong(fields.get(1)), Long.parseLong(fields.get(2))));
    }
    return Optional.of(feed);
  }

  String formatState() {
    StringBuilder lines = new StringBuilder().append(sinceMillis).append('\n');
    lastEntriesById.forEach(
        (id, entry) -> lines.append(id + " " + entry.position + " " + entry.timeMillis + "\n"));
    return lines.toString();
  }

  /**
   * Calls {@code consumer} from several threads, but in order for each repository.
   *
   * @param readTimeMillis a time before {@code page} was requested
   */
  void deliverUpdates(
      ApiClient client, ChangePage page, long readTimeMillis, UpdateConsumer consumer)
      throws IOException {
    if (page.findResyncReason().isPresent()) {
      lastEntriesById.clear();
      sinceMillis = readTimeMillis;
    }
    Map<String, JsonNode> itemsById = new LinkedHashMap<>();
    for (JsonNode item : page.getItems()) {
      if (!item.path("type").asText().equals("DELETED")) {
        itemsById.put(item.path("id").asText(), item);
      }
    }
    ParallelTasks.runAll(
        List.copyOf(itemsById.values()), CONCURRENCY, item -> deliverItem(client, item, consumer));
  }

  /** Follows a read that began after {@code readTimeMillis} and reached the end of every log. */
  void recordCompleteRead(long readTimeMillis) {
    sinceMillis = Math.max(sinceMillis, readTimeMillis - MAX_CLOCK_SKEW.toMillis());
    lastEntriesById.values().removeIf(entry -> entry.timeMillis < sinceMillis);
  }

  private void deliverItem(ApiClient client, JsonNode item, UpdateConsumer consumer)
      throws IOException {
    String id = item.path("id").asText();
    ReflogClient reflog = new ReflogClient(client, item.path("name").asText(), id);
    ReflogClient.BatchConsumer delivery =
        entries -> {
          if (!entries.isEmpty()) {
            consumer.acceptUpdates(item, entries);
            lastEntriesById.put(id, DeliveredEntry.from(entries.getLast()));
          }
        };
    List<JsonNode> newest = new ArrayList<>();
    AtomicLong startPosition = new AtomicLong();
    try {
      reflog.visitNewestFirst(
          entry -> {
            if (!isNew(id, entry)) {
              return false;
            }
            startPosition.set(ReflogClient.getPosition(entry));
            return newest.size() == MAX_BUFFERED_ENTRY_COUNT || newest.add(entry);
          });
      if (!newest.isEmpty()) {
        reflog.readRange(startPosition.get(), ReflogClient.getPosition(newest.getLast()), delivery);
        delivery.acceptBatch(newest.reversed());
      }
    } catch (ApiException e) {
      // The repository is deleted, or a later item has its name.
      if (e.getStatus() != HttpURLConnection.HTTP_NOT_FOUND) {
        throw e;
      }
    }
  }

  /** After a recovery has lost entries, later ones take their positions. */
  private boolean isNew(String id, JsonNode json) {
    DeliveredEntry last = lastEntriesById.get(id);
    DeliveredEntry entry = DeliveredEntry.from(json);
    return !json.path("origin").asText().equals("RESTORE")
        && (last == null
            ? entry.timeMillis >= sinceMillis
            : entry.position > last.position || entry.timeMillis > last.timeMillis);
  }
}
