package dev.mover.cli.importer;

import dev.mover.cli.importer.ImportResult.Status;
import dev.mover.cli.output.ErrorMessages;
import dev.mover.cli.output.Output;
import dev.mover.cli.output.ProgressBar;
import dev.mover.runtime.text.Sizes;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/** Prints the warnings, progress and results of an import. Each warning appears once. */
public final class ImportReport {
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);

  /** A progress bar on a terminal, and a periodic line for a log. */
  final class Progress implements RepositoryImporter.ProgressListener, AutoCloseable {
    private final ProgressBar bar = output.startProgress();
    private final AtomicLong nextNoticeNanos =
        new AtomicLong(System.nanoTime() + PROGRESS_INTERVAL.toNanos());
    private final int totalCount;

    private Progress(int totalCount) {
      this.totalCount = totalCount;
    }

    @Override
    public void updateProgress(long finishedCount, long sentBytes) {
      String text = finishedCount + "/" + totalCount + " repositories, " + Sizes.format(sentBytes);
      long dueNanos = nextNoticeNanos.get();
      long nowNanos = System.nanoTime();
      if (nowNanos - dueNanos >= 0
          && nextNoticeNanos.compareAndSet(dueNanos, nowNanos + PROGRESS_INTERVAL.toNanos())) {
        bar.clear();
        output.printNotice(text);
      }
      bar.update(finishedCount, totalCount, text);
    }

    @Override
    public void close() {
      bar.close();
    }
  }

  private final Output output;
  private final Set<String> printedWarnings = new HashSet<>();

  public ImportReport(Output output) {
    this.output = output;
  }

  public void printWarning(String warning) {
    if (printedWarnings.add(warning)) {
      output.printNotice("warning: " + warning);
    }
  }

  /** Throws after printing if a repository has failed. */
  public void printResults(List<ImportResult> results) throws IOException {
    output.printList(results, "name", "status", "refCount", "sentBytes", "error");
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

  Progress startProgress(int totalCount) {
    return new Progress(totalCount);
  }

  void printInspections(List<ImportResult> inspections) {
    for (ImportResult inspection : inspections) {
      printWarnings(inspection);
      if (inspections.size() > 1) {
        printFailure(inspection);
      }
    }
  }

  void printWarnings(ImportResult result) {
    result.warnings().forEach(warning -> printWarning(result.name() + ": " + warning));
  }

  void printRound(Instant start, List<ImportResult> results) {
    results.forEach(this::printFailure);
    output.printNotice(
        "%s: %d imported, %d unchanged, %d finalized, %d failed; %s in %d ms"
            .formatted(
                start.truncatedTo(ChronoUnit.SECONDS),
                countResults(results, Status.IMPORTED),
                countResults(results, Status.UNCHANGED),
                countResults(results, Status.FINALIZED),
                countResults(results, Status.FAILED),
                Sizes.format(results.stream().mapToLong(ImportResult::sentBytes).sum()),
                Duration.between(start, Instant.now()).toMillis()));
  }

  void printRefreshFailure(IOException failure) {
    output.printNotice(
        "warning: the list of repositories was not refreshed: " + ErrorMessages.describe(failure));
  }

  private void printFailure(ImportResult result) {
    if (result.status() == Status.FAILED) {
      printWarning(result.name() + " cannot be imported: " + result.error());
    }
  }

  private static long countResults(List<ImportResult> results, Status status) {
    return results.stream().filter(result -> result.status() == status).count();
  }
}
