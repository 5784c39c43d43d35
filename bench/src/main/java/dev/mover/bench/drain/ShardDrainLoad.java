package dev.mover.bench.drain;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.bench.harness.Console;
import dev.mover.bench.load.LatencyRecorder;
import dev.mover.bench.load.LatencySeries;
import dev.mover.bench.load.LoadGenerator;
import dev.mover.bench.load.OperationKind;
import dev.mover.bench.load.Timeline;
import dev.mover.bench.load.WindowResult;
import dev.mover.bench.resource.Correctness;
import dev.mover.bench.resource.Population;
import dev.mover.bench.resource.TrackedResource;
import dev.mover.bench.workload.Traffic;
import dev.mover.bench.workload.Workload.Placement;
import dev.mover.cli.api.ApiClient;
import dev.mover.runtime.concurrent.PeriodicTask;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Offers one shard's traffic while an operator drains and sweeps {@code sourceNamespaces}. */
public record ShardDrainLoad(
    Population population,
    Traffic traffic,
    ApiClient api,
    List<String> sourceNamespaces,
    Console console) {
  private static final Logger LOG = LoggerFactory.getLogger(ShardDrainLoad.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private static final Duration START_POLL_INTERVAL = Duration.ofMillis(25);

  /**
   * How the shard takes part in the drain.
   *
   * @param startsDrain whether this shard drains and sweeps the source namespaces itself
   * @param timeout limits the wait for the drain's start, and separately for its end
   * @param sweepTimeout ends the traffic this long after the drain, although copies remain
   */
  public record Options(boolean startsDrain, Duration timeout, Duration sweepTimeout) {}

  /** The drains of all source namespaces as the shard observed them. Times are since the epoch. */
  public record ObservedDrain(
      String state, long movedCount, long movedBytes, long startMillis, long lastSwitchMillis) {}

  /**
   * The probes follow the moves of the first source namespace. The snapshots and {@code
   * cutoverDelaysMillis}, which has one value per probed move, give percentiles over all shards.
   * Client errors exclude the warm-up. Only the shard that starts the drain lists its {@code
   * moves}.
   */
  public record Result(
      WindowResult reference,
      WindowResult duringDrain,
      Map<OperationKind, LatencyRecorder.Snapshot> referenceSnapshots,
      Map<OperationKind, LatencyRecorder.Snapshot> drainSnapshots,
      Map<Long, Map<OperationKind, LatencyRecorder.Snapshot>> snapshotsBySecond,
      ObservedDrain drain,
      @Nullable MovePhases moves,
      CutoverResult cutover,
      List<Double> cutoverDelaysMillis,
      Correctness correctness) {}

  public Result run(double pushRate, long seed, Path scratchDirectory, Options options)
      throws IOException {
    List<TrackedResource> sourceResources =
        population.getResources(TrackedResource.class, Placement.SOURCE);
    population.loadHistories();
    LatencySeries series = new LatencySeries();
    Timeline timeline = new Timeline(Map::of, series);
    CutoverProbes probes =
        new CutoverProbes(
            api,
            sourceResources,
            new ProbeTargets(api, sourceNamespaces.getFirst(), sourceResources),
            timeline);
    Timeline.Phase reference;
    Timeline.Phase duringDrain;
    ObservedDrain drain;
    try (probes;
        PeriodicTask _ = population.startHealthChecks();
        LoadGenerator load = new LoadGenerator(population, traffic, seed, timeline)) {
      load.setRampDuration(Duration.ofSeconds(traffic.warmupSeconds() * 2L / 3));
      load.startClients(pushRate, scratchDirectory);
      probes.startProbes(traffic.probeCount());
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(traffic.warmupSeconds()));
      timeline.endPhase();
      population.clearClientErrors();
      awaitDrainStart(options);
      reference = timeline.endPhase();
      probes.followMoves();
      drain = followDrain(options);
      duringDrain = timeline.endPhase();
    }
    Predicate<TrackedResource> isRead =
        resource ->
            population.getPlacement(resource) == Placement.SOURCE
                || Population.hasPushAttempts(resource);
    Set<TrackedResource> clonedSample =
        sourceResources.stream()
            .filter(Population::hasPushAttempts)
            .limit(Population.CLONE_SAMPLE_COUNT)
            .collect(Collectors.toSet());
    return new Result(
        reference.createResult(),
        duringDrain.createResult(),
        reference.createSnapshots(),
        duringDrain.createSnapshots(),
        series.createSnapshots(),
        drain,
        options.startsDrain()
            ? MovePhases.collectMoves(api, sourceNamespaces, drain.startMillis())
            : null,
        probes.createResult(),
        probes.getDelaysMillis(),
        population.readBack(
            isRead.and(Population::isLargeRepository).or(clonedSample::contains), isRead, console));
  }

  private void awaitDrainStart(Options options) throws IOException {
    String namespace = sourceNamespaces.getFirst();
    if (options.startsDrain()) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(traffic.referenceSeconds()));
      return;
    }
    console.printStep("Waiting for a drain of " + namespace);
    var _ =
        pollItem(
                "/namespaces",
                namespace,
                state -> !state.required("open").asBoolean(),
                START_POLL_INTERVAL,
                options.timeout())
            .orElseThrow(() -> createTimeoutException("start", options));
  }

  private ObservedDrain followDrain(Options options) throws IOException {
    console.printStep(
        "Waiting for the drain of " + String.join(", ", sourceNamespaces) + " to end");
    long startMillis = System.currentTimeMillis();
    try (DrainOperator _ =
        options.startsDrain() ? new DrainOperator(api, sourceNamespaces) : null) {
      List<JsonNode> drains = new ArrayList<>();
      for (String namespace : sourceNamespaces) {
        drains.add(
            pollItem(
                    "/drains",
                    namespace,
                    state ->
                        !Set.of("RUNNING", "PAUSED").contains(state.required("state").asText()),
                    POLL_INTERVAL,
                    options.timeout())
                .orElseThrow(() -> createTimeoutException("end", options)));
      }
      long lastSwitchMillis = System.currentTimeMillis();
      console.printStep("Waiting for sweeps to empty " + String.join(", ", sourceNamespaces));
      for (String source : sourceNamespaces) {
        if (pollItem(
                "/namespaces",
                source,
                state -> state.required("copyCount").asLong() == 0,
                POLL_INTERVAL,
                options.sweepTimeout())
            .isEmpty()) {
          console.printStep(source + " still has copies after --sweep-timeout");
        }
      }
      return new ObservedDrain(
          drains.stream()
              .map(drain -> drain.path("state").asText())
              .distinct()
              .collect(Collectors.joining(", ")),
          drains.stream().mapToLong(drain -> drain.path("movedCount").asLong()).sum(),
          drains.stream().mapToLong(drain -> drain.path("movedBytes").asLong()).sum(),
          startMillis,
          lastSwitchMillis);
    }
  }

  private IOException createTimeoutException(String event, Options options) {
    return new IOException(
        "the drain of %s did not %s within %d s"
            .formatted(sourceNamespaces.getFirst(), event, options.timeout().toSeconds()));
  }

  /** Returns the first state of the item that matches {@code condition} within {@code timeout}. */
  private Optional<JsonNode> pollItem(
      String collectionPath,
      String id,
      Predicate<JsonNode> condition,
      Duration interval,
      Duration timeout) {
    String path = ApiClient.formatItemPath(collectionPath, id);
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (stopwatch.elapsed().compareTo(timeout) < 0) {
      try {
        JsonNode state = api.get(path);
        if (condition.test(state)) {
          return Optional.of(state);
        }
      } catch (IOException e) {
        LOG.warn("cannot read {}: {}", path, e.getMessage());
      }
      Uninterruptibles.sleepUninterruptibly(interval);
    }
    return Optional.empty();
  }
}
