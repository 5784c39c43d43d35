package dev.mover.bench.drain;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.bench.harness.BenchCluster;
import dev.mover.bench.harness.Console;
import dev.mover.cli.api.ApiException;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;

/** Drains a namespace and runs sweeps back to back until no copy remains on its disks. */
final class DrainDriver {
  /** Limits the rate of sweeps that have nothing to do. */
  static final Duration SWEEP_PAUSE = Duration.ofMillis(50);

  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  /** Follows the drain on behalf of a benchmark. */
  interface Observer {
    void recordEvent(String label);

    /** Called several times per second while moves run. */
    default void pollMoves() throws IOException {}

    /** Returns a copy that is still on disk although every move is completed. */
    default Optional<Path> findRemainingCopy() throws IOException {
      return Optional.empty();
    }
  }

  private final BenchCluster cluster;
  private final String namespace;
  private final Observer observer;
  private final Console console;
  private final Duration timeout;
  private final AtomicInteger sweepCount = new AtomicInteger();
  private final CountDownLatch movesFinished = new CountDownLatch(1);
  private volatile boolean cancelled;

  DrainDriver(
      BenchCluster cluster,
      String namespace,
      Observer observer,
      Console console,
      Duration timeout) {
    this.cluster = cluster;
    this.namespace = namespace;
    this.observer = observer;
    this.console = console;
    this.timeout = timeout;
  }

  DrainResult.Timing drainAndSweep(OptionalInt concurrency) throws IOException {
    Map<String, Object> request = new HashMap<>(Map.of("namespace", namespace));
    concurrency.ifPresent(value -> request.put("concurrency", value));
    observer.recordEvent("drain " + namespace);
    long startNanos = System.nanoTime();
    JsonNode started = cluster.getApi().post("/drains", request);
    FutureTask<Duration> sweeps = new FutureTask<>(() -> sweepUntilEmpty(startNanos));
    Thread.startVirtualThread(sweeps);
    try {
      JsonNode drain = awaitMoves(started, startNanos);
      Duration movesElapsed = getElapsed(startNanos);
      movesFinished.countDown();
      console.printStep("Sweeping the remaining old copies");
      Duration totalElapsed = Tasks.awaitResult(sweeps, "the sweeps did not empty " + namespace);
      return new DrainResult.Timing(
          drain.path("movedCount").asLong(),
          drain.path("movedBytes").asLong(),
          sweepCount.get(),
          movesElapsed.toNanos() / 1e9,
          totalElapsed.toNanos() / 1e9);
    } finally {
      cancelled = true;
    }
  }

  private JsonNode awaitMoves(JsonNode started, long startNanos) throws IOException {
    JsonNode drain = started;
    try (Console.Progress progress =
        console.startProgress("Draining " + namespace, drain.path("totalCount").asLong())) {
      while (drain.path("state").asText().equals("RUNNING") && !isExpired(startNanos)) {
        cluster.checkNodesAlive();
        try {
          observer.pollMoves();
          drain = cluster.getApi().get("/drains/" + namespace + "?waitMillis=200");
        } catch (IOException e) {
          handleApiFailure(e);
        }
        progress.update(drain.path("movedCount").asLong());
      }
    }
    if (!drain.path("state").asText().equals("COMPLETED")) {
      throw new IOException(
          "the drain is not complete after %d s: %s"
              .formatted(getElapsed(startNanos).toSeconds(), drain));
    }
    return drain;
  }

  private Duration sweepUntilEmpty(long startNanos) throws IOException {
    while (!cancelled && !isExpired(startNanos)) {
      Optional<JsonNode> diverged = Optional.empty();
      try {
        cluster.getApi().post("/sweeps", Map.of());
        sweepCount.incrementAndGet();
        Duration elapsed = getElapsed(startNanos);
        if (movesFinished.getCount() == 0
            && findMove("SWITCHED").isEmpty()
            && observer.findRemainingCopy().isEmpty()) {
          return elapsed;
        }
        diverged = findMove("DIVERGED");
      } catch (IOException e) {
        handleApiFailure(e);
      }
      if (diverged.isPresent()) {
        throw new IOException("a move diverged: " + diverged.get());
      }
      var _ = Uninterruptibles.awaitUninterruptibly(movesFinished, SWEEP_PAUSE);
    }
    throw new IOException(
        "timeout; remaining copy: %s; remaining move: %s"
            .formatted(
                observer.findRemainingCopy().orElse(null), findMove("SWITCHED").orElse(null)));
  }

  private Optional<JsonNode> findMove(String state) throws IOException {
    String path = "/moves?state=" + state;
    JsonNode page = cluster.getApi().get(path + "&limit=1");
    while (page.path("items").isEmpty() && page.hasNonNull("nextCursor")) {
      page =
          cluster
              .getApi()
              .get(path + "&cursor=" + URLEncoder.encode(page.path("nextCursor").asText(), UTF_8));
    }
    return Optional.ofNullable(page.path("items").get(0));
  }

  /**
   * Throws {@code failure} unless the request can succeed later, as after the restart of a node.
   */
  private void handleApiFailure(IOException failure) throws IOException {
    if (!ApiException.isTransient(failure)) {
      throw failure;
    }
    console.printStep("Repeating an API request: " + failure.getMessage());
    Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
  }

  private boolean isExpired(long startNanos) {
    return getElapsed(startNanos).compareTo(timeout) > 0;
  }

  private static Duration getElapsed(long startNanos) {
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }
}
