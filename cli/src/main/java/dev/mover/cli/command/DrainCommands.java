package dev.mover.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.cli.CommandSupport;
import dev.mover.cli.Converters.BandwidthConverter;
import dev.mover.cli.Converters.CountConverter;
import dev.mover.cli.Converters.DurationConverter;
import dev.mover.cli.UsageException;
import dev.mover.cli.api.ApiClient;
import dev.mover.cli.api.RequestFields;
import dev.mover.cli.output.Output;
import dev.mover.cli.output.ProgressBar;
import dev.mover.runtime.text.Durations;
import dev.mover.runtime.text.Sizes;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "drain",
    addMethodSubcommands = false,
    description = "Move everything out of a namespace.")
final class DrainCommands extends CommandSupport {
  private static final String WAIT_DESCRIPTION = "Return when every resource is SWITCHED or later.";

  /** The limits of a drain, which can change while it runs. */
  static final class Limits {
    @Option(
        names = "--concurrency",
        paramLabel = "N",
        converter = CountConverter.class,
        description = "The most concurrent moves (initially 2048).")
    private @Nullable Integer concurrency;

    @Option(
        names = "--max-bandwidth",
        paramLabel = "SIZE",
        converter = BandwidthConverter.class,
        description = "Bytes copied per second, such as 200MiB; 0 is unlimited.")
    private @Nullable Long maxBytesPerSecond;

    RequestFields toRequestFields() {
      return new RequestFields()
          .add("concurrency", concurrency)
          .add("maxBytesPerSecond", maxBytesPerSecond);
    }
  }

  @Command(
      name = "start",
      description = "Close a namespace to placement and move its resources out.")
  void startDrain(
      @Parameters(paramLabel = "NS") String namespace,
      @Option(
              names = "--to",
              split = ",",
              paramLabel = "NS",
              description = "Destinations (default: every open namespace).")
          @Nullable List<String> destinations,
      @Mixin Limits limits,
      @Option(
              names = "--names-file",
              paramLabel = "FILE",
              description = "Move only these resources, one name per line; placement stays open.")
          @Nullable Path namesFile,
      @Option(names = "--dry-run", description = "Print the plan and change nothing.")
          boolean dryRun,
      @Option(names = "--wait", description = WAIT_DESCRIPTION) boolean wait)
      throws IOException {

    Map<String, Object> request =
        limits
            .toRequestFields()
            .add("namespace", namespace)
            .add("to", destinations)
            .add("names", namesFile == null ? null : readNames(namesFile))
            .toMap();
    if (!dryRun) {
      printDrain(connect().post("/drains", request), wait);
      return;
    }
    JsonNode plan = connect().post("/drains/plan", request);
    getOutput().printDetails(plan);
    if (!plan.path("fits").asBoolean()) {
      throw new IOException(
          "the drain of " + namespace + " does not fit: " + plan.path("detail").asText());
    }
  }

  @Command(
      name = "show",
      description =
          "Show what remains, what blocks it, and whether the namespace is safe to switch off.")
  void showDrain(
      @Parameters(paramLabel = "NS") String namespace,
      @Option(names = "--wait", description = WAIT_DESCRIPTION) boolean wait)
      throws IOException {
    printDrain(connect().get(getPath(namespace)), wait);
  }

  @Command(
      name = "finish",
      description =
          "Wait until the namespace is empty and safe to switch off, and sweep if eligible old copies remain.")
  void finishDrain(
      @Parameters(paramLabel = "NS") String namespace,
      @Option(
              names = "--timeout",
              paramLabel = "DURATION",
              converter = DurationConverter.class,
              description = "Exit with status 1 after this time (default: no limit).")
          @Nullable Duration timeout)
      throws IOException {
    new DrainFinisher(connect(), getOutput(), timeout).finishDrain(getPath(namespace));
  }

