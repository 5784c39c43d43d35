package dev.mover.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.cli.CommandSupport;
import dev.mover.cli.output.Output;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "sweep",
    addMethodSubcommands = false,
    description = "Reclaim old copies, deleted repositories and closed volumes.")
final class SweepCommands extends CommandSupport {
  @Command(name = "run", description = "Run one sweep; return when what was eligible is unlinked.")
  void runSweep(
      @Option(names = "--dry-run", description = "Report what is eligible and delete nothing.")
          boolean dryRun)
      throws IOException {
    JsonNode sweep = connect().post("/sweeps", Map.of("dryRun", dryRun));
    printSweep(getOutput(), sweep);
  }

  /** In text, a dry run labels its copies "eligible", because it has reclaimed none. */
  static void printSweep(Output output, JsonNode sweep) throws IOException {
    String label = !output.isJson() && sweep.path("dryRun").asBoolean() ? "eligible" : "reclaimed";
    Map<String, JsonNode> fields = new LinkedHashMap<>();
    sweep.forEachEntry((field, value) -> fields.put(field.replace("reclaimed", label), value));
    output.printDetails(fields);
    sweep
        .path("errors")
        .forEach(
            error -> output.printNotice("warning: the sweep is incomplete: " + error.asText()));
  }

  @Command(name = "list", description = "List recent sweeps, newest first.")
  void listSweeps() throws IOException {
    getOutput()
        .printList(
            consumer -> connect().forEachItem("/sweeps", Map.of(), consumer),
            "startedAtMillis",
            "finishedAtMillis",
            "reclaimedCount",
            "keptCount",
            "divergedCount",
            "unexplainedCount",
            "errors");
  }
}
