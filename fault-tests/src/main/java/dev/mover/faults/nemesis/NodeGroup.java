package dev.mover.faults.nemesis;

import dev.mover.faults.injection.FaultCluster;
import dev.mover.runtime.config.NodeRole;
import java.util.ArrayList;
import java.util.List;

/** The members of a namespace or of the directory, all gateways, or all coordinators. */
record NodeGroup(String name, NodeRole role, List<String> nodeIds) {
  static List<NodeGroup> listGroups(FaultCluster cluster) {
    List<NodeGroup> groups = new ArrayList<>();
    for (String namespace : cluster.getCluster().getNamespaces()) {
      groups.add(new NodeGroup(namespace, NodeRole.STORAGE, cluster.getMemberIds(namespace)));
    }
    for (NodeRole role : List.of(NodeRole.DIRECTORY, NodeRole.COORDINATOR, NodeRole.GATEWAY)) {
      groups.add(new NodeGroup(role.toString(), role, cluster.getNodeIds(role)));
    }
    return groups;
  }

  boolean hasReplicatedLog() {
    return role == NodeRole.STORAGE || role == NodeRole.DIRECTORY;
  }

  /** Returns the node whose wall clock can be stepped. Only one pays the cost of libfaketime. */
  String getClockStepNodeId() {
    return nodeIds.getFirst();
  }
}
