package dev.mover.cli.importer;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.cli.api.ApiClient;
import dev.mover.cli.api.ApiException;
import dev.mover.protocol.FeatureLevel;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A leader of version 0.1.0 creates a repository and then refuses its import, so the versions are
 * checked before a creation. The list of nodes is read only once. Thread-safe.
 */
final class LeaderVersionCheck {
  private final ApiClient client;
  private @Nullable List<JsonNode> nodes;

  LeaderVersionCheck(ApiClient client) {
    this.client = client;
  }

  /** Throws if {@code namespace}, or any if that is null, may have such a leader. */
  synchronized void requireUpgradedLeaders(@Nullable String namespace) throws IOException {
    if (nodes == null) {
      nodes = listNodes();
    }
    // No level is listed if the gateway or the directory's leader runs version 0.1.0.
    boolean hasLevels = nodes.stream().anyMatch(node -> node.hasNonNull("featureLevel"));
    for (JsonNode node : nodes) {
      if (node.path("leader").asBoolean()
          && node.hasNonNull("namespace")
          && (namespace == null || namespace.equals(node.path("namespace").asText()))
          && (!hasLevels || node.path("featureLevel").asInt() == FeatureLevel.BASELINE)) {
        throw new IOException(
            hasLevels
                ? "the leader of namespace %s runs version 0.1.0; finish the upgrade first, or choose another with --namespace"
                    .formatted(node.path("namespace").asText())
                : "the gateway or the directory's leader runs version 0.1.0; finish the upgrade first");
      }
    }
  }

  private List<JsonNode> listNodes() throws IOException {
    try {
      return client.get("/nodes", Map.of()).path("items").valueStream().toList();
    } catch (ApiException e) {
      if (e.getStatus() != HttpURLConnection.HTTP_FORBIDDEN) {
        throw e;
      }
      return List.of(); // The token covers only some names.
    }
  }
}
