package dev.mover.bench.drain;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.bench.load.Timeline;
import dev.mover.bench.resource.Population;
import dev.mover.bench.resource.TrackedResource;
import dev.mover.cli.api.ApiClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Closed-loop writers that measure how long a namespace accepts no write. Each namespace has
 * several, on its smallest repositories, because a drain may move some of them away.
 */
final class StallProbes implements AutoCloseable {
  private static final int PROBES_PER_NAMESPACE = 4;
  private static final int CANDIDATE_COUNT = 200;
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(20);

  private final ApiClient api;
  private final Map<String, TrackedResource> resourcesByName;
  private final Timeline timeline;
  private final List<ProbeHistory> histories = new ArrayList<>();
  private final List<Thread> threads = new ArrayList<>();
  private volatile boolean stopped;

  StallProbes(ApiClient api, Population population, Timeline timeline) {
    this.api = api;
    this.timeline = timeline;
    resourcesByName =
        Maps.uniqueIndex(population.getAllResources(), resource -> resource.getIdentity().name());
  }

  void startProbes(List<String> namespaces) throws IOException {
    for (String namespace : namespaces) {
      api.get("/repositories", Map.of("namespace", namespace, "limit", CANDIDATE_COUNT))
          .path("items")
          .valueStream()
          .map(item -> Objects.requireNonNull(resourcesByName.get(item.path("name").asText())))
          .sorted(Comparator.comparingLong(TrackedResource::getInitialBytes))
          .limit(PROBES_PER_NAMESPACE)
          .forEach(this::startProbe);
    }
    if (threads.isEmpty()) {
      throw new IOException(
          "no repository is in " + namespaces + " at the time of the fault; change --fault-delay");
    }
  }

  /** Returns the slowest write that overlaps the wall-clock interval. Call after {@link #close}. */
  double findSlowestWriteMillis(long startMillis, long endMillis) {
    return histories.stream()
        .mapToDouble(history -> history.findSlowestWriteMillis(startMillis, endMillis).orElse(0))
        .max()
        .orElse(0);
  }

  @Override
  public void close() {
    stopped = true;
    threads.forEach(Uninterruptibles::joinUninterruptibly);
  }

  private void startProbe(TrackedResource resource) {
    ProbeHistory history = new ProbeHistory();
    histories.add(history);
    threads.add(
        Thread.ofPlatform().name("stall-probe").daemon().start(() -> runProbe(resource, history)));
  }

  private void runProbe(TrackedResource resource, ProbeHistory history) {
    while (!stopped) {
      history.measureWrite(resource, timeline);
      Uninterruptibles.sleepUninterruptibly(WRITE_INTERVAL);
    }
  }
}
