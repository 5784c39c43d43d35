package dev.mover.gateway;

import dev.mover.directory.Topology;
import dev.mover.protocol.ClusterView;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.NodeAddress;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.client.GroupClient;
import dev.mover.rpc.service.NamespaceLocator;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The topology for client requests, in which a suspended namespace counts as declared lost. A
 * suspension ends only with a view that was read after the one that showed it, and the topology has
 * any declaration of that view by then. Thread-safe.
 */
final class SuspendingLocator implements NamespaceLocator {
  private final Topology topology;
  private volatile Map<String, String> suspensionIdsByNamespace = Map.of();

  SuspendingLocator(Topology topology) {
    this.topology = topology;
  }

  /** The topology's own refreshes end in any order, so its view is only a hint. */
  void refreshIfSuspended() throws RpcException {
    if (!suspensionIdsByNamespace.isEmpty()
        || !listSuspensions(topology.getClusterView()).isEmpty()) {
      refreshSuspensions();
    }
  }

  synchronized void refreshSuspensions() throws RpcException {
    ClusterView view = topology.refresh();
    // An erased directory does not know whether the declaration followed.
    if (view.getNamespacesCount() > 0 && view.getDirectoryLoss().isEmpty()) {
      suspensionIdsByNamespace = listSuspensions(view);
    }
  }

  Collection<String> getSuspensionIds() {
    return suspensionIdsByNamespace.values();
  }

  @Override
  public List<NodeAddress> getMembers(String namespace) {
    return topology.getMembers(namespace);
  }

  @Override
  public GroupClient getClient(String namespace) {
    return topology.getClient(namespace);
  }

  @Override
  public boolean isDeclaredLost(String namespace) {
    return suspensionIdsByNamespace.containsKey(namespace) || topology.isDeclaredLost(namespace);
  }

  private static Map<String, String> listSuspensions(ClusterView view) {
    return view.getNamespacesList().stream()
        .map(NamespaceStatus::getRecord)
        .filter(namespace -> !namespace.getSuspensionId().isEmpty())
        .collect(
            Collectors.toUnmodifiableMap(
                NamespaceRecord::getName, NamespaceRecord::getSuspensionId));
  }
}
