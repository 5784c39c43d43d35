package dev.mover.cli.importer;

import dev.mover.cli.importer.ImportResult.Status;
import dev.mover.runtime.concurrent.ParallelTasks;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Repeats an import in rounds. A source that has not changed costs no request to the cluster. */
final class ImportFollower {
  /** Imports inspected sources and returns their results, in order. */
  @FunctionalInterface
  interface BatchImporter {
    List<ImportResult> importAll(List<ImportResult> inspections) throws IOException;
  }

  /** {@code fingerprint} was read before the import, so the import is at least as recent. */
  private record Entry(ImportResult result, @Nullable String fingerprint) {}

  private final RepositoryImporter inspector;
  private final BatchImporter importer;
  private final int concurrency;
  private final Map<ImportSource, Entry> entries = new HashMap<>();
  private final Map<ImportSource, ImportResult> inspections = new HashMap<>();

  ImportFollower(BatchImporter importer, int concurrency) {
    this.inspector = new RepositoryImporter(concurrency);
    this.importer = importer;
    this.concurrency = concurrency;
  }

  /** Imports the sources that are new, have changed or failed, and returns a result for all. */
  List<ImportResult> runRound(List<ImportSource> sources) throws IOException {
    Map<ImportSource, String> fingerprints = new ConcurrentHashMap<>();
    ParallelTasks.runAll(
        sources,
        concurrency,
        source -> {
          String fingerprint = computeFingerprint(source);
          if (fingerprint != null) {
            fingerprints.put(source, fingerprint);
          }
        });
    entries.keySet().retainAll(Set.copyOf(sources));
    entries
        .entrySet()
        .removeIf(
            entry ->
                entry.getValue().result().status() == Status.FAILED
                    || entry.getValue().fingerprint() == null
                    || !Objects.equals(
                        entry.getValue().fingerprint(), fingerprints.get(entry.getKey())));

    inspections.values().removeIf(inspection -> inspection.status() == Status.FAILED);
    List<ImportResult> inspected = inspector.inspectAll(sources, inspections);
    inspections.clear();
    inspected.forEach(inspection -> inspections.put(inspection.toSource(), inspection));

    Map<ImportSource, ImportResult> results = new HashMap<>();
    entries.forEach((source, entry) -> results.put(source, markUnchanged(entry.result())));
    for (ImportResult result :
        importer.importAll(
            inspected.stream()
                .filter(inspection -> !entries.containsKey(inspection.toSource()))
                .toList())) {
      results.put(result.toSource(), result);
      entries.put(result.toSource(), new Entry(result, fingerprints.get(result.toSource())));
    }
    return sources.stream().map(source -> Objects.requireNonNull(results.get(source))).toList();
  }

  private static ImportResult markUnchanged(ImportResult result) {
    return result.withStatus(
        result.status() == Status.IMPORTED ? Status.UNCHANGED : result.status(), 0);
  }

  /** Returns null if the source is unreadable, which its import then reports. */
  private static @Nullable String computeFingerprint(ImportSource source) {
    try (SourceRepository repository = SourceRepository.open(source.gitDirectory())) {
      boolean hasMoved =
          SourceFence.findDestination(repository.repository().getDirectory().toPath()) != null;
      return repository.refs().computeFingerprint() + hasMoved;
    } catch (IOException | RuntimeException e) {
      return null;
    }
  }
}
