package dev.mover.cli.command;

import dev.mover.cli.BaseCommand;
import dev.mover.cli.Converters.CountConverter;
import dev.mover.cli.Converters.DurationConverter;
import dev.mover.cli.Converters.SizeConverter;
import dev.mover.cli.UsageException;
import dev.mover.cli.api.ApiClient;
import dev.mover.cli.api.ApiException;
import dev.mover.cli.importer.ImportOptions;
import dev.mover.cli.importer.ImportReport;
import dev.mover.cli.importer.ImportRunner;
import dev.mover.cli.importer.ImportSource;
import dev.mover.cli.importer.NameMap;
import dev.mover.cli.importer.RepositoryFinder;
import dev.mover.cli.importer.StateDirectory;
import dev.mover.cli.output.ErrorMessages;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "import",
    description =
        "Import one repository, or every repository below PATH, named by its relative path. Repeat the command to resume, or to send what has changed.")
final class RepositoryImportCommand extends BaseCommand {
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

  @Override
  protected void execute() throws IOException, InterruptedException {
    validateOptions();
    ImportReport report = new ImportReport(getOutput());
    try (StateDirectory directory =
        StateDirectory.open(
            stateDirectory, /* mustPersist= */ follow || runsFinalStep, report::printWarning)) {
      ImportOptions options =
          new ImportOptions(
              namespace,
              stageBytes,
              directory.path(),
              adopt,
              runsFinalStep ? createFinalStep() : null);
      NameMap names = nameMap == null ? null : new NameMap(nameMap);
      ImportRunner runner =
          new ImportRunner(() -> findSources(names, report), concurrency, options, report);
      if (dryRun) {
        report.printResults(runner.runDryRun(tryConnectForDryRun()));
      } else {
        ApiClient client = connectAndCheck();
        report.printResults(
            follow ? runner.followSources(client, interval) : runner.importOnce(client));
      }
    }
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

  private ImportOptions.FinalStep createFinalStep() throws IOException {
    URI url = publicUrl == null ? connect().getGatewayUrl() : ApiClient.parseGatewayUrl(publicUrl);
    return new ImportOptions.FinalStep(url, blockTimeout);
  }

  private List<ImportSource> findSources(@Nullable NameMap names, ImportReport report)
      throws IOException {
    return RepositoryFinder.removeAliases(
        names == null
            ? RepositoryFinder.findRepositories(path, name, report::printWarning)
            : names.findRepositories(path, name, report::printWarning),
        report::printWarning);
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
}
