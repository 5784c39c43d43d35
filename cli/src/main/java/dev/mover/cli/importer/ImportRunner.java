package dev.mover.cli.importer;

import dev.mover.cli.api.ApiClient;
import dev.mover.cli.importer.ImportResult.Status;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Runs the modes of {@code repo import}. Each returns one result for every source. */
public record ImportRunner(
    SourceFinder finder, int concurrency, ImportOptions options, ImportReport report) {
  /** Lists the sources that exist now. */
  @FunctionalInterface
  public interface SourceFinder {
    List<ImportSource> findSources() throws IOException;
  }

  /** Without {@code client}, existing repositories are not checked. */
  public List<ImportResult> runDryRun(@Nullable ApiClient client) throws IOException {
    List<ImportResult> inspections = inspectSources();
    report.printInspections(inspections);
    return new RepositoryImporter(concurrency).runDryRun(inspections, client, options);
  }

  public List<ImportResult> importOnce(ApiClient client) throws IOException {
    return importAll(inspectSources(), client);
  }

  /** Returns the last round's results once every repository is finalized. */
  public List<ImportResult> followSources(ApiClient client, Duration interval)
      throws IOException, InterruptedException {
    ImportFollower follower =
        new ImportFollower(inspections -> importAll(inspections, client), concurrency);
    List<ImportSource> sources = finder.findSources();
    while (true) {
      Instant start = Instant.now();
      List<ImportResult> results = follower.runRound(sources);
      report.printRound(start, results);
      if (results.stream().allMatch(result -> result.status() == Status.FINALIZED)) {
        return results;
      }
      Thread.sleep(interval);
      try {
        sources = finder.findSources();
      } catch (IOException e) {
        report.printRefreshFailure(e);
      }
    }
  }

  private List<ImportResult> inspectSources() throws IOException {
    return new RepositoryImporter(concurrency).inspectAll(finder.findSources(), Map.of());
  }

  private List<ImportResult> importAll(List<ImportResult> inspections, ApiClient client)
      throws IOException {
    report.printInspections(inspections);
    List<ImportResult> results;
    try (ImportReport.Progress progress = report.startProgress(inspections.size())) {
      results =
          new RepositoryImporter(concurrency).importAll(inspections, client, options, progress);
    }
    results.forEach(report::printWarnings);
    return results;
  }
}
