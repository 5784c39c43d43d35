package dev.mover.cli.importer;

import dev.mover.cli.api.ApiClient;
import dev.mover.cli.api.RepositoryDeletions;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds renamed repositories by id. The API needs a listing for that, which is read only once. */
final class RepositoryNames {
  private final ApiClient client;
  private @Nullable Map<String, String> namesById;

  RepositoryNames(ApiClient client) {
    this.client = client;
  }

  boolean isDeletionRecorded(String resourceId) throws IOException {
    return RepositoryDeletions.isRecorded(client, resourceId);
  }

  synchronized @Nullable RemoteRepository findRepository(String resourceId) throws IOException {
    if (namesById == null) {
      Map<String, String> names = new HashMap<>();
      client.forEachItem(
          "/repositories",
          Map.of(),
          item -> names.put(item.path("id").asText(), item.path("name").asText()));
      namesById = names;
    }
    String name = namesById.get(resourceId);
    return name == null ? null : new RemoteRepository(client, name);
  }
}
