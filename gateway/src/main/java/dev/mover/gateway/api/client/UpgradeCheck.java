package dev.mover.gateway.api.client;

import dev.mover.directory.Topology;
import dev.mover.gateway.http.HttpError;
import java.io.IOException;
import java.util.Optional;

/** Refuses a request whose result a node of an earlier release would not understand. */
public final class UpgradeCheck {
  private UpgradeCheck() {}

  /** {@code feature} is the subject of the error message. */
  public static void checkAllNodesUpgraded(Topology topology, String feature) throws IOException {
    if (!topology.getOlderNodes().isEmpty()) {
      topology.refresh();
    }
    Optional<String> nodeId = topology.getOlderNodes().findNodeId();
    if (nodeId.isPresent()) {
      throw HttpError.refused(
          "%s needs version 0.4.0 on every node, but %s runs an earlier one; finish the upgrade first"
              .formatted(feature, nodeId.get()));
    }
  }
}
