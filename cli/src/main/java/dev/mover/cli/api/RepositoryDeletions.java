package dev.mover.cli.api;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.util.Map;

/** Distinguishes a deleted repository from one that is lost or belongs to another cluster. */
public final class RepositoryDeletions {
  private RepositoryDeletions() {}

  /**
   * Returns whether the directory records a {@code repo delete} of {@code resourceId}, also after
   * the purge. A gateway of 0.2.0 lacks the route, and so confirms no deletion.
   */
  public static boolean isRecorded(ApiClient client, String resourceId) throws IOException {
    try {
      return client
          .get("/repositories/deletion", Map.of("id", resourceId))
          .path("deleted")
          .asBoolean();
    } catch (ApiException e) {
      if (e.getStatus() != HttpURLConnection.HTTP_NOT_FOUND) {
        throw e;
      }
      return false;
    }
  }
}
