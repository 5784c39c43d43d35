package dev.mover.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mover.cli.output.Output;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Prints a drain. In text, its status comes last and in sentences. */
final class DrainReport {
  private static final List<String> STATUS_FIELDS =
      List.of("verdict", "safeToSwitchOff", "staysInUse", "summary", "nextCommand", "blockers");

  private DrainReport() {}

  static void printDrain(Output output, JsonNode drain) throws IOException {
    if (output.isJson()) {
      output.printDetails(drain);
      return;
    }
    output.printDetails(drain.<ObjectNode>deepCopy().remove(STATUS_FIELDS));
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
