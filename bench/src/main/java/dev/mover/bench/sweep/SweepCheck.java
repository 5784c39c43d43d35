package dev.mover.bench.sweep;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.bench.harness.Console;
import dev.mover.bench.resource.Correctness;
import dev.mover.bench.resource.Population;
import dev.mover.bench.resource.TrackedResource;
import dev.mover.bench.workload.Workload.Placement;
import dev.mover.cli.api.ApiClient;
import dev.mover.runtime.concurrent.ParallelTasks;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Checks that the sweeps beside an operator's drain of {@code sourceNamespace} reclaim all that is
 * eligible and nothing else. It uses the resources of the population that lie in other namespaces.
 */
public record SweepCheck(
    Population population, ApiClient api, String sourceNamespace, Console console) {
  private static final int CONCURRENCY = 32;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** {@code outcomeCounts} has the number of kept and of reclaimed resources of each case. */
  public record Result(
      Map<String, Long> outcomeCounts,
      long nameReuseAttemptCount,
      JsonNode lastSweep,
      Correctness correctness) {}

  /** Throws at the first violation. {@code timeout} limits the time until the drain's end. */
  public Result run(Duration timeout) throws IOException {
    List<SweepFixture> fixtures = prepareFixtures();
    Stopwatch stopwatch = Stopwatch.createStarted();
    console.printStep("Let sweep.deletedRetention pass, then drain and sweep " + sourceNamespace);
    while (getSourceState(stopwatch, timeout).required("open").asBoolean()) {
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
    // One at a time, so that the changes meet every phase of a sweep.
    for (SweepFixture fixture : fixtures) {
      fixture.changeState();
      fixture.attemptNameReuse();
    }
    long attemptCount = fixtures.size();
    while (getSourceState(stopwatch, timeout).required("copyCount").asLong() > 0) {
      attemptCount += fixtures.stream().filter(fixture -> !fixture.isNameReused()).count();
      ParallelTasks.runAll(fixtures, 2, SweepFixture::attemptNameReuse);
    }

    console.printStep("Checking the outcomes after one more sweep");
    ObjectNode lastSweep = (ObjectNode) api.post("/sweeps");
    lastSweep.remove(List.of("reclaimed", "kept"));
    ParallelTasks.runAll(fixtures, CONCURRENCY, SweepFixture::checkOutcome);
    Map<String, Long> outcomeCounts = new TreeMap<>();
    for (SweepFixture fixture : fixtures) {
      outcomeCounts.merge(
          fixture.getCase() + (fixture.isNameReused() ? " reclaimed" : " kept"), 1L, Long::sum);
    }
    Set<TrackedResource> readable =
        fixtures.stream()
            .filter(fixture -> !fixture.isNameReused() && fixture.getCase() != SweepCase.DIVERGED)
            .map(SweepFixture::getResource)
            .collect(Collectors.toSet());
    return new Result(
        outcomeCounts,
        attemptCount,
        lastSweep,
        population.readBack(_ -> false, readable::contains, console));
  }

  private List<SweepFixture> prepareFixtures() throws IOException {
    List<TrackedResource> resources =
        population.getResources(TrackedResource.class, Placement.OTHERS);
    List<SweepFixture> fixtures = new ArrayList<>();
    for (TrackedResource resource : resources) {
      fixtures.add(new SweepFixture(api, resource));
    }
    List<String> namespaces =
        resources.stream().map(resource -> resource.getIdentity().namespace()).distinct().toList();
    if (namespaces.size() < 2) {
      throw new IOException(
          "the workload must use at least two namespaces besides %s, but uses %s"
              .formatted(sourceNamespace, namespaces));
    }
    population.importAll(console);
    ParallelTasks.runAll(
        fixtures,
        CONCURRENCY,
        fixture -> {
          int index = namespaces.indexOf(fixture.getResource().getIdentity().namespace());
          fixture.prepareState(namespaces.get((index + 1) % namespaces.size()));
          if (fixture.getCase() == SweepCase.DIVERGED) {
            console.printStep("Add a ref to the old replica " + fixture.getOldReplicaPath());
          }
        });
    return fixtures;
  }

  private JsonNode getSourceState(Stopwatch stopwatch, Duration timeout) throws IOException {
    if (stopwatch.elapsed().compareTo(timeout) > 0) {
      throw new IOException(
          "%s is not empty after %d s".formatted(sourceNamespace, timeout.toSeconds()));
    }
    return api.get(ApiClient.formatItemPath("/namespaces", sourceNamespace));
  }
}
