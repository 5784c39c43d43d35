package dev.mover.cli.cluster;

import dev.mover.runtime.config.NodeConfig;
import dev.mover.runtime.config.NodeRole;
import dev.mover.runtime.config.Settings;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Allocates the directories, ports and configurations of new local nodes. */
final class NodeFactory {
  private final ClusterFiles files;
  private final Settings settings;
  private final boolean tls;

  NodeFactory(ClusterFiles files, Settings settings, boolean tls) {
    this.files = files;
    this.settings = settings;
    this.tls = tls;
  }

  /** Creates every node of a new cluster. */
  List<LocalNode> createCluster(ClusterSpec spec) throws IOException {
    List<NodeConfig.Peer> directoryPeers = allocatePeers("directory", spec.replicaCount());
    List<String> directoryAddresses =
        directoryPeers.stream().map(NodeConfig.Peer::address).toList();
    List<LocalNode> nodes = new ArrayList<>();
    for (NodeConfig.Peer peer : directoryPeers) {
      nodes.add(createNode(peer, NodeRole.DIRECTORY, "", directoryPeers, directoryAddresses));
    }
    for (int index = 0; index < spec.gatewayCount(); index++) {
      nodes.add(createSingleNode(NodeRole.GATEWAY, "", List.of(), directoryAddresses));
    }
    for (int index = 0; index < spec.coordinatorCount(); index++) {
      nodes.add(createSingleNode(NodeRole.COORDINATOR, "", List.of(), directoryAddresses));
    }
    for (int number = 1; number <= spec.namespaceCount(); number++) {
      nodes.addAll(createNamespace("ns-" + number, spec.replicaCount(), directoryAddresses));
    }
    return nodes;
  }

  List<LocalNode> createNamespace(
      String namespace, int replicaCount, List<String> directoryAddresses) throws IOException {
    List<NodeConfig.Peer> peers =
        allocatePeers(getIdPrefix(NodeRole.STORAGE, namespace), replicaCount);
    List<LocalNode> nodes = new ArrayList<>();
    for (NodeConfig.Peer peer : peers) {
      nodes.add(createNode(peer, NodeRole.STORAGE, namespace, peers, directoryAddresses));
    }
    return nodes;
  }

  /**
   * Creates a stateless node, or one that waits to be added to the existing group {@code peers}.
   */
  LocalNode createSingleNode(
      NodeRole role, String namespace, List<NodeConfig.Peer> peers, List<String> directoryAddresses)
      throws IOException {
    return createNode(
        allocatePeers(getIdPrefix(role, namespace), 1).getFirst(),
        role,
        namespace,
        peers,
        directoryAddresses);
  }

  LocalNode createSpare(List<String> directoryAddresses) throws IOException {
    return createNode(
        allocatePeers("spare", 1).getFirst(), NodeRole.STORAGE, "", List.of(), directoryAddresses);
  }

  private static String getIdPrefix(NodeRole role, String namespace) {
    return role == NodeRole.STORAGE ? namespace + "-storage" : role.toString();
  }

  /** Allocates ids that no current or former node has, since a removed node's directory is kept. */
  private List<NodeConfig.Peer> allocatePeers(String idPrefix, int count) throws IOException {
    List<NodeConfig.Peer> peers = new ArrayList<>();
    for (int number = 1; peers.size() < count; number++) {
      String id = idPrefix + "-" + number;
      Path directory = files.getNodeDirectory(id);
      if (!Files.exists(directory)) {
        DurableFiles.createDirectories(directory);
        peers.add(new NodeConfig.Peer(id, PortAllocator.allocateAddress(directory)));
      }
    }
    return peers;
  }

  private LocalNode createNode(
      NodeConfig.Peer self,
      NodeRole role,
      String namespace,
      List<NodeConfig.Peer> peers,
      List<String> directoryAddresses)
      throws IOException {
    Path directory = files.getNodeDirectory(self.id());
    NodeConfig.Builder config =
        NodeConfig.builder(self.id(), role, ClusterFiles.getDataDirectory(directory))
            .setNamespace(namespace)
            .setSpare(role == NodeRole.STORAGE && namespace.isEmpty())
            .setListenAddress(self.address())
            .setPeers(peers)
            .setDirectoryAddresses(directoryAddresses)
            .setClusterSecretFile(files.getSecretFile())
            .setTlsDirectory(tls ? files.getTlsDirectory() : null)
            .setSettings(settings);
    if (role == NodeRole.GATEWAY) {
      config
          .setHttpAddress(PortAllocator.allocateAddress(directory))
          .setNbdAddress(PortAllocator.allocateAddress(directory))
          .setSshAddress(PortAllocator.allocateAddress(directory));
    }
    return LocalNode.create(directory, config.build());
  }
}
