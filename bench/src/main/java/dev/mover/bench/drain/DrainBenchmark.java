package dev.mover.bench.drain;

import static dev.mover.bench.resource.Population.SOURCE_NAMESPACE;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.bench.harness.BenchCluster;
import dev.mover.bench.harness.Console;
import dev.mover.bench.load.LatencyRecorder;
import dev.mover.bench.load.LoadGenerator;
import dev.mover.bench.load.OperationKind;
import dev.mover.bench.load.Timeline;
import dev.mover.bench.load.WindowResult;
import dev.mover.bench.plot.LatencySeries;
import dev.mover.bench.resource.Correctness;
import dev.mover.bench.resource.Population;
import dev.mover.bench.resource.TrackedResource;
import dev.mover.bench.workload.Traffic;
import dev.mover.bench.workload.Workload;
import dev.mover.bench.workload.Workload.Placement;
import dev.mover.runtime.concurrent.ParallelTasks;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the main job on a fresh cluster: import, reference window, drain and sweeps, read-back. */
public final class DrainBenchmark {
  private static final int SHOW_CONCURRENCY = 128;

  /**
   * {@code concurrency} overrides the drain's default, which makes the run invalid as a benchmark.
   */
  public record Options(
      double pushRate, OptionalInt concurrency, Duration timeout, Optional<Fault.Schedule> fault) {}

  private record Measurements(
      Timeline.Phase reference,
      Timeline.Phase duringDrain,
      DrainResult.Timing timing,
      Fault.@Nullable Result fault) {}

  private record SourceObserver(LatencySeries series, ProbeTargets targets, SourceFiles sourceFiles)
      implements DrainDriver.Observer {
    @Override
    public void recordEvent(String label) {
      series.addEvent(label);
    }

    @Override
    public void pollMoves() throws IOException {
      targets.pollCopyingMoves();
    }

    @Override
    public Optional<Path> findRemainingCopy() throws IOException {
      return sourceFiles.findRemainingCopy();
    }
  }

  private final Workload workload;
  private final Options options;
  private final BenchCluster cluster;
  private final Console console;
  private final LatencySeries series = new LatencySeries(Duration.ofMillis(250));

  public DrainBenchmark(Workload workload, Options options, BenchCluster cluster, Console console) {
    this.workload = workload;
    this.options = options;
    this.cluster = cluster;
    this.console = console;
  }

  public LatencySeries getLatencySeries() {
    return series;
  }

  public DrainResult run() throws IOException {
    try (Population population = new Population(workload, cluster)) {
      population.importAll(console);
      List<TrackedResource> sourceResources =
          population.getResources(TrackedResource.class, Placement.SOURCE);
      SourceFiles sourceFiles = locateSourceFiles(population, sourceResources);
      Timeline timeline = new Timeline(cluster::getCpuTimeByRole, series);
      ProbeTargets targets = new ProbeTargets(cluster.getApi(), SOURCE_NAMESPACE, sourceResources);
      CutoverProbes probes =
          new CutoverProbes(cluster.getApi(), sourceResources, targets, timeline);
      Measurements measurements;
      try (probes;
          LoadGenerator load =
              new LoadGenerator(population, workload.traffic(), workload.seed(), timeline)) {
        load.startClients(options.pushRate(), cluster.getScratchDirectory());
        probes.startProbes(workload.traffic().probeCount());
        measurements = measurePhases(population, timeline, sourceFiles, probes, targets);
      }
      Optional<Path> sharedInode =
          sourceFiles.findSharedInode(
              cluster.getDataDirectories(namespace -> !namespace.equals(SOURCE_NAMESPACE)));
      long residualBytes = sourceFiles.measureDataDirectoryBytes();
      Correctness correctness = population.readBackAll(console);
      cluster.checkNodesAlive();
      WindowResult duringDrain = measurements.duringDrain().createResult();
      return new DrainResult(
          options.pushRate(),
          measurements.reference().createResult(),
          duringDrain,
          probes.createResult(),
          measurements.fault(),
          correctness,
          population.countVolumeErrors(),
          residualBytes,
          !SourceFiles.supportsReflinks(cluster.getScratchDirectory()),
          findViolations(duringDrain, correctness, sharedInode),
          measurements.timing());
    }
  }

