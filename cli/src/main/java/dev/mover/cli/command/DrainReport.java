package dev.mover.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mover.cli.output.Output;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Prints a drain or a plan. In text, a status comes last and in sentences. */
final class DrainReport {
  private static final List<String> STATUS_FIELDS =
      List.of("verdict", "safeToSwitchOff", "staysInUse", "summary", "nextCommand", "blockers");

  private DrainReport() {}

  /** {@code status} is a drain or the status of a plan. */
  static List<JsonNode> listDrains(JsonNode status) {
    return status.has("drains") ? status.get("drains").valueStream().toList() : List.of(status);
  }

  static void printStatus(Output output, JsonNode status) throws IOException {
    if (output.isJson()) {
      output.printDetails(status);
    } else if (status.has("drains")) {
      printPlan(output, status);
    } else {
      printDrain(output, status);
    }
  }

  static void printSkipped(Output output, JsonNode response) {
    if (response.has("skippedCount")) {
      output.printNotice(
          "warning: skipped %d of the names, such as %s, because they are in other namespaces: %s. Name those namespaces too to move them"
              .formatted(
                  response.get("skippedCount").asLong(),
                  response.at("/skippedNames/0").asText(),
                  response
                      .path("skippedNamespaces")
                      .valueStream()
                      .map(JsonNode::asText)
                      .collect(Collectors.joining(", "))));
    }
  }

  /** Returns {@code status} with what only the response to the start has. */
  static JsonNode copySkipped(JsonNode startResponse, JsonNode status) {
    return status
        .<ObjectNode>deepCopy()
        .setAll(
            startResponse
                .<ObjectNode>deepCopy()
                .retain("skippedCount", "skippedNames", "skippedNamespaces"));
  }

  private static void printPlan(Output output, JsonNode plan) throws IOException {
    List<JsonNode> drains = listDrains(plan);
    if (drains.isEmpty()) {
      output.printLine("No namespace is being retired.");
      return;
    }
    output.printDetails(plan.<ObjectNode>deepCopy().without("drains"));
    output.printLine("");
    output.printList(
        drains,
        "namespace",
        "state",
        "verdict",
        "limitedBy",
        "movedCount",
        "remainingCount",
        "oldCopyCount",
        "bytesPerSecond",
        "estimatedRemainingMillis");
    for (JsonNode drain : drains) {
      if (Set.of("BLOCKED", "EMPTY").contains(drain.path("verdict").asText())) {
        printVerdict(output, drain);
      }
    }
  }

  private static void printDrain(Output output, JsonNode drain) throws IOException {
    output.printDetails(drain.<ObjectNode>deepCopy().remove(STATUS_FIELDS));
    printVerdict(output, drain);
  }

  private static void printVerdict(Output output, JsonNode drain) {
    output.printLine("");
    output.printText(drain.path("verdict").asText() + ": " + drain.path("summary").asText());
    formatBlockers(drain).forEach(output::printText);
    if (drain.hasNonNull("nextCommand")) {
      output.printText("Next: " + drain.get("nextCommand").asText());
    }
  }

  static List<String> formatBlockers(JsonNode drain) {
    List<String> lines = new ArrayList<>();
    for (JsonNode blocker : drain.path("blockers")) {
      lines.add("- " + blocker.path("reason").asText());
      JsonNode names = blocker.path("names");
      if (!names.isEmpty()) {
        long omittedCount = blocker.path("count").asLong() - names.size();
        lines.add(
            "    affects: "
                + names.valueStream().map(JsonNode::asText).collect(Collectors.joining(", "))
                + (omittedCount > 0 ? " and " + omittedCount + " more" : ""));
      }
      if (blocker.hasNonNull("command")) {
        lines.add("    command: " + blocker.get("command").asText());
      }
    }
    return lines;
  }
}