  @Command(name = "list", description = "List the latest drain of each namespace.")
  void listDrains() throws IOException {
    getOutput()
        .printList(
            consumer -> connect().forEachItem("/drains", Map.of(), consumer),
            "namespace",
            "state",
            "verdict",
            "movedCount",
            "remainingCount",
            "failedCount",
            "oldCopyCount",
            "movedBytes",
            "startedAtMillis");
  }

  @Command(name = "pause", description = "Start no further moves.")
  void pauseDrain(@Parameters(paramLabel = "NS") String namespace) throws IOException {
    printDrain(connect().post(getPath(namespace) + "/pause"), false);
  }

  @Command(name = "resume", description = "Continue a paused drain.")
  void resumeDrain(
      @Parameters(paramLabel = "NS") String namespace,
      @Option(names = "--wait", description = WAIT_DESCRIPTION) boolean wait)
      throws IOException {
    printDrain(connect().post(getPath(namespace) + "/resume"), wait);
  }

  @Command(
      name = "cancel",
      description = "End a drain. Resources that have moved stay at their destinations.")
  void cancelDrain(@Parameters(paramLabel = "NS") String namespace) throws IOException {
    printDrain(connect().post(getPath(namespace) + "/cancel"), false);
  }

  @Command(
      name = "update",
      description = "Change the concurrency or bandwidth of a drain while it runs.")
  void updateDrain(@Parameters(paramLabel = "NS") String namespace, @Mixin Limits limits)
      throws IOException {
    Map<String, Object> request = limits.toRequestFields().toMap();
    if (request.isEmpty()) {
      throw new UsageException("pass --concurrency, --max-bandwidth or both");
    }
    printDrain(connect().post(getPath(namespace) + "/update", request), false);
  }

  private void printDrain(JsonNode initialStatus, boolean wait) throws IOException {
    printDrain(connect(), getOutput(), initialStatus, wait);
  }

  static void printDrain(ApiClient client, Output output, JsonNode initialStatus, boolean wait)
      throws IOException {
    String namespace = initialStatus.path("namespace").asText();
    JsonNode drain = wait ? awaitDrain(client, output, namespace) : initialStatus;
    DrainReport.printDrain(output, drain);
    String state = drain.path("state").asText();
    if (wait && !state.equals("COMPLETED")) {
      throw new IOException(
          "the drain of "
              + namespace
              + " is "
              + state
              + " with "
              + drain.path("remainingCount").asLong()
              + " resources remaining"
              + (drain.hasNonNull("failureReason")
                  ? ": " + drain.get("failureReason").asText()
                  : ""));
    }
  }

  private static JsonNode awaitDrain(ApiClient client, Output output, String namespace)
      throws IOException {
    try (ProgressBar progress = output.startProgress()) {
      return StatusPoller.pollUntil(
          client,
          getPath(namespace),
          drain -> !Set.of("RUNNING", "PAUSED").contains(drain.path("state").asText()),
          drain -> {
            long movedCount = drain.path("movedCount").asLong();
            long totalCount = drain.path("totalCount").asLong();
            progress.update(
                movedCount,
                totalCount,
                "%s %d/%d moved, %s, %d failed%s"
                    .formatted(
                        drain.path("state").asText(),
                        movedCount,
                        totalCount,
                        Sizes.format(drain.path("movedBytes").asLong()),
                        drain.path("failedCount").asLong(),
                        formatEstimate(drain.path("estimatedRemainingMillis"))));
          });
    }
  }

  private static String formatEstimate(JsonNode millis) {
    return millis.isNumber() ? ", ETA " + Durations.format(Duration.ofMillis(millis.asLong())) : "";
  }

  private static List<String> readNames(Path file) throws IOException {
    String text = new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
    List<String> names =
        text.replace("\uFEFF", "")
            .lines()
            .map(String::strip)
            .filter(line -> !line.isEmpty() && !line.startsWith("#"))
            .distinct()
            .toList();
    if (names.isEmpty() || text.contains("\0")) {
      throw new IOException(file + " must be UTF-8 text with at least one resource name");
    }
    return names;
  }

  private static String getPath(String namespace) {
    return ApiClient.formatItemPath("/drains", namespace);
  }
}
