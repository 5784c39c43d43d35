package dev.mover.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mover.cli.CommandSupport;
import dev.mover.cli.api.RequestFields;
import dev.mover.cli.output.Output;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands that repositories and volumes share. Picocli inherits only public methods. */
@Command(addMethodSubcommands = false)
public abstract class ResourceCommands extends CommandSupport {
  static final String NAMESPACE_DESCRIPTION =
      "The namespace (default: chosen by free space and load).";

  private final String collectionPath;
  private final String[] listFields;

  ResourceCommands(String collectionPath, String... listFields) {
    this.collectionPath = collectionPath;
    this.listFields = listFields;
  }

  @Command(name = "list", description = "List by name.")
  public void listResources(
      @Option(
              names = "--namespace",
              paramLabel = "NS",
              description = "Only resources in this namespace.")
          @Nullable String namespace,
      @Option(
              names = "--prefix",
              paramLabel = "TEXT",
              description = "Only names that start with this text.")
          @Nullable String prefix)
      throws IOException {
    Map<String, Object> query =
        new RequestFields().add("namespace", namespace).add("prefix", prefix).toMap();
    getOutput()
        .printList(consumer -> connect().forEachItem(collectionPath, query, consumer), listFields);
  }

  @Command(
      name = "show",
      description = "Show the location, and every copy with its replicas' paths.")
  public void showResource(@Parameters(paramLabel = "NAME") String name) throws IOException {
    JsonNode resource = connect().get(collectionPath + "/show", Map.of("name", name));
    getOutput().printDetails(getOutput().isJson() ? resource : flattenReplicas(resource));
  }

  @Command(
      name = "purge",
      description =
          "Erase a deleted repository or closed volume and its old copies now. This cannot be undone.")
  public void purgeResource(@Parameters(paramLabel = "NAME") String name) throws IOException {
    JsonNode result = connect().post(collectionPath + "/purge", Map.of("name", name));
    getOutput()
        .printResult(
            result,
            "Purged %s. %s"
                .formatted(
                    name,
                    result.path("nameReleased").asBoolean()
                        ? "Its name is free."
                        : "Its name stays taken until every copy is deleted."));
    printRemainingCopies(getOutput(), result);
  }

  /** Names each place in {@code result} that may still hold erased data. */
  static void printRemainingCopies(Output output, JsonNode result) {
    for (JsonNode copy : result.path("remainingCopies")) {
      output.printNotice(
          "warning: %s may still hold the data (%s): %s"
              .formatted(
                  copy.path("namespace").asText(),
                  copy.path("state").asText(),
                  copy.path("detail").asText()));
    }
  }

  @Command(
      name = "copy",
      description =
          "Make an independent copy with the content of one instant, while clients write.")
  public void copyResource(
      @Parameters(paramLabel = "NAME") String name,
      @Parameters(paramLabel = "NEW_NAME") String newName,
      @Option(names = "--namespace", paramLabel = "NS", description = NAMESPACE_DESCRIPTION)
          @Nullable String namespace,
      @Option(names = "--read-only", description = "Make a snapshot, which never accepts a write.")
          boolean isReadOnly,
      @Option(names = "--wait", description = "Return when the copy is complete.") boolean wait)
      throws IOException {
    ForkClient forks = new ForkClient(connect(), collectionPath);
    JsonNode job = forks.startCopy(name, newName, namespace, isReadOnly);
    getOutput()
        .printResult(
            wait ? forks.awaitCopy(job) : job,
            (wait
                    ? "Copied %s to %s in %s."
                    : "Copying %s to %s in %s; it is listed once it is complete.")
                .formatted(name, newName, job.path("namespace").asText()));
  }

  @Command(name = "cancel-copy", description = "Cancel an unfinished copy, and free its name.")
  public void cancelCopy(@Parameters(paramLabel = "NEW_NAME") String newName) throws IOException {
    JsonNode resource =
        connect().get(collectionPath + "/show", Map.of("name", newName, "replicas", false));
    JsonNode job = new ForkClient(connect(), collectionPath).cancelCopy(resource);
    if (!ForkClient.isAborted(job)) {
      throw new IOException(newName + " is complete, so nothing was cancelled");
    }
    getOutput().printResult(job, "Cancelled the copy to " + newName + ".");
  }

  /** Posts {@code action} for the resource {@code name} and prints the result. */
  final void applyAction(String action, String name, String summary) throws IOException {
    getOutput()
        .printResult(connect().post(collectionPath + "/" + action, Map.of("name", name)), summary);
  }

  /** Returns {@code resource} with one table row per replica in place of the nested copies. */
  private static JsonNode flattenReplicas(JsonNode resource) {
    ObjectNode flattened = resource.deepCopy();
    ArrayNode rows = flattened.putArray("copies");
    for (JsonNode copy : resource.path("copies")) {
      for (int index = 0; index < Math.max(1, copy.path("replicas").size()); index++) {
        ObjectNode row =
            copy.<ObjectNode>deepCopy().retain("namespace", "epoch", "state", "version");
        for (String field : List.of("node", "sizeBytes", "path")) {
          row.set(field, copy.path("replicas").path(index).get(field));
        }
        if (row.path("path").asText().isEmpty()) {
          row.putNull("sizeBytes")
              .put(
                  "path", "(" + copy.path("replicas").path(index).path("condition").asText() + ")");
        }
        rows.add(row);
      }
    }
    return flattened;
  }
}
