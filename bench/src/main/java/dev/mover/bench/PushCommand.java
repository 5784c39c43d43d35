package dev.mover.bench;

import dev.mover.bench.harness.BenchCluster;
import dev.mover.bench.harness.Console;
import dev.mover.bench.push.PushBenchmark;
import dev.mover.bench.workload.Workload;
import dev.mover.cli.Converters.CountConverter;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "push",
    description =
        "Offer pushes at one or more rates, check every write, and print the highest sustained rate last.")
final class PushCommand extends TemporaryClusterCommand {
  @Option(
      names = "--workload",
      paramLabel = "NAME|FILE",
      description = "push-capacity (default), hot-repository, or a workload file.")
  String workloadName = "push-capacity";

  @Option(
      names = "--push-rate",
      paramLabel = "N",
      split = ",",
      converter = CountConverter.class,
      description = "Pushes per second of each step (default: the workload's rate).")
  List<Integer> pushRates = new ArrayList<>();

  @Override
  String getWorkloadName() {
    return workloadName;
  }

  @Override
  Optional<String> runWorkload(Workload workload, BenchCluster cluster, Console console)
      throws IOException {
    List<Double> rates =
        pushRates.isEmpty()
            ? List.of(workload.traffic().pushRate())
            : pushRates.stream().map(Integer::doubleValue).toList();
    PushBenchmark.Result result =
        new PushBenchmark(workload, cluster, console)
            .run(rates, Duration.ofSeconds(workload.traffic().referenceSeconds()));
    reportResult(result, TextReport.formatPush(result), result.correctness());
    return Optional.empty();
  }
}
