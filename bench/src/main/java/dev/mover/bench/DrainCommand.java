package dev.mover.bench;

import dev.mover.bench.drain.DrainBenchmark;
import dev.mover.bench.drain.DrainResult;
import dev.mover.bench.drain.Fault;
import dev.mover.bench.harness.BenchCluster;
import dev.mover.bench.harness.Console;
import dev.mover.bench.workload.Workload;
import dev.mover.cli.Converters.CountConverter;
import dev.mover.cli.Converters.DurationConverter;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "drain",
    description =
        "Drain ns-1 under load while sweeps run, check every write, and print the drain time last.")
final class DrainCommand extends DrainWorkloadCommand {
  @Option(
      names = "--concurrency",
      paramLabel = "N",
      converter = CountConverter.class,
      description = "Override the drain's default concurrency. The run then does not count.")
  @Nullable Integer concurrency;

  @Option(
      names = "--fault",
      paramLabel = "FAULT",
      description = "Inject one of: ${COMPLETION-CANDIDATES}.")
  @Nullable Fault fault;

  @Option(
      names = "--fault-delay",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "The time from the drain request to the fault (default 2s).")
  Duration faultDelay = Duration.ofSeconds(2);

  @Option(
      names = "--fault-duration",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "The time until a killed or stopped node is restored (default 5s).")
  Duration faultDuration = Duration.ofSeconds(5);

  @Override
  Optional<String> runWorkload(Workload workload, BenchCluster cluster, Console console)
      throws IOException {
    DrainBenchmark.Options options =
        new DrainBenchmark.Options(
            getPushRate(workload),
            concurrency == null ? OptionalInt.empty() : OptionalInt.of(concurrency),
            timeout,
            Optional.ofNullable(fault)
                .map(kind -> new Fault.Schedule(kind, faultDelay, faultDuration)));
    DrainBenchmark benchmark = new DrainBenchmark(workload, options, cluster, console);
    DrainResult result = benchmark.run();
    reportResult(result, TextReport.formatDrain(result), result.correctness());
    writePlot(benchmark.getLatencySeries(), workload);
    return result.violations().stream()
        .findFirst()
        .map(violation -> "the run does not count: " + violation);
  }
}
