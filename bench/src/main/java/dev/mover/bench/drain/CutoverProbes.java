package dev.mover.bench.drain;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.bench.load.Timeline;
import dev.mover.bench.resource.TrackedResource;
import dev.mover.cli.api.ApiClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.DoubleAccumulator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closed-loop writers that each follow one move at a time through its cutover. While no move is
 * available they write to arbitrary resources, so that the reference window has the same load.
 */
final class CutoverProbes implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CutoverProbes.class);
  private static final Set<String> OPEN_STATES = Set.of("QUEUED", "COPYING", "HELD", "CUTOVER");

  /** Enough writes that the ones delayed by the cutover do not determine the median. */
  private static final int MIN_WRITE_COUNT = 9;

  private final ApiClient api;
  private final List<TrackedResource> resources;
  private final ProbeTargets targets;
  private final Timeline timeline;
  private final List<Thread> threads = new ArrayList<>();
  private final Queue<CutoverResult.Sample> samples = new ConcurrentLinkedQueue<>();
  private final DoubleAccumulator slowestWriteMillis = new DoubleAccumulator(Math::max, 0);
  private volatile boolean followingMoves;
  private volatile boolean stopped;

  CutoverProbes(
      ApiClient api, List<TrackedResource> resources, ProbeTargets targets, Timeline timeline) {
    this.api = api;
    this.resources = resources;
    this.targets = targets;
    this.timeline = timeline;
  }

  void startProbes(int probeCount) {
    for (int index = 0; index < probeCount; index++) {
      TrackedResource idleTarget = resources.get(index % resources.size());
      threads.add(
          Thread.ofPlatform().name("cutover-probe").daemon().start(() -> runProbe(idleTarget)));
    }
  }

  void followMoves() {
    followingMoves = true;
  }

  /** Call after {@link #close}. */
  CutoverResult createResult() {
    return CutoverResult.fromSamples(
        samples, slowestWriteMillis.get(), targets.getThrottledMoveCount());
  }

  List<Double> getDelaysMillis() {
    return samples.stream().map(CutoverResult.Sample::delayMillis).toList();
  }

  @Override
  public void close() {
    stopped = true;
    threads.forEach(Uninterruptibles::joinUninterruptibly);
  }

  private void runProbe(TrackedResource idleTarget) {
    while (!stopped) {
      try {
        Optional<ProbeTargets.Target> target =
            followingMoves ? targets.claimTarget() : Optional.empty();
        if (target.isPresent()) {
          probeMove(target.get());
        } else {
          new ProbeHistory().measureWrite(idleTarget, timeline);
        }
      } catch (IOException | ExecutionException e) {
        LOG.warn("a probe cannot read the state of a move: {}", e.getMessage());
        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
      }
    }
  }

  private void probeMove(ProbeTargets.Target target) throws ExecutionException {
    FutureTask<JsonNode> finalState = new FutureTask<>(() -> awaitMove(target.moveId()));
    Thread.startVirtualThread(finalState);
    ProbeHistory history = new ProbeHistory();
    boolean writable = true;
    while (writable && (!finalState.isDone() || history.getWriteCount() < MIN_WRITE_COUNT)) {
      writable = history.measureWrite(target.resource(), timeline);
    }
    JsonNode move = Objects.requireNonNull(Uninterruptibles.getUninterruptibly(finalState));
    slowestWriteMillis.accumulate(history.getSlowestWriteMillis());
    history
        .computeCutoverDelayMillis(
            move.path("firstPauseAtMillis").asLong(), move.path("activatedAtMillis").asLong())
        .ifPresent(
            delayMillis ->
                samples.add(
                    new CutoverResult.Sample(
                        target.resource().getIdentity().group(), delayMillis)));
  }

  private JsonNode awaitMove(String moveId) throws IOException {
    JsonNode move;
    do {
      move = api.get("/moves/" + moveId + "?waitMillis=1000");
    } while (!stopped && OPEN_STATES.contains(move.path("state").asText()));
    return move;
  }
}
