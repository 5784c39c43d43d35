package dev.mover.cli.deployment;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.net.HostAndPort;
import dev.mover.runtime.config.NodeConfig;
import dev.mover.runtime.config.NodeRole;
import dev.mover.runtime.text.Addresses;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One entry of a topology file's {@code nodes}. The constructor rejects missing required fields.
 *
 * @param port the internal port; for a gateway, the HTTP port
 * @param replaces the id of an earlier entry whose membership this node takes over
 */
record TopologyNode(
    String id,
    String role,
    @Nullable String namespace,
    String host,
    Integer port,
    @Nullable Integer nbdPort,
    @Nullable Integer sshPort,
    @Nullable String dataDirectory,
    @Nullable String replaces,
    Map<String, String> labels,
    @Nullable Boolean spare) {
  TopologyNode {
    checkArgument(id != null, "a node has no 'id'");
    NodeConfig.validateIdentifier("id", id);
    checkArgument(
        role != null && host != null && port != null,
        "node %s needs 'role', 'host' and 'port'",
        id);
    labels = Objects.requireNonNullElse(labels, Map.of());
    NodeConfig.validateLabels("node %s: 'labels'".formatted(id), labels);
    NodeRole parsedRole = NodeRole.parse(role);
    host = Ascii.toLowerCase(Addresses.validateHost(host));
    boolean isSpare = spare != null && spare;
    checkArgument(
        !isSpare || (parsedRole == NodeRole.STORAGE && namespace == null && replaces == null),
        "node %s: a spare needs role storage, and has neither 'namespace' nor 'replaces'",
        id);
    checkArgument(
        isSpare || (parsedRole == NodeRole.STORAGE) == (namespace != null),
        "node %s: 'namespace' is required for role storage and invalid for other roles",
        id);
    if (namespace != null) {
      NodeConfig.validateIdentifier("node %s: 'namespace'".formatted(id), namespace);
    }
    checkArgument(
        (parsedRole == NodeRole.GATEWAY) == (nbdPort != null),
        "node %s: 'nbdPort' is required for role gateway and invalid for other roles",
        id);
    checkArgument(
        sshPort == null || parsedRole == NodeRole.GATEWAY,
        "node %s: only gateways can have 'sshPort'",
        id);
    checkArgument(
        replaces == null || isReplicated(parsedRole),
        "node %s: only storage and directory nodes can have 'replaces'",
        id);
    checkArgument(
        dataDirectory == null || dataDirectory.startsWith("/"),
        "node %s: dataDirectory '%s' must be an absolute path",
        id,
        dataDirectory);
    for (Integer value : Arrays.asList(port, nbdPort, sshPort)) {
      checkArgument(
          value == null || (value >= 1 && value <= 65535),
          "node %s: port %s must be from 1 to 65535",
          id,
          value);
    }
  }

  static boolean isReplicated(NodeRole role) {
    return role == NodeRole.STORAGE || role == NodeRole.DIRECTORY;
  }

  boolean isSpare() {
    return spare != null && spare;
  }

  boolean isMember() {
    return isReplicated(parseRole()) && !isSpare();
  }

  NodeRole parseRole() {
    return NodeRole.parse(role);
  }

  /** Returns a name that exactly the members of one replication group share. */
  String describeGroup() {
    return namespace == null ? "the " + parseRole() : "namespace " + namespace;
  }

  NodeConfig.Peer toPeer() {
    return new NodeConfig.Peer(id, HostAndPort.fromParts(host, port).toString());
  }
}
