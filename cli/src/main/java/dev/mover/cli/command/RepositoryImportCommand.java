package dev.mover.cli.command;

import dev.mover.cli.BaseCommand;
import dev.mover.cli.Converters.CountConverter;
import dev.mover.cli.Converters.DurationConverter;
import dev.mover.cli.Converters.SizeConverter;
import dev.mover.cli.UsageException;
import dev.mover.cli.api.ApiClient;
import dev.mover.cli.api.ApiException;
import dev.mover.cli.importer.ImportFollower;
import dev.mover.cli.importer.ImportOptions;
import dev.mover.cli.importer.ImportResult;
import dev.mover.cli.importer.ImportResult.Status;
import dev.mover.cli.importer.ImportSource;
import dev.mover.cli.importer.NameMap;
import dev.mover.cli.importer.RepositoryFinder;
import dev.mover.cli.importer.RepositoryImporter;
import dev.mover.cli.output.ErrorMessages;
import dev.mover.cli.output.Output;
import dev.mover.cli.output.ProgressBar;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.runtime.text.Sizes;
import java.io.IOException;
import java.net.URI;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "import",
    description =
        "Import one repository, or every repository below PATH, named by its relative path. Repeat the command to resume, or to send what has changed.")
final class RepositoryImportCommand extends BaseCommand {
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);

  @Parameters(paramLabel = "PATH")
  private Path path = Path.of("");

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "The name of a single repository, or the prefix for several.")
  private @Nullable String name;

  @Option(
      names = "--namespace",
      paramLabel = "NS",
      description = ResourceCommands.NAMESPACE_DESCRIPTION)
  private @Nullable String namespace;

  @Option(
      names = "--concurrency",
      paramLabel = "N",
      defaultValue = "16",
      converter = CountConverter.class,
      description = "Repositories imported at once (default ${DEFAULT-VALUE}).")
  private int concurrency;

  @Option(
      names = "--stage-size",
      paramLabel = "SIZE",
      defaultValue = "4GiB",
      converter = SizeConverter.class,
      description = "A larger repository is sent in resumable stages (default ${DEFAULT-VALUE}).")
  private long stageBytes;

  @Option(
      names = "--dry-run",
      description = "Run every check of the import without modifying the cluster.")
  private boolean dryRun;

  @Option(
      names = "--name-map",
      paramLabel = "FILE",
      description =
          "Import only the repositories in FILE, whose lines hold a path below PATH, white space and a name.")
  private @Nullable Path nameMap;

  @Option(
      names = "--follow",
      description = "Keep importing changes and new repositories until all are finalized.")
  private boolean follow;

  @Option(
      names = "--interval",
      paramLabel = "DURATION",
      defaultValue = "5s",
      converter = DurationConverter.class,
      description = "The delay between rounds of --follow (default ${DEFAULT-VALUE}).")
  private Duration interval = Duration.ZERO;

  @Option(
      names = "--finalize",
      description =
          "Block writes to each source, import the remainder, verify it, and make the source refuse pushes permanently.")
  private boolean runsFinalStep;

  @Option(
      names = "--block-timeout",
      paramLabel = "DURATION",
      defaultValue = "30s",
      converter = DurationConverter.class,
      description =
          "When the write block of an unfinished --finalize expires (default ${DEFAULT-VALUE}).")
  private Duration blockTimeout = Duration.ZERO;

  @Option(
      names = "--public-url",
      paramLabel = "URL",
      description = "The base URL that a finalized source names (default: the gateway's).")
  private @Nullable String publicUrl;

  @Option(
      names = "--state-dir",
      paramLabel = "DIR",
      description =
          "Where the imported ref values are recorded (default: $XDG_STATE_HOME/mover/imports).")
  private @Nullable Path stateDirectory;

  @Option(
      names = "--adopt",
      description =
          "Continue an import that the state directory does not record, if it needs only fast-forwards and new refs.")
  private boolean adopt;

  private final Set<String> printedWarnings = new HashSet<>();

  @Override
  protected void execute() throws IOException, InterruptedException {
    validateOptions();
    Path directory = stateDirectory != null ? stateDirectory : getDefaultStateDirectory();
    try {
      DurableFiles.createDirectories(directory);
      if (!Files.isWritable(directory)) {
        throw new AccessDeniedException(directory.toString());
      }
    } catch (IOException e) {
      String problem =
          "--state-dir " + directory + " is not writable: " + ErrorMessages.describe(e);
      if (stateDirectory != null || follow || runsFinalStep) {
        throw new IOException(problem, e);
      }
      printWarning(problem + "; a later incremental import needs --adopt");
      Path temporaryDirectory = Files.createTempDirectory("mover-import-");
      try {
        runImport(temporaryDirectory);
      } finally {
        DurableFiles.deleteRecursively(temporaryDirectory);
      }
      return;
    }
    runImport(directory);
  }

  private void validateOptions() {
    if (stageBytes == 0) {
      throw new UsageException("--stage-size must be greater than zero");
    }
    if (!interval.isPositive() || !blockTimeout.isPositive()) {
      throw new UsageException("--interval and --block-timeout must be greater than zero");
    }
    if ((dryRun && (follow || runsFinalStep)) || (follow && runsFinalStep)) {
      throw new UsageException("--dry-run, --follow and --finalize are mutually exclusive");
    }
    if (publicUrl != null && !runsFinalStep) {
      throw new UsageException("--public-url requires --finalize");
    }
  }

  private static Path getDefaultStateDirectory() {
    Map<String, String> environment = System.getenv();
    Path stateHome = Path.of(environment.getOrDefault("XDG_STATE_HOME", ""));
    String home = environment.getOrDefault("HOME", System.getProperty("user.home"));
    return (stateHome.isAbsolute() ? stateHome : Path.of(home, ".local/state"))
        .resolve("mover/imports");
  }

  private void runImport(Path baselineDirectory) throws IOException, InterruptedException {
    ImportOptions options =
        new ImportOptions(
            namespace,
            stageBytes,
            baselineDirectory,
            adopt,
            runsFinalStep ? createFinalStep() : null);
    if (dryRun) {
      ApiClient client = tryConnectForDryRun();
      List<ImportResult> inspections = inspectSources();
      printInspections(inspections);
      printResults(new RepositoryImporter(concurrency).runDryRun(inspections, client, options));
    } else {
      ApiClient client = connectAndCheck();
      printResults(
          follow ? followSources(client, options) : importAll(inspectSources(), client, options));
    }
  }

  private ImportOptions.FinalStep createFinalStep() throws IOException {
    URI url = publicUrl == null ? connect().getGatewayUrl() : ApiClient.parseGatewayUrl(publicUrl);
    return new ImportOptions.FinalStep(url, blockTimeout);
  }

  private List<ImportSource> findSources() throws IOException {
    return nameMap == null
        ? RepositoryFinder.findRepositories(path, name, this::printWarning)
        : NameMap.findRepositories(path, nameMap, name, this::printWarning);
  }

  private List<ImportResult> inspectSources() throws IOException {
    return new RepositoryImporter(concurrency).inspectAll(findSources(), Map.of());
  }

  private List<ImportResult> importAll(
      List<ImportResult> inspections, ApiClient client, ImportOptions options) throws IOException {
    printInspections(inspections);
    Output output = getOutput();
    AtomicLong nextNoticeNanos = new AtomicLong(System.nanoTime() + PROGRESS_INTERVAL.toNanos());
    List<ImportResult> results;
    try (ProgressBar progress = output.startProgress()) {
      results =
          new RepositoryImporter(concurrency)
              .importAll(
                  inspections,
                  client,
                  options,
                  (finishedCount, sentBytes) -> {
                    String text =
                        finishedCount
                            + "/"
                            + inspections.size()
                            + " repositories, "
                            + Sizes.format(sentBytes);
                    long dueNanos = nextNoticeNanos.get();
                    long nowNanos = System.nanoTime();
                    if (nowNanos - dueNanos >= 0
                        && nextNoticeNanos.compareAndSet(
                            dueNanos, nowNanos + PROGRESS_INTERVAL.toNanos())) {
                      progress.clear();
                      output.printNotice(text);
                    }
                    progress.update(finishedCount, inspections.size(), text);
                  });
    }
    results.forEach(this::printWarnings);
    return results;
  }

  /** Returns the last round's results once every repository is finalized. */
  private List<ImportResult> followSources(ApiClient client, ImportOptions options)
      throws IOException, InterruptedException {
    ImportFollower follower =
        new ImportFollower(inspections -> importAll(inspections, client, options), concurrency);
    List<ImportSource> sources = findSources();
    while (true) {
      Instant start = Instant.now();
      List<ImportResult> results = follower.runRound(sources);
      results.forEach(this::printFailure);
      getOutput()
          .printNotice(
              "%s: %d imported, %d unchanged, %d finalized, %d failed; %s in %d ms"
                  .formatted(
                      start.truncatedTo(ChronoUnit.SECONDS),
                      countResults(results, Status.IMPORTED),
                      countResults(results, Status.UNCHANGED),
                      countResults(results, Status.FINALIZED),
                      countResults(results, Status.FAILED),
                      Sizes.format(results.stream().mapToLong(ImportResult::sentBytes).sum()),
                      Duration.between(start, Instant.now()).toMillis()));
      if (countResults(results, Status.FINALIZED) == results.size()) {
        return results;
      }
      Thread.sleep(interval);
      try {
        sources = findSources();
      } catch (IOException e) {
        getOutput()
            .printNotice(
                "warning: the list of repositories was not refreshed: "
                    + ErrorMessages.describe(e));
      }
    }
  }

  private static long countResults(List<ImportResult> results, Status status) {
    return results.stream().filter(result -> result.status() == status).count();
  }

  private void printInspections(List<ImportResult> inspections) {
    for (ImportResult inspection : inspections) {
      printWarnings(inspection);
      if (inspections.size() > 1) {
        printFailure(inspection);
      }
    }
  }

  private void printWarnings(ImportResult result) {
    result.warnings().forEach(warning -> printWarning(result.name() + ": " + warning));
  }

  private void printFailure(ImportResult result) {
    if (result.status() == Status.FAILED) {
      printWarning(result.name() + " cannot be imported: " + result.error());
    }
  }

  private void printWarning(String warning) {
    if (printedWarnings.add(warning)) {
      getOutput().printNotice("warning: " + warning);
    }
  }

  /** Fails once, and not for every repository, if the cluster, token or namespace is wrong. */
  private ApiClient connectAndCheck() throws IOException {
    ApiClient client = connect();
    client.get(
        namespace == null ? "/namespaces" : ApiClient.formatItemPath("/namespaces", namespace));
    return client;
  }

  /** A dry run also works before the cluster exists. A refusal by a running one is an error. */
  private @Nullable ApiClient tryConnectForDryRun() throws ApiException {
    try {
      return connectAndCheck();
    } catch (ApiException e) {
      throw e;
    } catch (IOException | UsageException e) {
      getOutput()
          .printNotice("warning: existing names are not checked: " + ErrorMessages.describe(e));
      return null;
    }
  }

  private void printResults(List<ImportResult> results) throws IOException {
    getOutput().printList(results, "name", "status", "refCount", "sentBytes", "error");
    List<ImportResult> failures =
        results.stream().filter(result -> result.status() == Status.FAILED).toList();
    if (!failures.isEmpty()) {
      String others =
          failures.size() > 1
              ? " (and " + (failures.size() - 1) + " more of " + results.size() + ")"
              : "";
      throw new IOException(
          "cannot import "
              + failures.getFirst().name()
              + others
              + ": "
              + failures.getFirst().error());
    }
  }
}
