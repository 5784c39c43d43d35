package dev.mover.cli.importer;

import com.google.common.base.Throwables;
import dev.mover.cli.api.ApiClient;
import dev.mover.cli.api.ApiException;
import dev.mover.cli.importer.ImportResult.Status;
import dev.mover.cli.output.ErrorMessages;
import dev.mover.protocol.directory.ResourceNames;
import dev.mover.runtime.concurrent.ParallelTasks;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Inspects and imports many repositories in parallel. One that fails does not stop the others. */
final class RepositoryImporter {
  /** Receives progress from several threads. */
  @FunctionalInterface
  interface ProgressListener {
    void updateProgress(long finishedCount, long sentBytes);
  }

  private final int concurrency;

  RepositoryImporter(int concurrency) {
    this.concurrency = concurrency;
  }

  /**
   * Returns IMPORTABLE or FAILED for each source, in order, without contacting the cluster.
   *
   * @param earlierInspections results to reuse
   */
  List<ImportResult> inspectAll(
      List<ImportSource> sources, Map<ImportSource, ImportResult> earlierInspections)
      throws IOException {
    Map<String, Long> nameCounts =
        sources.stream()
            .collect(
                Collectors.groupingBy(
                    source -> ResourceNames.normalize(source.name()), Collectors.counting()));
    return mapInParallel(
        sources,
        source ->
            nameCounts.getOrDefault(ResourceNames.normalize(source.name()), 0L) > 1
                ? createFailure(
                    source,
                    "another source has the same name; names are compared case-insensitively")
                : Optional.ofNullable(earlierInspections.get(source))
                    .orElseGet(() -> inspectSource(source)));
  }

  /** Imports each IMPORTABLE inspection result and returns all results, in order. */
  List<ImportResult> importAll(
      List<ImportResult> inspections,
      ApiClient client,
      ImportOptions options,
      ProgressListener listener)
      throws IOException {
    RepositoryNames names = new RepositoryNames(client);
    AtomicLong finishedCount = new AtomicLong();
    AtomicLong totalSentBytes = new AtomicLong();
    LongConsumer progress =
        bytes -> listener.updateProgress(finishedCount.get(), totalSentBytes.addAndGet(bytes));
    Function<ImportResult, ImportResult> importer =
        inspection -> {
          ImportResult result =
              inspection.status() == Status.IMPORTABLE
                  ? importSource(inspection, client, names, options, progress)
                  : inspection;
          listener.updateProgress(finishedCount.incrementAndGet(), totalSentBytes.get());
          return result;
        };
    // Work trees share one fence, so the linked ones follow the main one, which it then names.
    ImportResult[] results = new ImportResult[inspections.size()];
    ParallelTasks.runAll(
        IntStream.range(0, results.length).iterator(),
        concurrency,
        index -> {
          if (options.finalStep() == null || !isLinkedWorkTree(inspections.get(index))) {
            results[index] = importer.apply(inspections.get(index));
          }
        });
    Arrays.setAll(
        results,
        index -> results[index] != null ? results[index] : importer.apply(inspections.get(index)));
    return List.of(results);
  }

  private static boolean isLinkedWorkTree(ImportResult inspection) {
    try {
      return SourceRepository.isLinkedWorkTree(Path.of(inspection.path()));
    } catch (IOException e) {
      return false; // Its import reports the error.
    }
  }

  /** Like {@link #importAll}, but modifies nothing and leaves each success IMPORTABLE. */
  List<ImportResult> runDryRun(
      List<ImportResult> inspections, @Nullable ApiClient client, ImportOptions options)
      throws IOException {
    RepositoryNames names = client == null ? null : new RepositoryNames(client);
    return mapInParallel(
        inspections,
        inspection -> {
          if (inspection.status() != Status.IMPORTABLE) {
            return inspection;
          }
          Set<String> warnings = new LinkedHashSet<>(inspection.warnings());
          try (SourceRepository repository = SourceRepository.open(Path.of(inspection.path()))) {
            if (client == null
                || names == null
                || new RepositoryImport(
                        inspection.toSource(), client, names, options, _ -> {}, _ -> {})
                    .checkPendingUpdates(repository)) {
              new RepositoryTransfer(repository, options.stageBytes(), warnings::add).runDryRun();
            }
            return inspection.withWarnings(warnings);
          } catch (IOException | RuntimeException e) {
            return inspection.withError(ErrorMessages.describe(e));
          }
        });
  }

  private static ImportResult inspectSource(ImportSource source) {
    Optional<String> violation = ResourceNames.findViolation(source.name());
    if (violation.isPresent()) {
      return createFailure(source, violation.get());
    }
    try (SourceRepository repository = SourceRepository.open(source.gitDirectory())) {
      return new ImportResult(
          source.name(),
          source.gitDirectory().toString(),
          Status.IMPORTABLE,
          repository.refs().values().size(),
          0,
          repository.collectAllWarnings(),
          null,
          null);
    } catch (IOException | RuntimeException e) {
      return createFailure(source, ErrorMessages.describe(e));
    }
  }

  private static ImportResult importSource(
      ImportResult inspection,
      ApiClient client,
      RepositoryNames names,
      ImportOptions options,
      LongConsumer progress) {
    LongAdder sentBytes = new LongAdder();
    Set<String> warnings = new LinkedHashSet<>(inspection.warnings());
    try {
      RepositoryImport.Outcome outcome =
          runWithFailover(
              new RepositoryImport(
                  inspection.toSource(),
                  client,
                  names,
                  options,
                  progress.andThen(sentBytes::add),
                  warnings::add),
              client);
      return inspection
          .withStatus(outcome.status(), sentBytes.sum())
          .withResourceId(outcome.resourceId())
          .withWarnings(warnings);
    } catch (IOException | RuntimeException e) {
      return inspection.withError(ErrorMessages.describe(e));
    }
  }

  /** A gateway that is cut off from storage stays ready, so each is tried once. */
  private static RepositoryImport.Outcome runWithFailover(
      RepositoryImport repositoryImport, ApiClient client) throws IOException {
    for (int attemptCount = 1; ; attemptCount++) {
      URI gatewayUrl = client.getGatewayUrl();
      try {
        return repositoryImport.runImport();
      } catch (IOException e) {
        if (Throwables.getCausalChain(e).stream().noneMatch(RepositoryImporter::isGatewayFailure)) {
          throw e;
        }
        client.avoidGateway(gatewayUrl);
        if (attemptCount == client.getGatewayUrls().size()) {
          throw e;
        }
      }
    }
  }

  private static boolean isGatewayFailure(Throwable failure) {
    return failure instanceof SocketTimeoutException
        || (failure instanceof ApiException response && ApiException.isTransient(response));
  }

  private static ImportResult createFailure(ImportSource source, String reason) {
    return new ImportResult(
        source.name(),
        source.gitDirectory().toString(),
        Status.FAILED,
        0,
        0,
        List.of(),
        reason,
        null);
  }

  private <T> List<ImportResult> mapInParallel(List<T> items, Function<T, ImportResult> function)
      throws IOException {
    ImportResult[] results = new ImportResult[items.size()];
    ParallelTasks.runAll(
        IntStream.range(0, items.size()).boxed().toList(),
        concurrency,
        index -> results[index] = function.apply(items.get(index)));
    return List.of(results);
  }
}
