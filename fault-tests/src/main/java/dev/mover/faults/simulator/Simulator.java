package dev.mover.faults.simulator;

import com.google.common.base.Throwables;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a range of seeds, or replays one and prints its trace. */
@Command(
    name = "simulate",
    description = "Simulates moves, drains, sweeps and repairs under faults.")
public final class Simulator implements Callable<Integer> {
  private static final int MAX_REPORTED_FAILURES = 10;

  /**
   * The lowest failing seeds, and how often each kind of event occurred in all seeds. The counts
   * omit the runs at the lowest feature level, which could hide a path that the highest never
   * takes.
   */
  record Summary(
      long failureCount,
      SortedMap<Long, RuntimeException> failures,
      SortedMap<String, Long> eventCounts) {}

  @Option(names = "--first-seed", description = "Default: ${DEFAULT-VALUE}.")
  private long firstSeed = 1;

  @Option(names = "--seed-count", description = "Default: ${DEFAULT-VALUE}.")
  private long seedCount = 10_000;

  @Option(names = "--replay", paramLabel = "SEED", description = "Prints every event of one seed.")
  private @Nullable Long replayedSeed;

  @Option(names = "--help", usageHelp = true, description = "Prints this help.")
  boolean helpRequested;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new Simulator()).execute(arguments));
  }

  @Override
  public Integer call() {
    if (replayedSeed != null) {
      Simulation.Result result = Simulation.runSeed(replayedSeed);
      result.trace().formatLines().forEach(System.out::println);
      result.failure().map(Throwables::getStackTraceAsString).ifPresent(System.out::println);
      return result.failure().isPresent() ? 1 : 0;
    }
    Summary summary = runSeeds(firstSeed, seedCount);
    summary.eventCounts().forEach((kind, count) -> System.out.printf("%,14d %s%n", count, kind));
    summary
        .failures()
        .forEach((seed, failure) -> System.out.printf("seed %d: %s%n", seed, failure.getMessage()));
    System.out.printf("%d of %d seeds failed%n", summary.failureCount(), seedCount);
    return summary.failureCount() > 0 ? 1 : 0;
  }

  static Summary runSeeds(long firstSeed, long seedCount) {
    LongAdder failureCount = new LongAdder();
    NavigableMap<Long, RuntimeException> failures = new TreeMap<>();
    SortedMap<String, Long> eventCounts = new ConcurrentSkipListMap<>();
    LongStream.range(firstSeed, firstSeed + seedCount)
        .parallel()
        .mapToObj(Simulation::runSeed)
        .forEach(
            result -> {
              result
                  .trace()
                  .countByKind(result.baselineEventCount())
                  .forEach((kind, count) -> eventCounts.merge(kind, count, Long::sum));
              if (result.failure().isPresent()) {
                failureCount.increment();
                synchronized (failures) {
                  failures.put(result.seed(), result.failure().get());
                  if (failures.size() > MAX_REPORTED_FAILURES) {
                    failures.pollLastEntry();
                  }
                }
              }
            });
    return new Summary(failureCount.sum(), failures, eventCounts);
  }
}
