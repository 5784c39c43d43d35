package dev.mover.cli.command;

import dev.mover.cli.BaseCommand;
import dev.mover.cli.Converters.CountConverter;
import dev.mover.cli.UsageException;
import dev.mover.cli.api.ApiClient;
import dev.mover.cli.api.RequestFields;
import dev.mover.cli.exporter.BundleUnpacker;
import dev.mover.cli.exporter.ExportDirectory;
import dev.mover.cli.exporter.ExportFormat;
import dev.mover.cli.exporter.ExportResult;
import dev.mover.cli.exporter.ExportResult.Status;
import dev.mover.cli.exporter.ExportTasks;
import dev.mover.cli.exporter.PendingExports;
import dev.mover.cli.exporter.RepositoryExporter;
import dev.mover.cli.exporter.RepositoryIdentity;
import dev.mover.cli.output.ErrorMessages;
import dev.mover.cli.output.ProgressBar;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that write repositories to a local directory. */
final class RepositoryExportCommands {
  private RepositoryExportCommands() {}

  abstract static class OutputCommand extends BaseCommand {
    @Option(
        names = "--to",
        paramLabel = "DIR",
        required = true,
        description = "The output directory. Files that no export wrote are left alone.")
    Path outputDirectory = Path.of("");

    @Option(
        names = "--concurrency",
        paramLabel = "N",
        defaultValue = "16",
        converter = CountConverter.class,
        description = "Repositories written at once (default ${DEFAULT-VALUE}).")
    int concurrency;

    final ExportDirectory openOutputDirectory(ExportFormat format) throws IOException {
      if (outputDirectory.toString().isEmpty()) {
        throw new UsageException("--to must not be empty");
      }
      return ExportDirectory.open(outputDirectory, format);
    }

    final void printWarning(String warning) {
      getOutput().printNotice("warning: " + warning);
    }

    /** The table leaves out unchanged repositories. Throws if any has failed. */
    final void printResults(List<ExportResult> results) throws IOException {
      List<ExportResult> failures =
          results.stream().filter(result -> result.status() == Status.FAILED).toList();
      if (getOutput().isJson()) {
        getOutput().printList(results);
      } else {
        List<ExportResult> rows =
            results.stream().filter(result -> result.status() != Status.UNCHANGED).toList();
        if (!rows.isEmpty()) {
          getOutput().printList(rows, "name", "status", "refCount", "receivedBytes", "error");
        }
        getOutput()
            .printLine(
                "%d written, %d unchanged, %d failed in %s."
                    .formatted(
                        rows.stream().filter(result -> result.status() == Status.EXPORTED).count(),
                        results.size() - rows.size(),
                        failures.size(),
                        outputDirectory));
      }
      if (!failures.isEmpty()) {
        throw new IOException(
            "cannot %s %s%s: %s"
                .formatted(
                    getCommandSpec().name(),
                    failures.getFirst().name(),
                    failures.size() > 1 ? " (and " + (failures.size() - 1) + " more)" : "",
                    failures.getFirst().error()));
      }
    }
  }

  @Command(
      name = "export",
      description =
          "Export the named repositories, or all. Repeat the command to add what has changed.")
  static final class ExportCommand extends OutputCommand {
    @Parameters(paramLabel = "NAME", arity = "0..*")
    private List<String> names = new ArrayList<>();

    @Option(
        names = "--prefix",
        paramLabel = "TEXT",
        description = "Only names that start with this text.")
    private @Nullable String prefix;

    @Option(
        names = "--namespace",
        paramLabel = "NS",
        description = "Only repositories in this namespace.")
    private @Nullable String namespace;

    @Option(
        names = "--format",
        paramLabel = "FORMAT",
        description =
            "bare (default) for DIR/NAME.git, or bundle for DIR/NAME@bundles/NUMBER.bundle.")
    private ExportFormat format = ExportFormat.BARE;

    @Option(
        names = "--prune",
        description = "Move the exports of deleted repositories to DIR/@mover-export/archive.")
    private boolean prune;

    @Option(
        names = "--full",
        description = "Compare every repository's refs, not only those that the feed reports.")
    private boolean full;

    @Override
    protected void execute() throws IOException {
      Map<String, Object> filter =
          new RequestFields().add("namespace", namespace).add("prefix", prefix).toMap();
      boolean exportsAll = names.isEmpty() && filter.isEmpty();
      if (!names.isEmpty() && !filter.isEmpty()) {
        throw new UsageException("NAME cannot be combined with --prefix or --namespace");
      }
      if (prune && !exportsAll) {
        throw new UsageException("--prune cannot be combined with NAME, --prefix or --namespace");
      }
      ApiClient client = connect();
      List<RepositoryIdentity> repositories =
          exportsAll ? List.of() : selectRepositories(client, filter);
      List<ExportResult> results = new ArrayList<>();
      try (ExportDirectory output = openOutputDirectory(format);
          ProgressBar progress = getOutput().startProgress()) {
        RepositoryExporter exporter =
            new RepositoryExporter(
                client, output, new ExportTasks(concurrency, progress), this::printWarning);
        if (exportsAll) {
          PendingExports changed = PendingExports.read(client, output, this::printWarning);
          repositories = selectRepositories(client, filter);
          results.addAll(exporter.exportAll(repositories, changed, full, prune));
          changed.save(output, results);
        } else {
          results.addAll(exporter.exportSelected(repositories));
        }
      }
      printResults(results);
    }

    private List<RepositoryIdentity> selectRepositories(ApiClient client, Map<String, ?> filter)
        throws IOException {
      return names.isEmpty()
          ? RepositoryExporter.listRepositories(client, filter)
          : RepositoryExporter.resolveNames(client, names);
    }
  }

  @Command(
      name = "unbundle",
      description =
          "Convert the exported bundles below PATH to bare repositories for 'repo import'.")
  static final class UnbundleCommand extends OutputCommand {
    @Parameters(paramLabel = "PATH")
    private Path path = Path.of("");

    @Override
    protected void execute() throws IOException {
      List<String> searchErrors = new ArrayList<>();
      SortedMap<Path, RepositoryIdentity> exports =
          BundleUnpacker.findBundles(
              path,
              failure -> {
                searchErrors.add(ErrorMessages.describe(failure));
                printWarning(searchErrors.getLast());
              });
      List<ExportResult> results;
      try (ExportDirectory output = openOutputDirectory(ExportFormat.BARE);
          ProgressBar progress = getOutput().startProgress()) {
        results =
            new BundleUnpacker(output, new ExportTasks(concurrency, progress)).unpackAll(exports);
      }
      printResults(results);
      if (!searchErrors.isEmpty()) {
        throw new IOException("cannot read all of " + path + ": " + searchErrors.getFirst());
      }
    }
  }
}
