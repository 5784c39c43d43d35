package dev.mover.cli.importer;

import dev.mover.cli.importer.ImportResult.Status;
import dev.mover.runtime.concurrent.ParallelTasks;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Repeats an import in rounds. A source that has not changed costs no request to the cluster. */
final class ImportFollower {
  /** Imports inspected sources and returns their results, in order. */
  @FunctionalInterface
  interface BatchImporter {
    List<ImportResult> importAll(List<ImportResult> inspections) throws IOException;
  }

  private final RepositoryImporter inspector;
  private final BatchImporter importer;
  private final int concurrency;
  private final Path stateDirectory;
  private final Map<ImportSource, ImportResult> results = new ConcurrentHashMap<>();
  private final Map<ImportSource, ImportResult> inspections = new HashMap<>();

  ImportFollower(BatchImporter importer, int concurrency, Path stateDirectory) {
    this.inspector = new RepositoryImporter(concurrency);
    this.importer = importer;
    this.concurrency = concurrency;
    this.stateDirectory = stateDirectory;
  }

  /** Imports the sources that are new, have changed or failed, and returns a result for all. */
  List<ImportResult> runRound(List<ImportSource> sources) throws IOException {
    results.keySet().retainAll(Set.copyOf(sources));
    ParallelTasks.runAll(
        List.copyOf(results.values()),
        concurrency,
        result -> {
          if (!isCurrent(result)) {
            results.remove(result.toSource());
          }
        });
    results.replaceAll((_, result) -> markUnchanged(result));

    inspections.values().removeIf(inspection -> inspection.status() == Status.FAILED);
    List<ImportResult> inspected = inspector.inspectAll(sources, inspections);
    inspections.clear();
    inspected.forEach(inspection -> inspections.put(inspection.toSource(), inspection));

    for (ImportResult result :
        importer.importAll(
            inspected.stream()
                .filter(inspection -> !results.containsKey(inspection.toSource()))
                .toList())) {
      results.put(result.toSource(), result);
    }
    return sources.stream().map(source -> Objects.requireNonNull(results.get(source))).toList();
  }

  private static ImportResult markUnchanged(ImportResult result) {
    return result.withStatus(
        result.status() == Status.IMPORTED ? Status.UNCHANGED : result.status(), 0);
  }

  /**
   * Compares the source with its baseline, which has what was last imported, by any process.
   * Returns false if either is unreadable, which the import then reports.
   */
  private boolean isCurrent(ImportResult result) {
    String resourceId = result.resourceId();
    if (resourceId == null) {
      return false;
    }
    try (SourceRepository source = SourceRepository.open(Path.of(result.path()))) {
      Path commonDirectory = source.repository().getDirectory().toPath();
      boolean hasMoved = SourceFence.findDestination(commonDirectory) != null;
      if (hasMoved != (result.status() == Status.FINALIZED)) {
        return false;
      }
      BaselineFile.Content stored = BaselineFile.readContent(stateDirectory, resourceId);
      return stored == null
          ? hasMoved && SourceFence.wereVerified(commonDirectory, source.refs())
          : !stored.baseline().hasPendingWrite()
              && stored.identity().equals(source.identity())
              && stored.baseline().common().equals(source.refs().toValueMap());
    } catch (IOException | RuntimeException e) {
      return false;
    }
  }
}
