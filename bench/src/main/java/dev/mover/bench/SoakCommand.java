package dev.mover.bench;

import dev.mover.bench.drain.SoakBenchmark;
import dev.mover.bench.harness.BenchCluster;
import dev.mover.bench.harness.Console;
import dev.mover.bench.workload.Workload;
import dev.mover.cli.Converters.DurationConverter;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "soak",
    description =
        "Drain the namespaces in turn under load, and report latency, memory and backlogs over time.")
final class SoakCommand extends DrainWorkloadCommand {
  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "How long to measure (default 30m).")
  Duration duration = Duration.ofMinutes(30);

  @Override
  Optional<String> runWorkload(Workload workload, BenchCluster cluster, Console console)
      throws IOException {
    SoakBenchmark.Options options =
        new SoakBenchmark.Options(getPushRate(workload), duration, timeout);
    SoakBenchmark benchmark = new SoakBenchmark(workload, options, cluster, console);
    SoakBenchmark.Result result = benchmark.run();
    reportResult(result, TextReport.formatSoak(result), result.correctness());
    writePlot(benchmark.getLatencySeries(), workload);
    return result.countFailedOperations() == 0
        ? Optional.empty()
        : Optional.of(result.countFailedOperations() + " operations failed or were never sent");
  }
}
