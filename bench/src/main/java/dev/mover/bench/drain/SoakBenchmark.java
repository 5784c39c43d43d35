package dev.mover.bench.drain;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.bench.harness.BenchCluster;
import dev.mover.bench.harness.Console;
import dev.mover.bench.load.LoadGenerator;
import dev.mover.bench.load.Timeline;
import dev.mover.bench.load.WindowResult;
import dev.mover.bench.plot.LatencySeries;
import dev.mover.bench.resource.Correctness;
import dev.mover.bench.resource.Population;
import dev.mover.bench.workload.Workload;
import dev.mover.runtime.concurrent.PeriodicTask;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReference;

/** Drains and reopens the namespaces in turn under traffic, to expose anything that accumulates. */
public final class SoakBenchmark {
  // Fixed counts bound the memory and the report, whatever the duration.
  private static final int INTERVAL_COUNT = 10;
  private static final int PLOT_POINT_COUNT = 300;
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

  /** {@code drainTimeout} applies to each drain. */
  public record Options(double pushRate, Duration duration, Duration drainTimeout) {}

  /**
   * The operations that started in one interval, the drains that ended in it, and the highest value
   * of each gauge on any node.
   */
  public record Interval(
      WindowResult window, Totals drains, Map<NodeSampler.NodeGauge, Long> peaks) {}

  /** An interval whose last operations may still be running. */
  private record PendingInterval(
      Timeline.Phase phase, Totals drains, Map<NodeSampler.NodeGauge, Long> peaks) {
    Interval createResult() {
      return new Interval(phase.createResult(), drains, peaks);
    }
  }

  /** Sums over completed drains. */
  public record Totals(int drainCount, long moveCount, long movedBytes, double elapsedSeconds) {
    static final Totals ZERO = new Totals(0, 0, 0, 0);

    Totals addDrain(DrainResult.Timing drain) {
      return new Totals(
          drainCount + 1,
          moveCount + drain.moveCount(),
          movedBytes + drain.movedBytes(),
          elapsedSeconds + drain.drainSeconds());
    }
  }

  /** {@code totals} includes the drain that was running at the end of the last interval. */
  public record Result(
      double pushRate, List<Interval> intervals, Totals totals, Correctness correctness) {
    public long countFailedOperations() {
      return intervals.stream()
          .mapToLong(interval -> interval.window().countFailedOperations())
          .sum();
    }
  }

  private final Workload workload;
  private final Options options;
  private final BenchCluster cluster;
  private final Console console;
  private final LatencySeries series;
  private final AtomicReference<Totals> intervalDrains = new AtomicReference<>(Totals.ZERO);
  private volatile boolean stopped;

  public SoakBenchmark(Workload workload, Options options, BenchCluster cluster, Console console) {
    this.workload = workload;
    this.options = options;
    this.cluster = cluster;
    this.console = console;
    series =
        new LatencySeries(
            Duration.ofSeconds(Math.max(1, options.duration().toSeconds() / PLOT_POINT_COUNT)));
  }

  public LatencySeries getLatencySeries() {
    return series;
  }

  public Result run() throws IOException {
    try (Population population = new Population(workload, cluster)) {
      population.importAll(console);
      Timeline timeline = new Timeline(cluster::getCpuTimeByRole, series);
      List<PendingInterval> pendingIntervals;
      FutureTask<Totals> drains = new FutureTask<>(this::drainInTurn);
      Totals totals;
      try (LoadGenerator load =
          new LoadGenerator(population, workload.traffic(), workload.seed(), timeline)) {
        load.startClients(options.pushRate(), cluster.getScratchDirectory());
        Uninterruptibles.sleepUninterruptibly(
            Duration.ofSeconds(workload.traffic().warmupSeconds()));
        timeline.endPhase();
        series.startRecording();
        Thread.startVirtualThread(drains);
        pendingIntervals = measureIntervals(timeline, drains);
        totals = Tasks.awaitResult(drains, "a drain failed");
      }
      List<Interval> intervals =
          pendingIntervals.stream().map(PendingInterval::createResult).toList();
      Correctness correctness = population.readBackAll(console);
      cluster.checkNodesAlive();
      return new Result(options.pushRate(), intervals, totals, correctness);
    }
  }

  /** Returns early if {@code drains} fails. */
  private List<PendingInterval> measureIntervals(Timeline timeline, Future<Totals> drains)
      throws IOException {
    List<PendingInterval> intervals = new ArrayList<>();
    NodeSampler sampler = new NodeSampler(cluster.getApi());
    Stopwatch stopwatch = Stopwatch.createStarted();
    try (PeriodicTask _ =
        PeriodicTask.start("node-sampler", SAMPLE_INTERVAL, sampler::sampleNodes)) {
      for (int index = 1; index <= INTERVAL_COUNT && !drains.isDone(); index++) {
        Duration end = options.duration().multipliedBy(index).dividedBy(INTERVAL_COUNT);
        Uninterruptibles.sleepUninterruptibly(end.minus(stopwatch.elapsed()));
        intervals.add(
            new PendingInterval(
                timeline.endPhase(), intervalDrains.getAndSet(Totals.ZERO), sampler.takePeaks()));
      }
    } finally {
      stopped = true;
    }
    return intervals;
  }

  private Totals drainInTurn() throws IOException {
    List<String> namespaces = cluster.getNamespaces();
    Totals totals = Totals.ZERO;
    do {
      String namespace = namespaces.get(totals.drainCount() % namespaces.size());
      DrainResult.Timing drain =
          new DrainDriver(cluster, namespace, series::addEvent, console, options.drainTimeout())
              .drainAndSweep(OptionalInt.empty());
      totals = totals.addDrain(drain);
      intervalDrains.updateAndGet(current -> current.addDrain(drain));
      cluster.getApi().post("/namespaces/" + namespace + "/open");
    } while (!stopped);
    return totals;
  }
}
