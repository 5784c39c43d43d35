package dev.mover.cli.command;

import dev.mover.cli.BaseCommand;
import dev.mover.cli.Converters.CountConverter;
import dev.mover.cli.Converters.SizeConverter;
import dev.mover.cli.UsageException;
import dev.mover.cli.api.ApiClient;
import dev.mover.cli.api.ApiException;
import dev.mover.cli.importer.ImportResult;
import dev.mover.cli.importer.ImportResult.Status;
import dev.mover.cli.importer.RepositoryFinder;
import dev.mover.cli.importer.RepositoryImporter;
import dev.mover.cli.output.ErrorMessages;
import dev.mover.cli.output.Output;
import dev.mover.cli.output.ProgressBar;
import dev.mover.runtime.Sizes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "import",
    description =
        "Import one repository, or every repository below PATH, named by its relative path. Repeat the command to resume.")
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

  @Override
  protected void execute() throws IOException {
    if (stageBytes == 0) {
      throw new UsageException("--stage-size must be greater than zero");
    }
    Output output = getOutput();
    ApiClient client = dryRun ? tryConnectForDryRun() : connectAndCheck();
    RepositoryImporter importer = new RepositoryImporter(concurrency);
    List<ImportResult> results =
        importer.inspectAll(
            RepositoryFinder.findRepositories(
                path, name, notice -> output.printNotice("warning: " + notice)));
    for (ImportResult inspection : results) {
      inspection
          .warnings()
          .forEach(warning -> output.printNotice("warning: " + inspection.name() + ": " + warning));
      if (inspection.status() == Status.FAILED && results.size() > 1) {
        output.printNotice(
            "warning: " + inspection.name() + " cannot be imported: " + inspection.error());
      }
    }
    if (dryRun) {
      results = importer.runDryRun(results, client, stageBytes);
    } else {
      int totalCount = results.size();
      try (ProgressBar progress = output.startProgress()) {
        results =
            importer.importAll(
                results,
                connect(),
                namespace,
                stageBytes,
                (finishedCount, sentBytes) ->
                    progress.update(
                        finishedCount,
                        totalCount,
                        finishedCount
                            + "/"
                            + totalCount
                            + " repositories, "
                            + Sizes.format(sentBytes)));
      }
    }
    printResults(results);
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
