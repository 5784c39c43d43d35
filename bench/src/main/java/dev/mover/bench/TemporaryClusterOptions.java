package dev.mover.bench;

import dev.mover.bench.harness.BenchCluster;
import dev.mover.bench.harness.Console;
import dev.mover.cli.UsageException;
import dev.mover.cli.cluster.ClusterSpec;
import dev.mover.runtime.config.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The options and the life cycle of a cluster whose files are kept only on failure. */
final class TemporaryClusterOptions {
  /** Work on a running cluster. */
  interface Task<T> {
    T run(BenchCluster cluster) throws IOException;
  }

  @Option(
      names = "--directory",
      paramLabel = "DIR",
      showDefaultValue = CommandLine.Help.Visibility.ALWAYS,
      description = "Parent of the temporary cluster's directory.")
  Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--keep",
      description = "Keep the cluster's data and logs after a successful run too.")
  boolean keep;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting for every node.")
  Map<String, String> settingOverrides = new HashMap<>();

  @Option(names = "--tls", description = "Use TLS for git, the API and NBD, and between nodes.")
  boolean tls;

  ClusterSpec createSpec(int namespaceCount, int gatewayCount, int replicaCount) {
    Map<String, String> overrides = new HashMap<>(BenchCluster.STANDARD_SETTINGS.getOverrides());
    overrides.putAll(settingOverrides);
    return UsageException.parseArgument(
        () ->
            new ClusterSpec(
                namespaceCount,
                gatewayCount,
                ClusterSpec.DEFAULT.coordinatorCount(),
                replicaCount,
                Settings.parse(overrides),
                tls));
  }

  <T> T runOnCluster(ClusterSpec spec, List<String> nodeJvmOptions, Console console, Task<T> task)
      throws IOException {
    console.printStep(
        "Starting a cluster with %d namespaces of %d replicas"
            .formatted(spec.namespaceCount(), spec.replicaCount()));
    try (BenchCluster cluster = new BenchCluster(parentDirectory, spec)) {
      boolean retained = true;
      try {
        cluster.start(nodeJvmOptions);
        T result = task.run(cluster);
        retained = keep;
        return result;
      } finally {
        if (retained) {
          cluster.retainDirectory(console);
        }
      }
    }
  }
}
