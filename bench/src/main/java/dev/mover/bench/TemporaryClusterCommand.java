package dev.mover.bench;

import dev.mover.bench.harness.BenchCluster;
import dev.mover.bench.harness.Console;
import dev.mover.bench.workload.Workload;
import dev.mover.cli.cluster.ClusterSpec;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that runs a workload on a cluster of its own, whose files it keeps only on failure. */
abstract class TemporaryClusterCommand extends BenchmarkCommand {
  @Mixin TemporaryClusterOptions clusterOptions = new TemporaryClusterOptions();

  @Option(names = "--seed", paramLabel = "N", description = "Override the workload's seed.")
  @Nullable Long seed;

  abstract String getWorkloadName();

  /**
   * Prints the result, and returns the reason if the command must fail although no data is wrong.
   */
  abstract Optional<String> runWorkload(Workload workload, BenchCluster cluster, Console console)
      throws IOException;

  List<String> getNodeJvmOptions() {
    return List.of();
  }

  @Override
  protected final void execute() throws IOException {
    Workload loaded = Workload.load(getWorkloadName());
    Workload workload = seed == null ? loaded : loaded.withSeed(seed);
    ClusterSpec spec =
        clusterOptions.createSpec(
            workload.namespaceCount(), workload.gatewayCount(), ClusterSpec.DEFAULT.replicaCount());
    Console console = new Console(getOutput());
    Optional<String> failure =
        clusterOptions.runOnCluster(
            spec, getNodeJvmOptions(), console, cluster -> runWorkload(workload, cluster, console));
    if (failure.isPresent()) {
      throw new IOException(failure.get());
    }
  }
}