  private Measurements measurePhases(
      Population population,
      Timeline timeline,
      SourceFiles sourceFiles,
      CutoverProbes probes,
      ProbeTargets targets)
      throws IOException {
    Traffic traffic = workload.traffic();
    console.printStep(
        "Offering %.0f pushes/s without a drain for %d s"
            .formatted(options.pushRate(), traffic.warmupSeconds() + traffic.referenceSeconds()));
    Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(traffic.warmupSeconds()));
    timeline.endPhase();
    series.startRecording();
    Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(traffic.referenceSeconds()));
    if (workload.coldCache()) {
      sourceFiles.evictFromPageCache();
    }
    Timeline.Phase reference = timeline.endPhase();
    probes.followMoves();
    Optional<Future<Fault.Result>> fault =
        options.fault().map(schedule -> startFault(schedule, population, timeline));
    DrainResult.Timing timing =
        new DrainDriver(
                cluster,
                SOURCE_NAMESPACE,
                new SourceObserver(series, targets, sourceFiles),
                console,
                options.timeout())
            .drainAndSweep(options.concurrency());
    series.addEvent(SOURCE_NAMESPACE + " is empty");
    Fault.Result faultResult =
        fault.isPresent() ? Tasks.awaitResult(fault.get(), "the fault injection failed") : null;
    return new Measurements(reference, timeline.endPhase(), timing, faultResult);
  }

  private Future<Fault.Result> startFault(
      Fault.Schedule schedule, Population population, Timeline timeline) {
    Consumer<String> eventListener = series::addEvent;
    FaultInjector injector =
        new FaultInjector(cluster, population, timeline, eventListener.andThen(console::printStep));
    FutureTask<Fault.Result> task = new FutureTask<>(() -> injector.injectFault(schedule));
    Thread.ofPlatform().name("fault-injector").daemon().start(task);
    return task;
  }

  /**
   * Showing a resource also flushes it, so the drain starts from files, as it would in production.
   */
  private SourceFiles locateSourceFiles(Population population, List<TrackedResource> resources)
      throws IOException {
    Queue<Path> replicaPaths = new ConcurrentLinkedQueue<>();
    ParallelTasks.runAll(
        resources,
        SHOW_CONCURRENCY,
        resource -> replicaPaths.addAll(population.flushAndLocateReplicas(resource)));
    return new SourceFiles(cluster.getDataDirectories(SOURCE_NAMESPACE::equals), replicaPaths);
  }

  private List<String> findViolations(
      WindowResult duringDrain, Correctness correctness, Optional<Path> sharedInode) {
    List<String> violations = new ArrayList<>();
    if (!correctness.readBack().errors().isEmpty()) {
      violations.add("the content read back differs from the acknowledged writes");
    }
    LatencyRecorder.Summary pushes = duringDrain.getSummary(OperationKind.PUSH);
    if (options.fault().isPresent()) {
      if (duringDrain.countFailedOperations() > 0) {
        violations.add(duringDrain.describeFailures());
      }
    } else if (!pushes.meetsDeadline()) {
      violations.add(
          "%.3f%% of %d pushes were acknowledged within 2 s; 99.9%% are required"
              .formatted(pushes.computeOnTimePercent(), pushes.offeredCount()));
    }
    sharedInode.ifPresent(
        file -> violations.add(file + " shares its inode with a file of the source"));
    if (cluster.hasCustomSettings() || options.concurrency().isPresent()) {
      violations.add("the settings are not the defaults");
    }
    return violations;
  }
}
