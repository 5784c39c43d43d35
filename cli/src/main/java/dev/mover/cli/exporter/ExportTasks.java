package dev.mover.cli.exporter;

import dev.mover.cli.output.ProgressBar;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.text.Sizes;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Runs one task for each repository in parallel. One that fails does not stop the others. */
public record ExportTasks(int concurrency, ProgressBar progress) {
  /** Returns the results in the order of {@code items}. */
  <T> List<ExportResult> runAll(List<T> items, Function<T, ExportResult> task) throws IOException {
    ExportResult[] results = new ExportResult[items.size()];
    AtomicLong finishedCount = new AtomicLong();
    AtomicLong receivedBytes = new AtomicLong();
    ParallelTasks.runAll(
        IntStream.range(0, items.size()).iterator(),
        concurrency,
        index -> {
          results[index] = task.apply(items.get(index));
          long count = finishedCount.incrementAndGet();
          String size = Sizes.format(receivedBytes.addAndGet(results[index].receivedBytes()));
          progress.update(
              count, items.size(), count + "/" + items.size() + " repositories, " + size);
        });
    return List.of(results);
  }
}
