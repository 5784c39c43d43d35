package dev.mover.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.cli.CommandSupport;
import dev.mover.cli.api.ApiClient;
import dev.mover.cli.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "namespace",
    addMethodSubcommands = false,
    description = "Add, list, close and remove namespaces.")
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
            "writesPerSecond");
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
      description = "Remove an empty namespace. In a local cluster, also stop its nodes.")
  void removeNamespace(@Parameters(paramLabel = "NS") String namespace) throws IOException {
    JsonNode result = connect().post(getPath(namespace) + "/remove");
    Optional<Path> directory = getGlobalOptions().findClusterDirectory();
    if (directory.isPresent()) {
      LocalCluster cluster = LocalCluster.open(directory.get());
      cluster.removeNodes(cluster.getNamespaceNodes(namespace));
    }
    getOutput().printResult(result, "Removed namespace " + namespace + ".");
  }

  private static String getPath(String namespace) {
    return ApiClient.formatItemPath("/namespaces", namespace);
  }
}
