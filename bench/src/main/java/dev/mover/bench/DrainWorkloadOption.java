package dev.mover.bench;

import picocli.CommandLine.Option;

/** Selects the population that mover or a peer drains. */
final class DrainWorkloadOption {
  @Option(
      names = "--workload",
      paramLabel = "NAME|FILE",
      description =
          "standard (default), small-repositories, large-repositories, mixed, holdout, smoke, or a file.")
  String name = "standard";
}
