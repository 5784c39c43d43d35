package dev.mover.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.Empty;
import dev.mover.cli.CommandSupport;
import dev.mover.cli.UsageException;
import dev.mover.cli.api.ApiClient;
import dev.mover.cli.api.ApiException;
import dev.mover.cli.cluster.LocalCluster;
import dev.mover.cli.node.NodeProcess;
import dev.mover.rpc.GroupMethods;
import dev.mover.rpc.RpcClient;
import dev.mover.runtime.NodeConfig;
import dev.mover.runtime.NodeRole;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "node",
    addMethodSubcommands = false,
    subcommands = RebuildGroupCommand.class,
    description = "Run, replace and remove nodes.")
final class NodeCommands extends CommandSupport {
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);

  @Command(name = "run", description = "Run one node in the foreground until SIGTERM.")
  void runNode(
      @Option(
              names = "--config",
              required = true,
              paramLabel = "FILE",
              description = "The node's JSON configuration.")
          Path configFile)
      throws IOException, InterruptedException {
    NodeProcess.runUntilSignal(NodeConfig.load(configFile));
  }

  @Command(name = "list", description = "List the nodes that the directory knows.")
  void listNodes() throws IOException {
    getOutput()
        .printList(
            consumer -> connect().forEachItem("/nodes", Map.of(), consumer),
            "id",
            "role",
            "namespace",
            "address",
            "leader",
            "ready");
  }

  @Command(
      name = "replace",
      description =
          "Replace a storage or directory node with an empty one. A local cluster starts the new node itself.")
  void replaceNode(
      @Parameters(paramLabel = "ID") String id,
      @Option(
              names = "--new-id",
              paramLabel = "ID",
              description = "Id of a running, empty node whose peers are the current members.")
          @Nullable String newId,
      @Option(
              names = "--new-address",
              paramLabel = "HOST:PORT",
              description = "Advertised address of that node.")
          @Nullable String newAddress)
      throws IOException {
    Optional<Path> directory = getGlobalOptions().findClusterDirectory();
    String replacementId;
    if (newId != null && newAddress != null) {
      requestReplacement(id, newId, newAddress);
      replacementId = newId;
    } else if (newId == null && newAddress == null && directory.isPresent()) {
      replacementId = replaceLocalNode(LocalCluster.open(directory.get()), id);
    } else {
      throw new UsageException(
          "pass both --new-id and --new-address, or neither in a local cluster");
    }
    removeLocalNode(id);
    getOutput()
        .printResult(
            Map.of("id", id, "newNodeId", replacementId),
            "Replaced node " + id + " with " + replacementId + ".");
  }

  @Command(
      name = "remove",
      description = "Remove a storage or directory node from its group. Its files are kept.")
  void removeNode(@Parameters(paramLabel = "ID") String id) throws IOException {
    JsonNode result = connect().post(getPath(id) + "/remove");
    removeLocalNode(id);
    getOutput().printResult(result, "Removed node " + id + ".");
  }

  @Command(
      name = "force-recover",
      description = "Let a restarted node vote without replies from all other members.")
  void forceRecovery(
      @Parameters(paramLabel = "ID") String id,
      @Option(
              names = "--accept-data-loss",
              description = "Confirm that acknowledged writes may be lost.")
          boolean acceptDataLoss,
      @Option(
              names = "--config",
              paramLabel = "FILE",
              description = "The node's configuration, to reach it without a gateway.")
          @Nullable Path configFile)
      throws IOException {
    if (!acceptDataLoss) {
      throw new UsageException(
          "if the disk of node "
              + id
              + " was erased or rolled back, force-recover loses the acknowledged writes"
              + " that only it and the unreachable member held; pass --accept-data-loss to proceed");
    }
    // A gateway that started while the directory had no majority accepts no request.
    Optional<Path> directory = getGlobalOptions().findClusterDirectory();
    if (configFile != null) {
      forceRecoveryDirectly(id, NodeConfig.load(configFile));
    } else if (directory.isPresent()) {
      forceRecoveryDirectly(id, LocalCluster.open(directory.get()).getNode(id).getConfig());
    } else {
      connect().post(getPath(id) + "/force-recover", Map.of("acceptDataLoss", true));
    }
    getOutput()
        .printResult(Map.of("id", id), "Node " + id + " no longer waits for unreachable members.");
  }

  private static void forceRecoveryDirectly(String id, NodeConfig config) throws IOException {
    if (!config.id().equals(id)) {
      throw new UsageException("--config describes node " + config.id() + ", not " + id);
    }
    try (RpcClient client = RpcClient.createWithCredentials(config)) {
      client.call(
          config.advertisedAddress(),
          GroupMethods.FORCE_RECOVERY,
          Empty.getDefaultInstance(),
          RECOVERY_TIMEOUT);
    }
  }

  private String replaceLocalNode(LocalCluster cluster, String id) throws IOException {
    NodeRole role = cluster.getNode(id).getConfig().role();
    if (role == NodeRole.GATEWAY || role == NodeRole.COORDINATOR) {
      throw new IOException(
          "node "
              + id
              + " is a "
              + role
              + " and holds no data; restart it with 'mover cluster start-node'");
    }
    NodeConfig replacement = cluster.createReplacement(id).getConfig();
    cluster.startNode(replacement.id());
    try {
      requestReplacement(id, replacement.id(), replacement.advertisedAddress());
    } catch (IOException e) {
      if (e instanceof ApiException refusal
          && refusal.getStatus() < HttpURLConnection.HTTP_INTERNAL_ERROR) {
        removeLocalNode(replacement.id());
        throw e;
      }
      // The new node may already be a member, so it keeps running.
      throw new IOException(
          "%s; resume with 'mover node replace %s --new-id %s --new-address %s'"
              .formatted(e.getMessage(), id, replacement.id(), replacement.advertisedAddress()),
          e);
    }
    return replacement.id();
  }

  private void requestReplacement(String id, String newId, String newAddress) throws IOException {
    connect().post(getPath(id) + "/replace", Map.of("newNodeId", newId, "newAddress", newAddress));
  }

  private void removeLocalNode(String id) throws IOException {
    Optional<Path> directory = getGlobalOptions().findClusterDirectory();
    if (directory.isPresent()) {
      LocalCluster cluster = LocalCluster.open(directory.get());
      cluster.removeNodes(cluster.findNode(id).stream().toList());
    }
  }

  private static String getPath(String id) {
    return ApiClient.formatItemPath("/nodes", id);
  }
}
