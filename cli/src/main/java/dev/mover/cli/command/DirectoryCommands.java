package dev.mover.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.cli.CommandSupport;
import dev.mover.cli.output.Output;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "directory",
    addMethodSubcommands = false,
    description = "Check the directory's backup in the namespaces, and rebuild it from them.")
final class DirectoryCommands extends CommandSupport {
  @Command(
      name = "show",
      description = "Show whether the namespaces hold every name and revocation for a rebuild.")
  void showDirectory() throws IOException {
    getOutput().printDetails(connect().get("/directory"));
  }

  @Command(
      name = "rebuild",
      description = "Rebuild an erased directory from the namespaces. It is safe to repeat.")
  void rebuildDirectory(
      @Option(
              names = "--dry-run",
              description = "Report what would be restored. It works on an intact directory too.")
          boolean dryRun,
      @Option(
              names = "--lost-namespace",
              paramLabel = "NS",
              split = ",",
              description =
                  "Give up a namespace that does not answer. It never serves again, and its resources are lost.")
          @Nullable List<String> lostNamespaces,
      @Option(names = "--accept-data-loss", description = "Confirm --lost-namespace.")
          boolean acceptDataLoss)
      throws IOException {
    List<String> lostNames = Objects.requireNonNullElse(lostNamespaces, List.of());
    JsonNode report =
        connect()
            .post(
                "/directory/rebuild",
                Map.of(
                    "dryRun",
                    dryRun,
                    "lostNamespaces",
                    lostNames,
                    "acceptDataLoss",
                    acceptDataLoss));
    getOutput().printDetails(report);
    if (!dryRun) {
      printNextSteps(getOutput(), report, lostNames);
    }
  }

  private static void printNextSteps(Output output, JsonNode report, List<String> lostNames) {
    for (JsonNode namespace : report.path("pausedDrains")) {
      output.printNotice("To continue its drain: mover drain resume " + namespace.asText());
    }
    if (report.path("heldMoveCount").asLong() > 0) {
      output.printNotice("To find the moves that wait for a release: mover move list --state HELD");
    }
    if (report.path("unnamedCount").asLong() > 0) {
      output.printNotice("Resources whose names are unknown or taken are named recovered/ID.");
    }
    for (String name : lostNames) {
      output.printNotice(
          "To recover from old copies: mover namespace declare-lost --accept-data-loss " + name);
    }
  }
}
