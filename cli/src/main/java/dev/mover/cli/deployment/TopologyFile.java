package dev.mover.cli.deployment;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.net.HostAndPort;
import dev.mover.protocol.directory.Zones;
import dev.mover.runtime.config.NodeConfig;
import dev.mover.runtime.config.NodeRole;
import dev.mover.runtime.config.Settings;
import dev.mover.runtime.text.Addresses;
import dev.mover.runtime.tls.TlsDirectory;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Describes every node of a deployment; see docs/deployment.md. */
record TopologyFile(
    int formatVersion,
    List<TopologyNode> nodes,
    @Nullable String dataDirectory,
    @Nullable String listenHost,
    @Nullable List<String> gatewayNames,
    @Nullable Boolean tls,
    @Nullable Map<String, String> settings) {
  private static final int FORMAT_VERSION = 1;
  private static final int REPLICA_COUNT = 3;

  TopologyFile {
    checkArgument(formatVersion == FORMAT_VERSION, "'formatVersion' must be %s", FORMAT_VERSION);
    checkArgument(
        nodes != null && nodes.stream().allMatch(Objects::nonNull),
        "'nodes' must be an array of objects");
    checkArgument(
        dataDirectory == null || dataDirectory.startsWith("/"),
        "dataDirectory '%s' must be an absolute path",
        dataDirectory);
    if (listenHost != null) {
      Addresses.validateHost(listenHost);
    }
    if (gatewayNames != null) {
      gatewayNames.forEach(name -> Addresses.validateHost(Strings.nullToEmpty(name)));
    }
  }

  /** Returns the nodes that have not been replaced. */
  List<TopologyNode> listCurrentNodes() {
    return removeReplacedNodes(nodes);
  }

  /** Returns the names for the certificate of {@code host}. */
  List<String> listHostNames(String host) {
    boolean hasGateway =
        nodes.stream()
            .anyMatch(node -> node.host().equals(host) && node.parseRole() == NodeRole.GATEWAY);
    return hasGateway && gatewayNames != null
        ? Stream.concat(Stream.of(host), gatewayNames.stream()).toList()
        : List.of(host);
  }

  /**
   * Throws {@link IllegalArgumentException} unless the nodes form a cluster that survives the loss
   * of a host's disks, or of a zone.
   */
  void validateNodes() {
    Map<String, TopologyNode> owners = new HashMap<>();
    for (int index = 0; index < nodes.size(); index++) {
      TopologyNode node = nodes.get(index);
      claimUnique(owners, "the id " + Ascii.toLowerCase(node.id()), node);
      checkArgument(
          node.replaces() == null
              || removeReplacedNodes(nodes.subList(0, index)).stream()
                  .anyMatch(
                      earlier ->
                          earlier.id().equals(node.replaces())
                              && earlier.describeGroup().equals(node.describeGroup())),
          "node %s replaces '%s', which must be an earlier, not yet replaced node of %s",
          node.id(),
          node.replaces(),
          node.describeGroup());
      Stream.of(node.port(), node.nbdPort(), node.sshPort())
          .filter(Objects::nonNull)
          .forEach(port -> claimUnique(owners, "port " + port + " on " + node.host(), node));
      claimUnique(owners, resolveDataDirectory(node) + " on " + node.host(), node);
    }
    Multiset<String> groups = LinkedHashMultiset.create();
    for (TopologyNode node : listCurrentNodes()) {
      if (node.isMember()) {
        claimUnique(owners, "a replica of " + node.describeGroup() + " on " + node.host(), node);
        String zone = node.labels().get(Zones.LABEL_KEY);
        if (zone != null) {
          claimUnique(owners, "a replica of " + node.describeGroup() + " in zone " + zone, node);
        }
        groups.add(node.describeGroup());
      }
    }
    groups.forEachEntry(
        (group, count) ->
            checkArgument(
                count == REPLICA_COUNT,
                "%s has %s nodes; expected %s",
                group,
                count,
                REPLICA_COUNT));
    for (NodeRole role : NodeRole.values()) {
      checkArgument(
          nodes.stream().anyMatch(node -> node.parseRole() == role), "no node has role %s", role);
    }
  }

  /** Returns the configuration of {@code node}, whose secrets are in {@code hostDirectory}. */
  NodeConfig createConfig(TopologyNode node, Path hostDirectory) {
    NodeConfig.Builder config =
        NodeConfig.builder(node.id(), node.parseRole(), resolveDataDirectory(node))
            .setNamespace(Strings.nullToEmpty(node.namespace()))
            .setListenAddress(formatListenAddress(node.port()))
            .setAdvertisedAddress(node.toPeer().address())
            .setPeers(listPeers(node))
            .setLabels(node.labels())
            .setSpare(node.isSpare())
            .setDirectoryAddresses(
                listCurrentNodes().stream()
                    .filter(other -> other.parseRole() == NodeRole.DIRECTORY)
                    .map(other -> other.toPeer().address())
                    .toList())
            .setClusterSecretFile(hostDirectory.resolve("cluster.secret"))
            .setTlsDirectory(
                Objects.requireNonNullElse(tls, true)
                    ? new TlsDirectory(hostDirectory.resolve("tls"))
                    : null)
            .setSettings(settings == null ? Settings.DEFAULTS : Settings.parse(settings));
    if (node.nbdPort() != null) {
      config
          .setHttpAddress(formatListenAddress(node.port()))
          .setNbdAddress(formatListenAddress(node.nbdPort()));
    }
    if (node.sshPort() != null) {
      config.setSshAddress(formatListenAddress(node.sshPort()));
    }
    if (node.parseRole() == NodeRole.DIRECTORY) {
      config.setClusterNamespaces(
          nodes.stream()
              .map(TopologyNode::namespace)
              .filter(name -> !Strings.isNullOrEmpty(name))
              .distinct()
              .toList());
    }
    return config.build();
  }

  /** Returns the group's initial members, or for a replacement the members before it joins. */
  private List<NodeConfig.Peer> listPeers(TopologyNode node) {
    if (!node.isMember()) {
      return List.of();
    }
    Stream<TopologyNode> candidates =
        node.replaces() == null
            ? nodes.stream().filter(other -> other.replaces() == null)
            : removeReplacedNodes(nodes.subList(0, nodes.indexOf(node))).stream();
    return candidates
        .filter(other -> other.describeGroup().equals(node.describeGroup()))
        .map(TopologyNode::toPeer)
        .toList();
  }

  private Path resolveDataDirectory(TopologyNode node) {
    return (node.dataDirectory() == null
            ? Path.of(Objects.requireNonNullElse(dataDirectory, "/var/lib/mover"), node.id())
            : Path.of(node.dataDirectory()))
        .normalize();
  }

  private String formatListenAddress(int port) {
    return HostAndPort.fromParts(Objects.requireNonNullElse(listenHost, "0.0.0.0"), port)
        .toString();
  }

  private static List<TopologyNode> removeReplacedNodes(List<TopologyNode> candidates) {
    Set<String> replacedIds =
        candidates.stream()
            .map(TopologyNode::replaces)
            .filter(Objects::nonNull)
            .collect(Collectors.toSet());
    return candidates.stream().filter(node -> !replacedIds.contains(node.id())).toList();
  }

  private static void claimUnique(
      Map<String, TopologyNode> owners, String resource, TopologyNode node) {
    TopologyNode owner = owners.putIfAbsent(resource, node);
    if (owner != null) {
      throw new IllegalArgumentException(
          "nodes %s and %s both have %s".formatted(owner.id(), node.id(), resource));
    }
  }
}
