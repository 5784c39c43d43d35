package dev.mover.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.cli.api.ApiClient;
import dev.mover.cli.api.ApiException;
import dev.mover.protocol.directory.Namespaces;
import dev.mover.runtime.config.NodeRole;
import dev.mover.runtime.tls.TlsTrust;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The condition for which {@code cluster up} waits: every node serves, and every gateway knows it.
 */
final class ClusterReadiness implements NodeSupervisor.StartCondition {
  private final List<ApiClient> gateways;
  private final boolean hasSpares;

  ClusterReadiness(List<URI> gatewayUrls, String adminToken, TlsTrust trust, boolean hasSpares) {
    this.hasSpares = hasSpares;
    this.gateways =
        gatewayUrls.stream().map(url -> new ApiClient(List.of(url), adminToken, trust)).toList();
  }

  @Override
  public Optional<String> findPendingReason(List<NodeStatus> statuses) throws IOException {
    Set<String> replacedIds;
    try {
      replacedIds = hasSpares ? listFormerMemberIds(gateways.getFirst()) : Set.of();
    } catch (IOException e) {
      if (!ApiException.isTransient(e)) {
        throw e;
      }
      return Optional.of(String.valueOf(e.getMessage()));
    }
    return findPendingNode(
        statuses.stream().filter(status -> !replacedIds.contains(status.id())).toList());
  }

  static Set<String> listFormerMemberIds(ApiClient gateway) throws IOException {
    List<JsonNode> namespaces = gateway.list("/namespaces", Map.of());
    Set<String> ids = new HashSet<>();
    namespaces.forEach(
        namespace -> namespace.path("uncheckedNodes").forEach(id -> ids.add(id.asText())));
    namespaces.forEach(
        namespace -> namespace.path("members").findValuesAsText("id").forEach(ids::remove));
    return ids;
  }

  private Optional<String> findPendingNode(List<NodeStatus> statuses) throws IOException {
    List<NodeStatus> pending =
        statuses.stream().filter(status -> status.state() != NodeStatus.State.READY).toList();
    Optional<String> pendingReason =
        pending.stream().findFirst().map(status -> "node " + status.id() + " is " + status.state());
    // A gateway stays unready while the directory is lost, and only its API says so.
    if (pending.stream().anyMatch(status -> !status.role().equals(NodeRole.GATEWAY.toString()))) {
      return pendingReason;
    }
    try {
      for (ApiClient gateway : gateways) {
        Optional<String> reason = findUnregisteredNode(gateway, statuses);
        if (reason.isPresent()) {
          return reason;
        }
      }
      return pendingReason;
    } catch (IOException e) {
      if (!ApiException.isTransient(e)) {
        throw e;
      }
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  private static Optional<String> findUnregisteredNode(ApiClient gateway, List<NodeStatus> statuses)
      throws IOException {
    Set<String> readyIds = listKeys(gateway, "/nodes", "ready", "id");
    Set<String> availableNamespaces = listKeys(gateway, "/namespaces", "available", "name");
    Set<String> lostNamespaces =
        gateway.list("/namespaces", Map.of()).stream()
            .filter(namespace -> namespace.path("state").asText().equals("LOST"))
            .map(namespace -> namespace.path("name").asText())
            .collect(Collectors.toSet());
    String lostNamespace = null;
    for (NodeStatus status : statuses) {
      if (lostNamespaces.contains(status.namespace())) {
        lostNamespace = status.namespace();
        continue;
      }
      if (!readyIds.contains(status.id())) {
        return Optional.of("node " + status.id() + " has not reported to the directory");
      }
      if (status.namespace() != null && !availableNamespaces.contains(status.namespace())) {
        return Optional.of("namespace " + status.namespace() + " has no leader");
      }
    }
    if (lostNamespace != null) {
      throw new ApiException(
          HttpURLConnection.HTTP_CONFLICT,
          "the nodes are running, but " + Namespaces.describeLoss(lostNamespace));
    }
    return Optional.empty();
  }

  private static Set<String> listKeys(
      ApiClient gateway, String path, String conditionField, String keyField) throws IOException {
    return gateway.list(path, Map.of()).stream()
        .filter(item -> item.path(conditionField).asBoolean())
        .map(item -> item.path(keyField).asText())
        .collect(Collectors.toSet());
  }
}
