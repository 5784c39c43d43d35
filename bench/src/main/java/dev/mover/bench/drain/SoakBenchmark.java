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
import dev.mover.runtime.PeriodicTask;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/** Drains and reopens the namespaces in turn under traffic, to expose anything that accumulates. */
public final class SoakBenchmark {
  // Fixed counts bound the memory and the report, whatever the duration.
  private static final int INTERVAL_COUNT = 10;
  private static final int PLOT_POINT_COUNT = 300;
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

  /** {@code drainTimeout} applies to each drain. */
  public record Options(double pushRate, Duration duration, Duration drainTimeout) {}

  /**
   * The operations that started in one interval, and the highest value of each gauge on any node.
   */
  public record Interval(WindowResult window, Map<NodeSampler.NodeGauge, Long> peaks) {}

  /** The totals include the drain that was running at the end of the last interval. */
  public record Totals(int drainCount, long moveCount, long movedBytes, double elapsedSeconds) {
    Totals addDrain(DrainResult.Timing drain) {
      return new Totals(
          drainCount + 1,
          moveCount + drain.moveCount(),
          movedBytes + drain.movedBytes(),
          elapsedSeconds + drain.drainSeconds());
    }
  }

  /** Everything that one run measured. */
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
      Map<Timeline.Phase, Map<NodeSampler.NodeGauge, Long>> peaksByPhase;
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
        peaksByPhase = measureIntervals(timeline, drains);
        totals = Tasks.awaitResult(drains, "a drain failed");
      }
      List<Interval> intervals = new ArrayList<>();
      peaksByPhase.forEach(
          (phase, peaks) -> intervals.add(new Interval(phase.createResult(), peaks)));
      Correctness correctness = population.readBackAll(console);
      cluster.checkNodesAlive();
      return new Result(options.pushRate(), intervals, totals, correctness);
    }
  }

  /** Returns early if {@code drains} fails. */
  private Map<Timeline.Phase, Map<NodeSampler.NodeGauge, Long>> measureIntervals(
      Timeline timeline, Future<Totals> drains) throws IOException {
    Map<Timeline.Phase, Map<NodeSampler.NodeGauge, Long>> peaksByPhase = new LinkedHashMap<>();
    NodeSampler sampler = new NodeSampler(cluster.getApi());
    Stopwatch stopwatch = Stopwatch.createStarted();
    try (PeriodicTask _ =
        PeriodicTask.start("node-sampler", SAMPLE_INTERVAL, sampler::sampleNodes)) {
      for (int index = 1; index <= INTERVAL_COUNT && !drains.isDone(); index++) {
        Duration end = options.duration().multipliedBy(index).dividedBy(INTERVAL_COUNT);
        Uninterruptibles.sleepUninterruptibly(end.minus(stopwatch.elapsed()));
        peaksByPhase.put(timeline.endPhase(), sampler.takePeaks());
      }
    } finally {
      stopped = true;
    }
    return peaksByPhase;
  }

  private Totals drainInTurn() throws IOException {
    List<String> namespaces = cluster.getNamespaces();
    Totals totals = new Totals(0, 0, 0, 0);
    do {
      String namespace = namespaces.get(totals.drainCount() % namespaces.size());
      totals =
          totals.addDrain(
              new DrainDriver(cluster, namespace, series::addEvent, console, options.drainTimeout())
                  .drainAndSweep(OptionalInt.empty()));
      cluster.getApi().post("/namespaces/" + namespace + "/open");
    } while (!stopped);
    return totals;
  }
}
