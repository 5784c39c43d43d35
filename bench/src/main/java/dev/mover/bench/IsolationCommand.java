package dev.mover.bench;

import dev.mover.bench.harness.Console;
import dev.mover.bench.isolation.IsolationBenchmark;
import dev.mover.bench.isolation.IsolationBenchmark.Load;
import dev.mover.cli.BaseCommand;
import dev.mover.cli.cluster.ClusterSpec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "isolation",
    description =
        "Run loads that need much memory, and measure a neighbour's small pushes and volume writes.")
final class IsolationCommand extends BaseCommand {
  @Mixin TemporaryClusterOptions clusterOptions = new TemporaryClusterOptions();

  @Option(
      names = "--load",
      paramLabel = "NAME",
      split = ",",
      description = "Any of ${COMPLETION-CANDIDATES} (default: all).")
  List<Load> loads = new ArrayList<>();

  @Option(names = "--heap", paramLabel = "SIZE", description = "Every node's -Xmx (default: 1g).")
  String heapSize = "1g";

  @Override
  protected void execute() throws IOException {
    Console console = new Console(getOutput());
    List<IsolationBenchmark.Result> results =
        clusterOptions.runOnCluster(
            clusterOptions.createSpec(2, 1, ClusterSpec.DEFAULT.replicaCount()),
            List.of("-Xmx" + heapSize),
            console,
            cluster ->
                new IsolationBenchmark(cluster, console)
                    .runLoads(loads.isEmpty() ? List.of(Load.values()) : loads));
    getOutput().printResult(results, IsolationBenchmark.formatResults(results));
  }
}
