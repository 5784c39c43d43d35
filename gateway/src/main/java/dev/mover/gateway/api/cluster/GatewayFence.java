package dev.mover.gateway.api.cluster;

import dev.mover.directory.DirectoryClient;
import dev.mover.gateway.api.request.LongPoll;
import dev.mover.gateway.http.HttpError;
import dev.mover.protocol.ClusterView;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.NodeHeartbeat;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * Keeps clients away from a namespace that is declared lost. Its members may be running behind a
 * partition and never learn of the declaration, so every gateway must learn of it instead.
 */
record GatewayFence(DirectoryClient directory, String namespace) {
  /** Covers a gateway's next refresh of its topology and the heartbeat after it, several times. */
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  /** Throws unless every registered gateway can confirm a declaration. */
  void checkGateways() throws IOException {
    ClusterView view =
        LongPoll.waitUntil(
            TIMEOUT, directory::getClusterView, latest -> latest.getSilentGatewayIdsCount() == 0);
    if (view.getSilentGatewayIdsCount() > 0) {
      throw HttpError.refused(
          "gateways %s send no heartbeat and may still serve namespace %s. Reconnect each, or stop it and run `mover node remove %s`"
              .formatted(view.getSilentGatewayIdsList(), namespace, view.getSilentGatewayIds(0)));
    }
    for (NodeHeartbeat gateway : view.getGatewaysList()) {
      if (gateway.getFeatureLevel() <= FeatureLevel.BASELINE) {
        throw HttpError.refused(
            "gateway " + gateway.getNode().getNodeId() + " must be upgraded first");
      }
    }
  }

  /** Returns once no gateway sends a client's request to the namespace. */
  void awaitConfirmations() throws IOException {
    List<String> gatewayIds = LongPoll.waitUntil(TIMEOUT, this::listUnconfirmedIds, List::isEmpty);
    if (!gatewayIds.isEmpty()) {
      throw HttpError.unavailable(
          "gateways %s have not confirmed the loss of namespace %s; repeat the command"
              .formatted(gatewayIds, namespace));
    }
  }

  private List<String> listUnconfirmedIds() throws IOException {
    ClusterView view = directory.getClusterView();
    return Stream.concat(
            view.getSilentGatewayIdsList().stream(),
            view.getGatewaysList().stream()
                .filter(gateway -> !gateway.getDeclaredLostNamespacesList().contains(namespace))
                .map(gateway -> gateway.getNode().getNodeId()))
        .toList();
  }
}
