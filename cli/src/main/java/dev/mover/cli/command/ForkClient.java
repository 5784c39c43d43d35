package dev.mover.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.cli.api.ApiClient;
import dev.mover.cli.api.RequestFields;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Starts and follows the copies of one kind of resource. Each method returns the copy's job. */
record ForkClient(ApiClient client, String collectionPath) {
  JsonNode startCopy(String name, String newName, @Nullable String namespace, boolean isReadOnly)
      throws IOException {
    RequestFields fields =
        new RequestFields()
            .add("name", name)
            .add("newName", newName)
            .add("namespace", namespace)
            .add("readOnly", isReadOnly);
    return client.post(collectionPath + "/copy", fields.toMap());
  }

  /** The cluster deletes this read-only copy once {@link #renewLease} has ceased. */
  JsonNode startTemporaryCopy(String name, String newName) throws IOException {
    return client.post(
        collectionPath + "/copy",
        Map.of("name", name, "newName", newName, "readOnly", true, "temporary", true));
  }

  void renewLease(JsonNode job) throws IOException {
    var _ = client.post(getPath(job) + "/renew", Map.of());
  }

  /** Throws unless the job completes. */
  @CanIgnoreReturnValue
  JsonNode awaitCopy(JsonNode job) throws IOException {
    JsonNode ended =
        StatusPoller.pollUntil(
            client,
            getPath(job),
            status -> !status.path("state").asText().equals("COPYING"),
            _ -> {});
    if (isAborted(ended)) {
      throw new IOException(
          "the copy of %s to %s has failed: %s"
              .formatted(
                  job.path("sourceName").asText(),
                  job.path("name").asText(),
                  ended.path("failureReason").asText()));
    }
    return ended;
  }

  /** The job is COMPLETED if this comes too late. */
  JsonNode cancelCopy(JsonNode job) throws IOException {
    return client.post(getPath(job) + "/cancel", Map.of());
  }

  static boolean isAborted(JsonNode job) {
    return job.path("state").asText().equals("ABORTED");
  }

  private static String getPath(JsonNode job) {
    return "/copy-jobs/" + job.path("id").asText();
  }
}
