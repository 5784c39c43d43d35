package dev.mover.cli.api;

import java.io.IOException;
import java.util.Map;

/** Distinguishes a deleted repository from one that is lost or belongs to another cluster. */
public final class RepositoryDeletions {
  private RepositoryDeletions() {}

  /**
   * Returns whether the directory records a {@code repo delete} of {@code resourceId}, also after
   * the purge.
   */
  public static boolean isRecorded(ApiClient client, String resourceId) throws IOException {
    return client
        .get("/repositories/deletion", Map.of("id", resourceId))
        .path("deleted")
        .asBoolean();
  }
}
