package dev.mover.bench.drain;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.bench.harness.Console;
import dev.mover.bench.load.LoadGenerator;
import dev.mover.bench.load.Timeline;
import dev.mover.bench.load.WindowResult;
import dev.mover.bench.resource.Correctness;
import dev.mover.bench.resource.Population;
import dev.mover.bench.resource.TrackedResource;
import dev.mover.bench.workload.Traffic;
import dev.mover.bench.workload.Workload.Placement;
import dev.mover.cli.api.ApiClient;
import dev.mover.runtime.PeriodicTask;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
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
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /**
   * The probes follow the moves of the first source namespace. {@code cutoverDelaysMillis} has one
   * value per probed move, for percentiles over all shards.
   */
  public record Result(
      WindowResult reference,
      WindowResult duringDrain,
      CutoverResult cutover,
      List<Double> cutoverDelaysMillis,
      Correctness correctness) {}

  /** {@code timeout} limits the wait for the drain's start, and separately for its end. */
  public Result run(double pushRate, long seed, Path scratchDirectory, Duration timeout)
      throws IOException {
    List<TrackedResource> sourceResources =
        population.getResources(TrackedResource.class, Placement.SOURCE);
    Timeline timeline = new Timeline(Map::of);
    CutoverProbes probes =
        new CutoverProbes(
            api,
            sourceResources,
            new ProbeTargets(api, sourceNamespaces.getFirst(), sourceResources),
            timeline);
    Timeline.Phase reference;
    Timeline.Phase duringDrain;
    try (probes;
        PeriodicTask _ = population.startHealthChecks();
        LoadGenerator load = new LoadGenerator(population, traffic, seed, timeline)) {
      load.startClients(pushRate, scratchDirectory);
      probes.startProbes(traffic.probeCount());
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(traffic.warmupSeconds()));
      timeline.endPhase();
      console.printStep("Waiting for a drain of " + sourceNamespaces.getFirst());
      awaitNamespace(
          sourceNamespaces.getFirst(),
          "closed",
          state -> !state.required("open").asBoolean(),
          timeout);
      reference = timeline.endPhase();
      probes.followMoves();
      console.printStep("Waiting for sweeps to empty " + String.join(", ", sourceNamespaces));
      for (String namespace : sourceNamespaces) {
        awaitNamespace(
            namespace, "empty", state -> state.required("copyCount").asLong() == 0, timeout);
      }
      duringDrain = timeline.endPhase();
    }
    Predicate<TrackedResource> isSource =
        resource -> population.getPlacement(resource) == Placement.SOURCE;
    Set<TrackedResource> clonedSample =
        sourceResources.stream()
            .filter(Population::hasPushAttempts)
            .limit(Population.CLONE_SAMPLE_COUNT)
            .collect(Collectors.toSet());
    return new Result(
        reference.createResult(),
        duringDrain.createResult(),
        probes.createResult(),
        probes.getDelaysMillis(),
        population.readBack(
            clonedSample::contains, isSource.or(Population::hasPushAttempts), console));
  }

  private void awaitNamespace(
      String namespace, String description, Predicate<JsonNode> condition, Duration timeout)
      throws IOException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (stopwatch.elapsed().compareTo(timeout) < 0) {
      try {
        if (condition.test(api.get("/namespaces/" + ApiClient.encodeComponent(namespace)))) {
          return;
        }
      } catch (IOException e) {
        LOG.warn("cannot read the state of {}: {}", namespace, e.getMessage());
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
    throw new IOException(
        "%s is not %s after %d s".formatted(namespace, description, timeout.toSeconds()));
  }
}
