package dev.mover.faults.nemesis;

import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.faults.history.History;
import dev.mover.faults.history.Operation;
import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.injection.NodeFailpoints;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.load.Resource;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.GroupStatus;
import dev.mover.protocol.Route;
import dev.mover.protocol.namespace.Copies;
import dev.mover.runtime.config.NodeRole;
import java.io.IOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Stalls the cutovers of one resource by blocking every coordinator at that resource's failpoints.
 * It runs beside the {@link Nemesis} of each group.
 *
 * <p>Each round delays Seal until after a write and denies it a remainder, which forces a Pause.
 * Some rounds then stall until the source ends the pause, and some until the destination is
 * activated without a coordinator. The blocked steps are sent late.
 */
final class CutoverNemesis {
  private static final Duration GATE_DELAY = Duration.ofSeconds(1);
  private static final Duration STEP_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** Ends at the start of the last read that satisfied a condition. */
  private record Interval(long startMicros, long endMicros, long availableSinceMicros) {}

  private final FaultCluster cluster;
  private final Duration maxPause;
  private final NamespaceInventory inventory;
  private final Resource resource;
  private final Random random;
  private final History history;
  private final long endMicros;
  private Set<String> blockedSteps = Set.of();

  CutoverNemesis(
      FaultCluster cluster,
      Duration maxPause,
      Resource resource,
      Random random,
      History history,
      Duration duration) {
    this.cluster = cluster;
    this.maxPause = maxPause;
    this.inventory = new NamespaceInventory(cluster);
    this.resource = resource;
    this.random = random;
    this.history = history;
    this.endMicros = history.getTimeMicros() + TimeUnit.MICROSECONDS.convert(duration);
  }

  /** Returns at the end of the duration, with no coordinator blocked. */
  void injectFaults() throws IOException {
    try {
      while (getRemainingTime().isPositive()) {
        blockOnlySteps("before.Seal");
        if (awaitBlockedStep(getRemainingTime())) {
          runRound();
        }
      }
    } finally {
      blockOnlySteps();
      setFailpoint(NodeRole.STORAGE, "storage.prepareDestination", /* fails= */ false);
    }
  }

  private void runRound() throws IOException {
    Uninterruptibles.sleepUninterruptibly(GATE_DELAY);
    setFailpoint(NodeRole.STORAGE, "storage.prepareDestination", /* fails= */ true);
    blockOnlySteps("after.Pause", "before.Activate");
    if (awaitBlockedStep(STEP_TIMEOUT) && isReached("after.Pause")) {
      observePause(random.nextInt(3) == 0 && getRemainingTime().compareTo(maxPause) > 0);
    }
    boolean stallsActivation = random.nextBoolean();
    boolean excludesGateways = stallsActivation && random.nextInt(3) == 0;
    setGatewayActivationFails(excludesGateways);
    blockOnlySteps("before.Activate");
    boolean sealed = awaitBlockedStep(STEP_TIMEOUT);
    if (sealed && excludesGateways) {
      Uninterruptibles.sleepUninterruptibly(GATE_DELAY);
    }
    // Any failpoint disables a gateway's asynchronous path, so this one is armed only briefly.
    setGatewayActivationFails(false);
    if (sealed && stallsActivation) {
      observeRollForward();
    }
  }

  private void observePause(boolean untilExpiry) throws IOException {
    if (untilExpiry) {
      // A coordinator that takes over must not end the pause either.
      blockOnlySteps(
          random.nextBoolean() ? "before.AppendRemainder" : "before.Activate",
          "before.Seal",
          "before.Resume",
          "before.Abort");
    }
    Optional<NamespaceInventory.Copy> source = inventory.findCopy(resource.id(), CopyState.PAUSED);
    if (source.isEmpty()) {
      return;
    }
    if (untilExpiry) {
      awaitResume(source.get().namespace(), source.get().record());
    } else {
      long nowMicros = history.getTimeMicros();
      recordPause(source.get().namespace(), new Interval(nowMicros, nowMicros, nowMicros), false);
    }
  }

  private void awaitResume(String namespace, CopyRecord paused) throws IOException {
    Optional<Long> term = findTerm(namespace);
    Interval interval =
        pollWhile(
            namespace,
            paused.getId(),
            copy ->
                copy.getState() == CopyState.PAUSED
                    && copy.getPauseNumber() == paused.getPauseNumber());
    boolean expired =
        interval.endMicros() - interval.startMicros() > TimeUnit.MICROSECONDS.convert(maxPause) / 2
            && term.isPresent()
            && term.equals(findTerm(namespace));
    recordPause(namespace, interval, expired);
    if (random.nextBoolean()) {
      Uninterruptibles.sleepUninterruptibly(GATE_DELAY);
    }
  }

