package dev.mover.bench;

import dev.mover.bench.harness.Console;
import dev.mover.bench.load.Timeline;
import dev.mover.bench.monorepo.MonorepoBenchmark;
import dev.mover.bench.resource.MonorepoSpec;
import dev.mover.cli.Converters.CountConverter;
import dev.mover.cli.Converters.DurationConverter;
import dev.mover.cli.Converters.SizeConverter;
import dev.mover.cli.UsageException;
import dev.mover.cli.cluster.ClusterSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "monorepo",
    showDefaultValues = true,
    description =
        "Move a generated monorepo and a 1 MB repository under pushes; see docs/large-resources.md. With --url or --cluster, uses that cluster and leaves both repositories in it.")
final class MonorepoCommand extends BenchmarkCommand {
  @Mixin TemporaryClusterOptions clusterOptions = new TemporaryClusterOptions();

  @Option(
      names = "--size",
      paramLabel = "SIZE",
      converter = SizeConverter.class,
      defaultValue = "2GB",
      description = "Packed size of the monorepo.")
  long sizeBytes;

  @Option(
      names = "--commits",
      paramLabel = "N",
      converter = CountConverter.class,
      description = "Commits, each with 6 objects.")
  int commitCount = 500_000;

  @Option(
      names = "--refs",
      paramLabel = "N",
      converter = CountConverter.class,
      description = "Refs of the monorepo.")
  int refCount = 500_000;

  @Option(
      names = "--push-rate",
      paramLabel = "N",
      converter = CountConverter.class,
      description = "Pushes per second, without the probe's.")
  int pushRate = 50;

  @Option(
      names = "--moves",
      paramLabel = "N",
      converter = CountConverter.class,
      description = "Moves of each repository, in alternating directions; a sweep follows each.")
  int moveCount = 3;

  @Option(
      names = "--max-bandwidth",
      paramLabel = "SIZE",
      converter = SizeConverter.class,
      description = "Bytes per second of a move; 0 is unlimited.")
  long maxBytesPerSecond;

  @Option(
      names = "--reference-time",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      defaultValue = "5s",
      description = "Length of the warm-up, and of the window without a move.")
  Duration referenceTime = Duration.ZERO;

  @Option(
      names = "--replicas",
      paramLabel = "1|3",
      description = "Replicas per namespace of the temporary cluster.")
  int replicaCount = 3;

  @Option(
      names = "--from",
      paramLabel = "NS",
      description = "The namespace that receives the import.")
  String source = "ns-1";

  @Option(names = "--to", paramLabel = "NS", description = "The destination of the first move.")
  String destination = "ns-2";

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Determines the content and the arrival times.")
  long seed = 1;

  @Override
  protected void execute() throws IOException {
    MonorepoSpec spec =
        UsageException.parseArgument(
            () -> new MonorepoSpec(sizeBytes, commitCount, refCount, seed));
    MonorepoBenchmark.Options options =
        new MonorepoBenchmark.Options(
            spec, source, destination, moveCount, pushRate, maxBytesPerSecond, referenceTime);
    Console console = new Console(getOutput());
    MonorepoBenchmark.Result result =
        getGlobalOptions().hasClusterOption()
            ? runOnExistingCluster(options, console)
            : runOnTemporaryCluster(options, console);
    reportResult(result, TextReport.formatMonorepo(result), result.correctness());
  }

  private MonorepoBenchmark.Result runOnExistingCluster(
      MonorepoBenchmark.Options options, Console console) throws IOException {
    Path scratchDirectory = Files.createDirectories(clusterOptions.parentDirectory);
    return new MonorepoBenchmark(
            options, connect(), new Timeline(Map::of), scratchDirectory, console)
        .run();
  }

  private MonorepoBenchmark.Result runOnTemporaryCluster(
      MonorepoBenchmark.Options options, Console console) throws IOException {
    return clusterOptions.runOnCluster(
        clusterOptions.createSpec(2, ClusterSpec.DEFAULT.gatewayCount(), replicaCount),
        List.of(),
        console,
        cluster ->
            new MonorepoBenchmark(
                    options,
                    cluster.getApi(),
                    new Timeline(cluster::getCpuTimeByRole),
                    cluster.getScratchDirectory(),
                    console)
                .run());
  }
}
