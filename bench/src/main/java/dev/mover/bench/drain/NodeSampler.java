package dev.mover.bench.drain;

import dev.mover.cli.api.ApiClient;
import dev.mover.runtime.config.NodeRole;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Scrapes the Prometheus metrics and keeps each gauge's peak over nodes and time. Thread-safe. */
public final class NodeSampler {
  /** A metric of the nodes of one role. */
  public enum NodeGauge {
    STORAGE_RESIDENT_BYTES("mover_node_resident_bytes", NodeRole.STORAGE),
    GATEWAY_RESIDENT_BYTES("mover_node_resident_bytes", NodeRole.GATEWAY),
    DIRECTORY_RESIDENT_BYTES("mover_node_resident_bytes", NodeRole.DIRECTORY),
    COORDINATOR_RESIDENT_BYTES("mover_node_resident_bytes", NodeRole.COORDINATOR),
    STORAGE_LOG_BYTES("mover_log_size_bytes", NodeRole.STORAGE),
    DIRECTORY_LOG_BYTES("mover_log_size_bytes", NodeRole.DIRECTORY),
    PAYLOAD_BYTES("mover_storage_payload_bytes", NodeRole.STORAGE),
    UNFLUSHED_REPLICAS("mover_storage_unflushed_replicas", NodeRole.STORAGE),
    TRASH_REPLICAS("mover_storage_trash_replicas", NodeRole.STORAGE),
    STORAGE_OPEN_FILES("mover_node_open_files", NodeRole.STORAGE);

    private final Pattern samplePattern;

    NodeGauge(String metricName, NodeRole role) {
      samplePattern =
          Pattern.compile("(?m)^" + metricName + "\\{.*role=\"" + role + "\".*} (\\S+)$");
    }

    /** Returns the highest value in {@code exposition}, which has the Prometheus text format. */
    long findMaxValue(String exposition) {
      return samplePattern
          .matcher(exposition)
          .results()
          .mapToLong(match -> (long) Double.parseDouble(match.group(1)))
          .max()
          .orElse(0);
    }
  }

  private final ApiClient api;
  private final Map<NodeGauge, Long> peaks = new EnumMap<>(NodeGauge.class);

  NodeSampler(ApiClient api) {
    this.api = api;
  }

  synchronized void sampleNodes() throws IOException {
    StringBuilder exposition = new StringBuilder(readText(api, "/api/v1/metrics/nodes"));
    for (URI url : api.getGatewayUrls()) {
      exposition.append(
          readText(new ApiClient(List.of(url), api.getToken(), api.getTrust()), "/api/v1/metrics"));
    }
    for (NodeGauge gauge : NodeGauge.values()) {
      peaks.merge(gauge, gauge.findMaxValue(exposition.toString()), Math::max);
    }
  }

  /** Returns the peaks since the previous call. */
  synchronized Map<NodeGauge, Long> takePeaks() throws IOException {
    sampleNodes();
    Map<NodeGauge, Long> result = new EnumMap<>(peaks);
    peaks.clear();
    return result;
  }

  private static String readText(ApiClient gateway, String path) throws IOException {
    try (InputStream input = gateway.openAuthorizedConnection(path).getInputStream()) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
