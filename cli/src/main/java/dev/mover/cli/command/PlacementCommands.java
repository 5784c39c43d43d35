package dev.mover.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.cli.CommandSupport;
import dev.mover.cli.output.Output;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "placement",
    addMethodSubcommands = false,
    description = "Confine names to namespaces with given labels.")
final class PlacementCommands extends CommandSupport {
  private static final String PATH = "/placement-rules";

  @Command(
      name = "set",
      description = "Allow names that start with PREFIX only in namespaces with all of the labels.")
  void setRule(
      @Parameters(
              index = "0",
              paramLabel = "PREFIX",
              description = "Such as acme/; '*' is every name.")
          String prefix,
      @Parameters(index = "1..*", arity = "1..*", paramLabel = "KEY=VALUE") List<String> labels)
      throws IOException {
    JsonNode rule = connect().post(PATH, Map.of("prefix", prefix, "labels", labels));
    getOutput()
        .printResult(
            rule,
            "Names that start with '%s' need the labels %s."
                .formatted(rule.path("prefix").asText(), String.join(" ", labels)));
    if (rule.path("namespaces").isEmpty()) {
      getOutput()
          .printNotice(
              "warning: no namespace has these labels, so such names cannot be created or moved; see `mover namespace label`");
    }
    printViolations(getOutput(), rule);
  }

  @Command(name = "list", description = "List the rules, with the namespaces that each permits.")
  void listRules() throws IOException {
    getOutput()
        .printList(
            consumer -> connect().forEachItem(PATH, Map.of(), consumer),
            "prefix",
            "labels",
            "namespaces");
  }

  @Command(name = "delete", description = "Delete the rule of a prefix.")
  void deleteRule(@Parameters(paramLabel = "PREFIX") String prefix) throws IOException {
    getOutput()
        .printResult(
            connect().post(PATH + "/delete", Map.of("prefix", prefix)),
            "Deleted the rule for '" + prefix + "'.");
  }

  static void printViolations(Output output, JsonNode change) {
    JsonNode first = change.path("violations").path(0);
    if (first.isObject()) {
      output.printNotice(
          "warning: existing copies break a placement rule, such as %s in %s. `mover audit` lists them, and `mover drain start NS --names-file FILE` moves them"
              .formatted(first.path("name").asText(), first.path("namespace").asText()));
    }
  }
}
