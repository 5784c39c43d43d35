package dev.mover.cli.command;

import com.google.protobuf.Empty;
import dev.mover.cli.CommandSupport;
import dev.mover.cli.UsageException;
import dev.mover.cli.api.ApiClient;
import dev.mover.cli.api.ApiException;
import dev.mover.cli.cluster.LocalCluster;
import dev.mover.cli.cluster.LocalNode;
import dev.mover.cli.node.NodeProcess;
import dev.mover.directory.AuditQueue;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.service.GroupMethods;
import dev.mover.runtime.config.NodeConfig;
import dev.mover.runtime.config.NodeRole;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "node",
    addMethodSubcommands = false,
    subcommands = RebuildGroupCommand.class,
    description = "Run, add, replace and remove nodes.")
final class NodeCommands extends CommandSupport {
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);

  /** Names a node that the operator has started. */
  static final class NewNodeOptions {
    @Option(
        names = "--new-id",
        paramLabel = "ID",
        description = "Id of a running, empty node whose peers are the current members.")
    private @Nullable String id;

    @Option(
        names = "--new-address",
        paramLabel = "HOST:PORT",
        description = "Advertised address of that node.")
    private @Nullable String address;
  }

  @FunctionalInterface
  private interface LocalNodeFactory {
    LocalNode createNode(LocalCluster cluster) throws IOException;
  }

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
            "ready",
            "version",
            "featureLevel");
  }

  @Command(
      name = "add",
      description =
          "Add an empty node to a namespace or the directory that has fewer than three. A local cluster starts the new node itself.")
  void addNode(
      @Parameters(paramLabel = "NS", arity = "0..1") @Nullable String namespace,
      @Option(names = "--directory", description = "Add the node to the directory.")
          boolean isDirectory,
      @Mixin NewNodeOptions newNode)
      throws IOException {
    if (isDirectory == (namespace != null) || "".equals(namespace)) {
      throw new UsageException("pass either a namespace or --directory");
    }
    String newId =
        joinNode(
            newNode,
            cluster -> cluster.createMember(namespace == null ? "" : namespace),
            (namespace == null ? "/directory" : ApiClient.formatItemPath("/namespaces", namespace))
                + "/nodes",
            "add " + (namespace == null ? "--directory" : namespace));
    getOutput().printResult(Map.of("id", newId), "Added node " + newId + ".");
  }

  @Command(
      name = "replace",
      description =
          "Replace a storage or directory node with an empty one. A local cluster starts the new node itself.")
  void replaceNode(@Parameters(paramLabel = "ID") String id, @Mixin NewNodeOptions newNode)
      throws IOException {
    String newId =
        joinNode(
            newNode,
            cluster -> createReplacement(cluster, id),
            getPath(id) + "/replace",
            "replace " + id);
    removeLocalNode(id);
    getOutput()
        .printResult(
            Map.of("id", id, "newNodeId", newId), "Replaced node " + id + " with " + newId + ".");
  }

  @Command(
      name = "remove",
      description =
          "Remove a storage or directory node from its group, abandon its addition, or unregister a stopped gateway. Its files are kept.")
  void removeNode(@Parameters(paramLabel = "ID") String id) throws IOException {
    try {
      connect().post(getPath(id) + "/remove");
    } catch (ApiException e) {
      if (e.getStatus() != HttpURLConnection.HTTP_NOT_FOUND || !isJoiningLocalNode(id)) {
        throw e;
      }
    }
    removeLocalNode(id);
    getOutput().printResult(Map.of("id", id), "Removed node " + id + ".");
  }

  @Command(
      name = "forget",
      description = "Stop listing a former member's disk as unchecked, once you have erased it.")
  void forgetNode(@Parameters(paramLabel = "ID") String id) throws IOException {
    connect().post(getPath(id) + "/forget");
    if (connect().list("/nodes", Map.of()).stream()
        .noneMatch(node -> node.path("id").asText().equals(id))) {
      removeLocalNode(id);
    }
    getOutput().printResult(Map.of("id", id), "Forgot node " + id + ".");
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
              + " was rolled back, force-recover loses the acknowledged writes"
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

  private void forceRecoveryDirectly(String id, NodeConfig config) throws IOException {
    if (!config.id().equals(id)) {
      throw new UsageException("--config describes node " + config.id() + ", not " + id);
    }
    try (RpcClient client = RpcClient.createWithCredentials(config)) {
      String address = config.advertisedAddress();
      var _ =
          new RecoveryEvents(
                  command ->
                      client.call(address, AuditQueue.QUEUE_EVENT, command, RECOVERY_TIMEOUT),
                  getOutput())
              .runRecorded(
                  "node.force-recover",
                  id,
                  () ->
                      client.call(
                          address,
                          GroupMethods.FORCE_RECOVERY,
                          Empty.getDefaultInstance(),
                          RECOVERY_TIMEOUT));
    }
  }

  private static LocalNode createReplacement(LocalCluster cluster, String id) throws IOException {
    NodeRole role = cluster.getNode(id).getConfig().role();
    if (role == NodeRole.GATEWAY || role == NodeRole.COORDINATOR) {
      throw new IOException(
          "node "
              + id
              + " is a "
              + role
              + " and holds no data; restart it with 'mover cluster start-node'");
    }
    return cluster.createReplacement(id);
  }

  /**
   * Posts the node that {@code options} names, or a new local one, to {@code path}, and returns its
   * id. {@code subcommand} resumes the operation.
   */
  private String joinNode(
      NewNodeOptions options, LocalNodeFactory factory, String path, String subcommand)
      throws IOException {
    if (options.id != null && options.address != null) {
      requestJoin(path, options.id, options.address);
      return options.id;
    }
    Optional<Path> directory = getGlobalOptions().findClusterDirectory();
    if (options.id != null || options.address != null || directory.isEmpty()) {
      throw new UsageException(
          "pass both --new-id and --new-address, or neither in a local cluster");
    }
    LocalCluster cluster = LocalCluster.open(directory.get());
    NodeConfig node = factory.createNode(cluster).getConfig();
    try {
      cluster.startNode(node.id());
    } catch (IOException e) {
      removeLocalNode(node.id());
      throw e;
    }
    try {
      requestJoin(path, node.id(), node.advertisedAddress());
    } catch (IOException e) {
      if (e instanceof ApiException refusal
          && refusal.getStatus() < HttpURLConnection.HTTP_INTERNAL_ERROR) {
        removeLocalNode(node.id());
        throw e;
      }
      // The new node may already be a member, so it keeps running.
      throw new IOException(
          "%s; resume with 'mover node %s --new-id %s --new-address %s', or abandon with 'mover node remove %s'"
              .formatted(
                  e.getMessage(), subcommand, node.id(), node.advertisedAddress(), node.id()),
          e);
    }
    return node.id();
  }

  private void requestJoin(String path, String newId, String newAddress) throws IOException {
    connect().post(path, Map.of("newNodeId", newId, "newAddress", newAddress));
  }

  /** Returns whether {@code id} is a local node that was created to join an existing group. */
  private boolean isJoiningLocalNode(String id) throws IOException {
    Optional<Path> directory = getGlobalOptions().findClusterDirectory();
    return directory.isPresent()
        && LocalCluster.open(directory.get())
            .findNode(id)
            .map(node -> node.getConfig().peers())
            .filter(
                peers -> !peers.isEmpty() && peers.stream().noneMatch(peer -> peer.id().equals(id)))
            .isPresent();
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