  private Optional<Long> findTerm(String namespace) {
    return cluster
        .findLeader(namespace)
        .flatMap(cluster::findGroupStatus)
        .map(GroupStatus::getTerm);
  }

  private void recordPause(String namespace, Interval interval, boolean expired) {
    history.recordInterval(
        interval.startMicros(),
        interval.endMicros(),
        resource.getHistoryKey(),
        new Operation.Pause(
            cluster.getMemberIds(namespace), expired, interval.availableSinceMicros()));
  }

  private void observeRollForward() throws IOException {
    Optional<NamespaceInventory.Copy> source = inventory.findCopy(resource.id(), CopyState.SEALED);
    if (source.isEmpty()) {
      return;
    }
    Route successor = source.get().record().getSuccessor();
    Interval interval =
        pollWhile(
            successor.getNamespace(),
            Copies.createId(resource.id(), successor.getEpoch()),
            copy -> copy.getState() == CopyState.STAGING);
    history.recordInterval(
        interval.startMicros(),
        interval.endMicros(),
        resource.getHistoryKey(),
        new Operation.RollForward(successor.getEpoch()));
  }

  private Interval pollWhile(String namespace, CopyId id, Predicate<CopyRecord> condition)
      throws IOException {
    long startMicros = history.getTimeMicros();
    long availableSinceMicros = startMicros;
    Interval interval = new Interval(startMicros, startMicros, startMicros);
    while (getRemainingTime().plus(RECOVERY_TIMEOUT).isPositive()) {
      long readMicros = history.getTimeMicros();
      Optional<CopyRecord> copy = inventory.readCopy(namespace, id);
      if (copy.isEmpty()) {
        availableSinceMicros = Long.MAX_VALUE;
      } else if (condition.test(copy.get())) {
        availableSinceMicros = Math.min(availableSinceMicros, history.getTimeMicros());
        interval = new Interval(startMicros, readMicros, availableSinceMicros);
      } else {
        return interval;
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
    throw new IOException(
        "the cutover of copy %s in %s did not end without a coordinator"
            .formatted(Copies.formatId(id), namespace));
  }

  /** Blocks {@code steps} before it releases the other steps. */
  private void blockOnlySteps(String... steps) throws IOException {
    Set<String> newSteps = Set.of(steps);
    for (String nodeId : cluster.getNodeIds(NodeRole.COORDINATOR)) {
      for (String step : Sets.difference(newSteps, blockedSteps)) {
        cluster.getFailpoints(nodeId).setAction(getStepFailpoint(step), Action.BLOCK);
      }
      for (String step : Sets.difference(blockedSteps, newSteps)) {
        cluster.getFailpoints(nodeId).clearAction(getStepFailpoint(step));
      }
    }
    blockedSteps = newSteps;
  }

  private void setGatewayActivationFails(boolean fails) throws IOException {
    setFailpoint(NodeRole.GATEWAY, "gateway.before-activate", fails);
  }

  private void setFailpoint(NodeRole role, String point, boolean fails) throws IOException {
    String name = point + "@" + resource.id();
    for (String nodeId : cluster.getNodeIds(role)) {
      if (fails) {
        cluster.getFailpoints(nodeId).setAction(name, Action.THROW);
      } else {
        cluster.getFailpoints(nodeId).clearAction(name);
      }
    }
  }

  private boolean awaitBlockedStep(Duration timeout) {
    return NodeFailpoints.awaitAny(
            listCoordinators(), blockedSteps.stream().map(this::getStepFailpoint).toList(), timeout)
        .isPresent();
  }

  private boolean isReached(String step) {
    return listCoordinators().stream().anyMatch(node -> node.isReached(getStepFailpoint(step)));
  }

  private List<NodeFailpoints> listCoordinators() {
    return cluster.getNodeIds(NodeRole.COORDINATOR).stream().map(cluster::getFailpoints).toList();
  }

  private String getStepFailpoint(String step) {
    return "coordinator." + step + "@" + resource.id();
  }

  private Duration getRemainingTime() {
    return Duration.of(endMicros - history.getTimeMicros(), ChronoUnit.MICROS);
  }
}
