package dev.mover.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.cli.CommandSupport;
import dev.mover.cli.Converters;
import dev.mover.cli.UsageException;
import dev.mover.cli.api.ApiClient;
import dev.mover.cli.cluster.LocalCluster;
import dev.mover.cli.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "namespace",
    addMethodSubcommands = false,
    description = "Add, list, label, close and remove namespaces.")
final class NamespaceCommands extends CommandSupport {
  @Command(
      name = "add",
      description =
          "Start a new namespace in a local cluster. Elsewhere, a namespace registers itself when its nodes run.")
  void addNamespace(@Parameters(paramLabel = "NS") String namespace) throws IOException {
    LocalCluster.open(getGlobalOptions().requireClusterDirectory()).addNamespace(namespace);
    getOutput()
        .printResult(connect().get(getPath(namespace)), "Namespace " + namespace + " is ready.");
  }

  @Command(name = "list", description = "List namespaces with their capacity and load.")
  void listNamespaces() throws IOException {
    getOutput()
        .printList(
            consumer -> connect().forEachItem("/namespaces", Map.of(), consumer),
            "name",
            "state",
            "available",
            "replicaCount",
            "configuredReplicaCount",
            "resourceCount",
            "copyCount",
            "freeBytes",
            "capacityBytes",
            "writesPerSecond",
            "labels");
  }

  enum Order {
    LOAD,
    SIZE
  }

  @Command(name = "top", description = "List the busiest or the largest resources of a namespace.")
  void listTopResources(
      @Parameters(paramLabel = "NS") String namespace,
      @Option(
              names = "--by",
              paramLabel = "load|size",
              defaultValue = "load",
              description = "The order (default: load).")
          Order order,
      @Option(
              names = "--limit",
              paramLabel = "N",
              defaultValue = "10",
              converter = Converters.CountConverter.class,
              description = "The number of resources (default 10).")
          int limit)
      throws IOException {
    getOutput()
        .printList(
            consumer ->
                connect()
                    .forEachItem(
                        getPath(namespace) + "/top", Map.of("by", order, "limit", limit), consumer),
            "name",
            "requestsPerSecond",
            "sizeBytes");
  }

  @Command(name = "label", description = "Set labels for placement rules. KEY= removes one.")
  void labelNamespace(
      @Parameters(index = "0", paramLabel = "NS") String namespace,
      @Parameters(index = "1..*", arity = "1..*", paramLabel = "KEY=VALUE") List<String> labels)
      throws IOException {
    JsonNode result = connect().post(getPath(namespace) + "/label", Map.of("labels", labels));
    getOutput().printResult(result, "Labelled namespace " + namespace + ".");
    PlacementCommands.printViolations(getOutput(), result);
  }

  @Command(name = "show", description = "Show a namespace and its members.")
  void showNamespace(@Parameters(paramLabel = "NS") String namespace) throws IOException {
    getOutput().printDetails(connect().get(getPath(namespace)));
  }

  @Command(
      name = "close",
      description = "Place no new copies in a namespace. Its resources keep serving.")
  void closeNamespace(@Parameters(paramLabel = "NS") String namespace) throws IOException {
    getOutput()
        .printResult(
            connect().post(getPath(namespace) + "/close"),
            "Namespace " + namespace + " is closed to placement.");
  }

  @Command(
      name = "open",
      aliases = "reopen",
      description = "Allow new copies in a closed namespace.")
  void openNamespace(@Parameters(paramLabel = "NS") String namespace) throws IOException {
    getOutput()
        .printResult(
            connect().post(getPath(namespace) + "/open"),
            "Namespace " + namespace + " is open to placement.");
  }

  @Command(
      name = "remove",
      description =
          "Remove an empty namespace and erase its logs. In a local cluster, also stop its nodes.")
  void removeNamespace(@Parameters(paramLabel = "NS") String namespace) throws IOException {
    JsonNode result = connect().post(getPath(namespace) + "/remove");
    removeLocalNodes(namespace, _ -> true);
    getOutput().printResult(result, "Removed namespace " + namespace + ".");
  }

  @Command(
      name = "declare-lost",
      description =
          "Give up a namespace whose disks are all gone: recover what other namespaces still hold, and free the other names.")
  void declareLost(
      @Parameters(paramLabel = "NS") String namespace,
      @Option(names = "--dry-run", description = "Only list what would be recovered and lost.")
          boolean dryRun,
      @Option(
              names = "--accept-data-loss",
              description =
                  "Confirm that the namespace never serves again, even if its disks return.")
          boolean acceptDataLoss,
      @Option(
              names = "--skip-unreadable-copies",
              description =
                  "If an old copy cannot be read, take an older one or give the resource up.")
          boolean skipUnreadableCopies)
      throws IOException {
    if (!dryRun && !acceptDataLoss) {
      throw new UsageException(
          "declare-lost permanently gives up the data of namespace "
              + namespace
              + ", even if its disks return; --dry-run lists what is lost, and --accept-data-loss proceeds");
    }
    JsonNode report =
        connect()
            .post(
                getPath(namespace) + "/declare-lost",
                Map.of(
                    "dryRun",
                    dryRun,
                    "acceptDataLoss",
                    acceptDataLoss,
                    "skipUnreadableCopies",
                    skipUnreadableCopies));
    getOutput().printDetails(report);
    long pendingCount = report.path("pendingCount").asLong();
    if (pendingCount > 0) {
      throw new IOException(
          "%d resources of namespace %s are PENDING; correct the cause in their detail and repeat the command"
              .formatted(pendingCount, namespace));
    }
    if (!dryRun) {
      // Running nodes are a new incarnation, which takes the name.
      removeLocalNodes(namespace, node -> node.findProcess().isEmpty());
    }
  }

  /** In a local cluster, removes the namespace's nodes if all of them match {@code condition}. */
  private void removeLocalNodes(String namespace, Predicate<LocalNode> condition)
      throws IOException {
    Optional<Path> directory = getGlobalOptions().findClusterDirectory();
    if (directory.isPresent()) {
      LocalCluster cluster = LocalCluster.open(directory.get());
      List<LocalNode> nodes = cluster.getNamespaceNodes(namespace);
      if (nodes.stream().allMatch(condition)) {
        cluster.removeNodes(nodes);
      }
    }
  }

  private static String getPath(String namespace) {
    return ApiClient.formatItemPath("/namespaces", namespace);
  }
}
