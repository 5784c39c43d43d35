package dev.mover.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mover.cli.CommandSupport;
import dev.mover.cli.Converters.BandwidthConverter;
import dev.mover.cli.Converters.CountConverter;
import dev.mover.cli.Converters.DurationConverter;
import dev.mover.cli.UsageException;
import dev.mover.cli.api.ApiClient;
import dev.mover.cli.api.ApiException;
import dev.mover.cli.api.RequestFields;
import dev.mover.cli.output.Output;
import dev.mover.cli.output.ProgressBar;
import dev.mover.protocol.directory.DailyWindows;
import dev.mover.runtime.text.Durations;
import dev.mover.runtime.text.Sizes;
import dev.mover.runtime.time.Deadline;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

@Command(
    name = "drain",
    addMethodSubcommands = false,
    description = "Move everything out of namespaces.")
final class DrainCommands extends CommandSupport {
  private static final String WAIT_DESCRIPTION = "Return when every resource is SWITCHED or later.";

  private static final String PLANS_PATH = "/drain-plans";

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

    @Option(
        names = "--window",
        paramLabel = "HH:MM-HH:MM",
        converter = WindowConverter.class,
        description = "Start moves only between these UTC times; 00:00-24:00 is always.")
    private @Nullable String window;

    RequestFields toRequestFields() {
      return new RequestFields()
          .add("concurrency", concurrency)
          .add("maxBytesPerSecond", maxBytesPerSecond)
          .add("window", window);
    }
  }

  static final class WindowConverter implements ITypeConverter<String> {
    @Override
    public String convert(String text) {
      try {
        var _ = DailyWindows.parseWindow(text);
        return text;
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException(e.getMessage());
      }
    }
  }

  @Command(
      name = "start",
      description = "Close namespaces to placement and move their resources out, as one plan.")
  void startDrains(
      @Parameters(paramLabel = "NS", arity = "1..*") List<String> namespaces,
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
    boolean isSingle = namespaces.size() == 1;
    Map<String, Object> request =
        limits
            .toRequestFields()
            .add(
                isSingle ? "namespace" : "namespaces",
                isSingle ? namespaces.getFirst() : namespaces)
            .add("to", destinations)
            .add("names", namesFile == null ? null : readNames(namesFile))
            .toMap();
    String startPath = isSingle ? "/drains" : PLANS_PATH;
    JsonNode plan = connect().post(dryRun ? "/drains/plan" : startPath, request);
    DrainReport.printSkipped(getOutput(), plan);
    if (!dryRun) {
      printStatus(plan, wait);
      return;
    }
    getOutput()
        .printDetails(
            isSingle || getOutput().isJson()
                ? plan
                : plan.<ObjectNode>deepCopy().without("namespace"));
    if (!plan.path("fits").asBoolean()) {
      throw new IOException(
          "the drain of "
              + String.join(", ", namespaces)
              + " does not fit: "
              + plan.path("detail").asText());
    }
  }

  @Command(
      name = "show",
      description = "Show what remains, what blocks it, and what is safe to switch off.")
  void showDrains(
      @Parameters(
              paramLabel = "NS",
              arity = "0..*",
              description = "Default: every namespace that is being retired.")
          @Nullable List<String> namespaces,
      @Option(names = "--wait", description = WAIT_DESCRIPTION) boolean wait)
      throws IOException {
    printStatus(readStatus(connect(), Objects.requireNonNullElse(namespaces, List.of())), wait);
  }

  @Command(
      name = "finish",
      description =
          "Wait until the namespaces are empty and safe to switch off, and sweep if eligible old copies remain.")
  void finishDrains(
      @Parameters(paramLabel = "NS", arity = "1..*") List<String> namespaces,
      @Option(
              names = "--timeout",
              paramLabel = "DURATION",
              converter = DurationConverter.class,
              description = "Exit with status 1 after this time (default: no limit).")
          @Nullable Duration timeout)
      throws IOException {
    ApiClient client = connect();
    Deadline deadline = timeout == null ? Deadline.NONE : Deadline.after(timeout);
    JsonNode status =
        readStatus(client, namespaces); // Reports a missing drain or gateway without a retry.
    for (String namespace : namespaces) {
      status = new DrainFinisher(client, getOutput(), deadline).finishDrain(getPath(namespace));
      if (namespaces.size() > 1) {
        getOutput().printNotice(status.path("summary").asText());
      }
    }
    if (namespaces.size() > 1) {
      status = readStatus(client, namespaces);
    }
    DrainReport.printStatus(getOutput(), status);
    for (JsonNode drain : DrainReport.listDrains(status)) {
      if (!drain.has("verdict")) {
        throw new IOException("the gateway reports no status; finish the upgrade first");
      }
      if (!drain.path("safeToSwitchOff").asBoolean()) {
        throw new IOException(
            (deadline.isExpired() ? "--timeout has passed; " : "")
                + drain.path("summary").asText());
      }
    }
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
  void pauseDrains(@Parameters(paramLabel = "NS", arity = "1..*") List<String> namespaces)
      throws IOException {
    printStatus(changeDrains(namespaces, "/pause", Map.of()), false);
  }

  @Command(name = "resume", description = "Continue paused drains.")
  void resumeDrains(
      @Parameters(paramLabel = "NS", arity = "1..*") List<String> namespaces,
      @Option(names = "--wait", description = WAIT_DESCRIPTION) boolean wait)
      throws IOException {
    printStatus(changeDrains(namespaces, "/resume", Map.of()), wait);
  }

  @Command(
      name = "cancel",
      description = "End drains. Resources that have moved stay at their destinations.")
  void cancelDrains(@Parameters(paramLabel = "NS", arity = "1..*") List<String> namespaces)
      throws IOException {
    printStatus(changeDrains(namespaces, "/cancel", Map.of()), false);
  }

  @Command(
      name = "update",
      description = "Change the destinations or limits of drains while they run.")
  void updateDrains(
      @Parameters(paramLabel = "NS", arity = "1..*") List<String> namespaces,
      @Option(
              names = "--to",
              split = ",",
              paramLabel = "NS",
              description = "Destinations; '*' is every open namespace.")
          @Nullable List<String> destinations,
      @Mixin Limits limits)
      throws IOException {
    Map<String, Object> request =
        limits
            .toRequestFields()
            .add("to", List.of("*").equals(destinations) ? List.of() : destinations)
            .toMap();
    if (request.isEmpty()) {
      throw new UsageException("pass --to, --concurrency, --max-bandwidth or --window");
    }
    printStatus(changeDrains(namespaces, "/update", request), false);
  }

  /** Of several drains, those that have ended are left as they are. */
  private JsonNode changeDrains(List<String> namespaces, String action, Map<String, Object> request)
      throws IOException {
    ApiClient client = connect();
    if (namespaces.size() == 1) {
      return client.post(getPath(namespaces.getFirst()) + action, request);
    }
    for (JsonNode drain : DrainReport.listDrains(readStatus(client, namespaces))) {
      String path = getPath(drain.path("namespace").asText());
      try {
        if (acceptsAction(drain, action)) {
          client.post(path + action, request);
        }
      } catch (ApiException e) {
        if (acceptsAction(client.get(path), action)) {
          throw e;
        }
      }
    }
    return readStatus(client, namespaces);
  }

  private static boolean acceptsAction(JsonNode drain, String action) {
    return isUnfinished(drain)
        || (drain.path("state").asText().equals("FAILED") && !action.equals("/pause"));
  }

  private static boolean isUnfinished(JsonNode drain) {
    return Set.of("RUNNING", "PAUSED").contains(drain.path("state").asText());
  }

  /** Returns the drain of a single namespace, and otherwise the status of a plan. */
  private static JsonNode readStatus(ApiClient client, List<String> namespaces) throws IOException {
    if (namespaces.size() == 1) {
      return client.get(getPath(namespaces.getFirst()));
    }
    return client.get(PLANS_PATH, Map.of("namespaces", String.join(",", namespaces)));
  }

  private void printStatus(JsonNode initialStatus, boolean wait) throws IOException {
    printStatus(connect(), getOutput(), initialStatus, wait);
  }

  /** {@code initialStatus} is a drain or the status of a plan. */
  static void printStatus(ApiClient client, Output output, JsonNode initialStatus, boolean wait)
      throws IOException {
    if (!wait) {
      DrainReport.printStatus(output, initialStatus);
      return;
    }
    List<String> namespaces =
        DrainReport.listDrains(initialStatus).stream()
            .map(drain -> drain.path("namespace").asText())
            .toList();
    JsonNode status = initialStatus;
    for (String namespace : namespaces) {
      status = awaitDrain(client, output, namespace);
    }
    if (initialStatus.has("drains")) {
      status = client.get(PLANS_PATH, Map.of("namespaces", String.join(",", namespaces)));
    }
    DrainReport.printStatus(output, DrainReport.copySkipped(initialStatus, status));
    for (JsonNode drain : DrainReport.listDrains(status)) {
      if (!drain.path("state").asText().equals("COMPLETED")) {
        throw new IOException(
            "the drain of %s is %s with %d resources remaining%s"
                .formatted(
                    drain.path("namespace").asText(),
                    drain.path("state").asText(),
                    drain.path("remainingCount").asLong(),
                    drain.hasNonNull("failureReason")
                        ? ": " + drain.get("failureReason").asText()
                        : ""));
      }
    }
  }

  private static JsonNode awaitDrain(ApiClient client, Output output, String namespace)
      throws IOException {
    try (ProgressBar progress = output.startProgress()) {
      return StatusPoller.pollUntil(
          client,
          getPath(namespace),
          drain -> !isUnfinished(drain),
          drain -> {
            long movedCount = drain.path("movedCount").asLong();
            long totalCount = drain.path("totalCount").asLong();
            progress.update(
                movedCount,
                totalCount,
                "%s %s %d/%d moved, %s, %d failed%s"
                    .formatted(
                        namespace,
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
