package dev.mover.cli.importer;

import dev.mover.cli.api.ApiClient;
import dev.mover.cli.importer.ImportResult.Status;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the modes of {@code repo import}. Each returns one result for every source. */
public record ImportRunner(
    SourceFinder finder, int concurrency, ImportOptions options, ImportReport report) {
  private static final int MAX_SEARCH_COUNT = 10;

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

  /** The final step is followed by further searches, until one finds no new repository. */
  public List<ImportResult> importOnce(ApiClient client) throws IOException {
    List<ImportResult> firstResults = importAll(inspectSources(), client);
    if (options.finalStep() == null) {
      return firstResults;
    }
    Map<ImportSource, ImportResult> results = new LinkedHashMap<>();
    firstResults.forEach(result -> results.put(result.toSource(), result));
    for (int searchCount = 1; ; searchCount++) {
      List<ImportSource> sources = finder.findSources();
      // A source that is not finalized any longer may be a new repository at the same path.
      for (ImportSource source : sources) {
        ImportResult result = results.get(source);
        if (result != null && result.status() == Status.FINALIZED && !hasMoved(source)) {
          results.remove(source);
        }
      }
      List<ImportResult> inspections =
          new RepositoryImporter(concurrency)
              .inspectAll(sources, results).stream()
                  .filter(inspection -> !results.containsKey(inspection.toSource()))
                  .toList();
      if (inspections.isEmpty()) {
        return List.copyOf(results.values());
      }
      if (searchCount == MAX_SEARCH_COUNT) {
        return Stream.concat(
                results.values().stream(),
                inspections.stream()
                    .map(
                        inspection ->
                            inspection.withError(
                                "it was created during the final step; stop the creation of repositories and repeat the command")))
            .toList();
      }
      importAll(inspections, client).forEach(result -> results.put(result.toSource(), result));
    }
  }

  /** Returns the last round's results once every repository is finalized. */
  public List<ImportResult> followSources(ApiClient client, Duration interval)
      throws IOException, InterruptedException {
    ImportFollower follower =
        new ImportFollower(
            inspections -> importAll(inspections, client), concurrency, options.stateDirectory());
    List<ImportSource> sources = finder.findSources();
    while (true) {
      Instant start = Instant.now();
      List<ImportResult> results = follower.runRound(sources);
      report.printRound(start, results);
      boolean isFinalized =
          results.stream().allMatch(result -> result.status() == Status.FINALIZED);
      if (isFinalized && refreshSources().filter(Set.copyOf(sources)::containsAll).isPresent()) {
        return results;
      }
      Thread.sleep(interval);
      sources = refreshSources().orElse(sources);
    }
  }

  private Optional<List<ImportSource>> refreshSources() {
    try {
      return Optional.of(finder.findSources());
    } catch (IOException e) {
      report.printRefreshFailure(e);
      return Optional.empty();
    }
  }

  /** Returns false if the source is unreadable, which its inspection then reports. */
  private static boolean hasMoved(ImportSource source) {
    try {
      return SourceFence.findDestination(
              SourceRepository.findCommonDirectory(source.gitDirectory()))
          != null;
    } catch (IOException e) {
      return false;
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
