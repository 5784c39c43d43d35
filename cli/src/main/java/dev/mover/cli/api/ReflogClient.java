package dev.mover.cli.api;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Reads one repository's reflog, whose entries are in the API's form.
 *
 * @param id if not empty, a request fails with status 404 unless {@code name} has this id
 */
public record ReflogClient(ApiClient client, String name, String id) {
  private static final int FIRST_PAGE_SIZE = 50;
  private static final int PAGE_SIZE = 2000;

  /** Returns whether to continue. */
  @FunctionalInterface
  public interface EntryVisitor {
    boolean visitEntry(JsonNode entry) throws IOException;
  }

  /** Receives consecutive entries, oldest first. */
  @FunctionalInterface
  public interface BatchConsumer {
    void acceptBatch(List<JsonNode> entries) throws IOException;
  }

  public static long getPosition(JsonNode entry) {
    return entry.path("position").asLong();
  }

  public void visitNewestFirst(EntryVisitor visitor) throws IOException {
    visitBefore(Long.MAX_VALUE, FIRST_PAGE_SIZE, visitor);
  }

  /** Visits the newest entry first, and none that was restored from another repository. */
  public void visitOwnEntries(EntryVisitor visitor) throws IOException {
    try {
      visitNewestFirst(
          entry -> !entry.path("origin").asText().equals("RESTORE") && visitor.visitEntry(entry));
    } catch (ApiException e) {
      // A cluster has no reflogs until its upgrade to version 0.4.0 has ended.
      if (e.getStatus() != HttpURLConnection.HTTP_NOT_FOUND
          && e.getStatus() != HttpURLConnection.HTTP_CONFLICT) {
        throw e;
      }
    }
  }

  /** Returns the newest entry whose position is below {@code endPosition}. */
  public Optional<JsonNode> findLastEntry(long endPosition) throws IOException {
    List<JsonNode> entries = new ArrayList<>();
    visitBefore(endPosition, 1, entry -> !entries.add(entry));
    return entries.stream().findFirst();
  }

  /**
   * Delivers the entries from {@code startPosition} up to {@code endPosition} in bounded batches.
   */
  public void readRange(long startPosition, long endPosition, BatchConsumer consumer)
      throws IOException {
    for (long position = startPosition; position < endPosition; position += PAGE_SIZE) {
      long start = position;
      int count = (int) Math.min(PAGE_SIZE, endPosition - start);
      List<JsonNode> entries = new ArrayList<>();
      visitBefore(
          start + count,
          count,
          entry -> getPosition(entry) >= start && entries.add(entry) && getPosition(entry) > start);
      consumer.acceptBatch(entries.reversed());
    }
  }

  private void visitBefore(long endPosition, int firstLimit, EntryVisitor visitor)
      throws IOException {
    String cursor = Long.toString(endPosition);
    String expectedId = id;
    for (int limit = firstLimit; cursor != null; limit = PAGE_SIZE) {
      JsonNode page =
          client.get(
              "/repositories/reflog",
              Map.of("name", name, "id", expectedId, "limit", limit, "cursor", cursor));
      for (JsonNode entry : page.path("items")) {
        if (!visitor.visitEntry(entry)) {
          return;
        }
      }
      expectedId = page.path("id").asText();
      cursor = page.path("nextCursor").textValue();
    }
  }
}
