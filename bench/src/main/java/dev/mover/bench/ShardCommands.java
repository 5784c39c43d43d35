package dev.mover.bench;

import com.google.common.base.Stopwatch;
import dev.mover.bench.drain.ShardDrainLoad;
import dev.mover.bench.harness.Console;
import dev.mover.bench.push.PushBenchmark;
import dev.mover.bench.push.PushSteps;
import dev.mover.bench.resource.Correctness;
import dev.mover.bench.resource.Population;
import dev.mover.bench.resource.Shard;
import dev.mover.bench.resource.TrackedRepository;
import dev.mover.bench.resource.TrackedResource;
import dev.mover.bench.sweep.SweepCheck;
import dev.mover.bench.workload.Traffic;
import dev.mover.bench.workload.Workload;
import dev.mover.bench.workload.Workload.Placement;
import dev.mover.cli.Converters.CountConverter;
import dev.mover.cli.Converters.DurationConverter;
import dev.mover.cli.UsageException;
import dev.mover.cli.api.ApiClient;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.runtime.text.Sizes;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "shard",
    description =
        "Run one client machine's part of a workload on an existing cluster; see docs/scale.md.",
    subcommands = {
      ShardCommands.Import.class,
      ShardCommands.Push.class,
      ShardCommands.Drain.class,
      ShardCommands.Sweep.class,
      ShardCommands.Verify.class,
      PacketDelayCommand.class,
      FleetReportCommand.class
    })
final class ShardCommands {
  abstract static class ShardCommand extends BenchmarkCommand {
    @Option(
        names = "--workload",
        paramLabel = "NAME|FILE",
        description = "full-scale (default), another bundled workload, or a workload file.")
    String workloadName = "full-scale";

    @Option(names = "--index", paramLabel = "N", description = "This shard, from 0 (default 0).")
    int shardIndex;

    @Option(
        names = "--count",
        paramLabel = "N",
        converter = CountConverter.class,
        description = "The number of shards (default 1).")
    int shardCount = 1;

    @Option(
        names = "--source",
        paramLabel = "NS",
        split = ",",
        defaultValue = Population.SOURCE_NAMESPACE,
        description =
            "Namespaces whose imported resources receive the workload's sourceFraction (default ns-1).")
    List<String> sourceNamespaces = new ArrayList<>();

    @Option(
        names = "--concurrency",
        paramLabel = "N",
        converter = CountConverter.class,
        description = "Concurrent requests of an import or a read-back (default 128).")
    int concurrency = 128;

    @Option(
        names = "--manifests",
        paramLabel = "DIR",
        description =
            "Where the import saves the refs of DELTAS and existing repositories for later commands (default manifests).")
    Path manifestDirectory = Path.of("manifests");

    @Option(
        names = "--repositories",
        paramLabel = "DIR",
        description = "Add the bare repositories in this directory to ns-1.")
    @Nullable Path existingRepositories;

    abstract void runShard(
        Population population, Traffic traffic, Path scratchDirectory, Console console)
        throws IOException;

    @Override
    protected final void execute() throws IOException {
      Shard shard =
          UsageException.parseArgument(
              () -> new Shard(shardIndex, shardCount, Set.copyOf(sourceNamespaces), concurrency));
      Workload workload = Workload.load(workloadName);
      Path scratchDirectory = Files.createTempDirectory("mover-shard-");
      try (Population population =
          new Population(
              workload,
              connectShard(),
              scratchDirectory,
              shard,
              manifestDirectory,
              Optional.ofNullable(existingRepositories))) {
        runShard(population, workload.traffic(), scratchDirectory, new Console(getOutput()));
      } finally {
        DurableFiles.deleteRecursively(scratchDirectory);
      }
    }

    /** Each shard prefers another gateway for API requests, NBD and stock git. */
    ApiClient connectShard() throws IOException {
      ApiClient api = connect();
      List<URI> gatewayUrls = new ArrayList<>(api.getGatewayUrls());
      Collections.rotate(gatewayUrls, -shardIndex);
      return new ApiClient(gatewayUrls, api.getToken(), api.getTrust());
    }

    /** Returns a random id, which names the run's branches and seeds its traffic. */
    long startRun(Population population) throws IOException {
      if (population.getResources(TrackedRepository.class, Placement.SOURCE).isEmpty()) {
        throw new IOException(
            "shard %d of %d has no repository in --source %s"
                .formatted(shardIndex, shardCount, sourceNamespaces));
      }
      long runId = new SecureRandom().nextLong();
      population.assumeImported(runId);
      return runId;
    }
  }

  @Command(name = "import", description = "Create and fill the shard's resources.")
  static final class Import extends ShardCommand {
    record Result(int resourceCount, long sizeBytes, double elapsedSeconds) {}

