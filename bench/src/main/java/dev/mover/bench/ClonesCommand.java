package dev.mover.bench;

import dev.mover.bench.harness.Console;
import dev.mover.bench.peers.CloneStorm;
import dev.mover.bench.peers.Measurement;
import dev.mover.cli.BaseCommand;
import dev.mover.cli.cluster.ClusterSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "clones",
    description = "Compare 16 concurrent clones with those from git http-backend with bitmaps.")
final class ClonesCommand extends BaseCommand {
  @Mixin TemporaryClusterOptions clusterOptions = new TemporaryClusterOptions();

  @Option(
      names = "--source",
      paramLabel = "DIR",
      description = "A local repository (default: a generated history of git/git's size).")
  @Nullable Path source;

  @Option(
      names = "--stock-clients",
      description = "Also clone with stock git, whose index-pack then takes most of the time.")
  boolean usesStockClients;

  @Override
  protected void execute() throws IOException {
    List<Measurement> results =
        clusterOptions.runOnCluster(
            clusterOptions.createSpec(1, 1, ClusterSpec.DEFAULT.replicaCount()),
            List.of("-Xmx1g"),
            new Console(getOutput()),
            cluster -> new CloneStorm(cluster).compareServers(source, usesStockClients));
    getOutput().printResult(results, PeersCommand.formatMeasurements(results));
  }
}