    @Override
    void runShard(Population population, Traffic traffic, Path scratchDirectory, Console console)
        throws IOException {
      Stopwatch stopwatch = Stopwatch.createStarted();
      population.importAll(console);
      population.flushSource();
      List<TrackedResource> resources = population.getAllResources();
      Result result =
          new Result(
              resources.size(),
              resources.stream().mapToLong(TrackedResource::getInitialBytes).sum(),
              stopwatch.elapsed().toMillis() / 1e3);
      getOutput()
          .printResult(
              result,
              "Imported %d resources (%s) in %s"
                  .formatted(result.resourceCount(), Sizes.format(result.sizeBytes()), stopwatch));
    }
  }

  @Command(
      name = "push",
      description =
          "Offer pushes without reads at one or more rates, then check the written repositories.")
  static final class Push extends ShardCommand {
    @Option(
        names = "--push-rate",
        paramLabel = "N",
        split = ",",
        required = true,
        converter = CountConverter.class,
        description = "This shard's pushes per second in each step.")
    List<Integer> pushRates = new ArrayList<>();

    @Option(
        names = "--warmup",
        paramLabel = "DURATION",
        converter = DurationConverter.class,
        description = "Length of an unreported first step at half the first rate (default 20s).")
    Duration warmupDuration = Duration.ofSeconds(20);

    @Override
    void runShard(Population population, Traffic traffic, Path scratchDirectory, Console console)
        throws IOException {
      long runId = startRun(population);
      PushSteps runner =
          new PushSteps(population, traffic.withPushesOnly(), Map::of, scratchDirectory, console);
      // Cold JVMs may miss the deadline, which must not end the run.
      var _ = runner.runSteps(List.of(pushRates.getFirst() / 2.0), warmupDuration, ~runId);
      List<PushBenchmark.Step> steps =
          runner.runSteps(
              pushRates.stream().map(Integer::doubleValue).toList(),
              Duration.ofSeconds(traffic.referenceSeconds()),
              runId);
      PushBenchmark.Result result =
          PushBenchmark.Result.fromSteps(
              steps, population.readBack(_ -> false, Population::hasPushAttempts, console));
      reportResult(result, TextReport.formatPush(result), result.correctness());
    }
  }

  @Command(
      name = "drain",
      description =
          "Offer the traffic until you have drained and swept the --source namespaces, then check every write.")
  static final class Drain extends ShardCommand {
    @Option(
        names = "--timeout",
        paramLabel = "DURATION",
        converter = DurationConverter.class,
        description = "Fail if the drain takes longer to start or to end (default 30m).")
    Duration timeout = Duration.ofMinutes(30);

    @Option(
        names = "--sweep-timeout",
        paramLabel = "DURATION",
        converter = DurationConverter.class,
        description =
            "End the traffic this long after the drain, even if copies remain (default 10m).")
    Duration sweepTimeout = Duration.ofMinutes(10);

    @Option(
        names = "--start-drain",
        description =
            "After the reference window, drain each --source and repeat sweeps. Use it on one shard.")
    boolean startsDrain;

    @Override
    void runShard(Population population, Traffic traffic, Path scratchDirectory, Console console)
        throws IOException {
      long runId = startRun(population);
      ShardDrainLoad.Result result =
          new ShardDrainLoad(population, traffic, connectShard(), sourceNamespaces, console)
              .run(
                  traffic.pushRate() / shardCount,
                  runId,
                  scratchDirectory,
                  new ShardDrainLoad.Options(startsDrain, timeout, sweepTimeout));
      reportResult(result, TextReport.formatShardDrain(result), result.correctness());
    }
  }

  @Command(
      name = "sweep",
      description =
          "With --workload sweep: create deleted, pinned, aborted and diverged copies, and check what your sweeps beside a drain of --source reclaim.")
  static final class Sweep extends ShardCommand {
    @Option(
        names = "--timeout",
        paramLabel = "DURATION",
        converter = DurationConverter.class,
        description = "Fail if the drain has not ended after this time (default 1h).")
    Duration timeout = Duration.ofHours(1);

    @Override
    void runShard(Population population, Traffic traffic, Path scratchDirectory, Console console)
        throws IOException {
      SweepCheck.Result result =
          new SweepCheck(population, connectShard(), sourceNamespaces.getFirst(), console)
              .run(timeout);
      reportResult(
          result,
          result.outcomeCounts() + "\n" + TextReport.formatCorrectness(result.correctness()),
          result.correctness());
    }
  }

  @Command(
      name = "verify",
      description =
          "Check all imported refs, every object that any ref reaches and all volume blocks, except the volumes of --source, which a drain run overwrites.")
  static final class Verify extends ShardCommand {
    @Override
    void runShard(Population population, Traffic traffic, Path scratchDirectory, Console console)
        throws IOException {
      population.assumeImported(0);
      Correctness correctness =
          population.readBack(
              _ -> false,
              resource ->
                  resource instanceof TrackedRepository
                      || population.getPlacement(resource) == Placement.OTHERS,
              console);
      reportResult(correctness, TextReport.formatCorrectness(correctness), correctness);
    }
  }
}
