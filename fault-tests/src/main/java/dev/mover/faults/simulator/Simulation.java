package dev.mover.faults.simulator;

import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.plan.SweepPolicy;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * One run, determined by its seed: operations under faults, then convergence without faults, then
 * the deletion of every resource. The state machines, write admission and planners are production
 * code; replication, files and threads are simulated. Each seed runs at the lowest and at the
 * highest feature level. A {@link ReplicaSimulation}, a {@link RecoverySimulation} and a {@link
 * PruneSimulation} follow with the same seed.
 */
final class Simulation {
  private static final int FAULT_PHASE_MILLIS = 20_000;
  private static final int CONVERGENCE_TIMEOUT_MILLIS = 60_000;
  private static final int CHECK_INTERVAL_MILLIS = 1_000;

  /**
   * {@code failure} is empty if every invariant held. The first {@code baselineEventCount} events
   * of {@code trace} belong to the lowest feature level.
   */
  record Result(
      long seed, Optional<RuntimeException> failure, Trace trace, int baselineEventCount) {}

  private final EventLoop loop;
  private final SimulatedCluster cluster;

  private Simulation(EventLoop loop, int featureLevel) {
    this.loop = loop;
    this.cluster = new SimulatedCluster(loop, featureLevel, new SafetyChecker());
  }

  static Result runSeed(long seed) {
    Trace trace = new Trace();
    int baselineEventCount = 0;
    try {
      new Simulation(new EventLoop(seed, trace), FeatureLevel.MINIMUM).runPhases();
      baselineEventCount = trace.getEventCount();
      new Simulation(new EventLoop(seed, trace), FeatureLevel.CURRENT).runPhases();
      new ReplicaSimulation(new EventLoop(seed, trace)).runPhases();
      new RecoverySimulation(new EventLoop(seed, trace)).runPhases();
      new PruneSimulation(new EventLoop(seed, trace)).runPhases();
      return new Result(seed, Optional.empty(), trace, baselineEventCount);
    } catch (RuntimeException e) {
      return new Result(seed, Optional.of(e), trace, baselineEventCount);
    }
  }

  private void runPhases() {
    Workload workload = new Workload(cluster);
    FaultInjector faults = new FaultInjector(cluster, startCoordinators(cluster));
    ConvergenceChecker checker = new ConvergenceChecker(cluster);
    workload.startOperations();
    faults.startFaults();
    loop.advanceTime(FAULT_PHASE_MILLIS);
    faults.healFaults();
    // Every delayed message arrives, and its effects settle, before convergence is judged.
    loop.advanceTime(Network.MAX_DELAY_MILLIS + 2 * CHECK_INTERVAL_MILLIS);
    awaitConvergence(workload::releaseHolds, checker::findUnfinishedWork);
    awaitConvergence(workload::deleteAllResources, checker::findRemainingResource);
  }

  private void awaitConvergence(Runnable operator, Supplier<Optional<String>> findViolation) {
    long deadlineMillis = loop.getTimeMillis() + CONVERGENCE_TIMEOUT_MILLIS;
    for (Optional<String> violation = findViolation.get();
        violation.isPresent();
        violation = findViolation.get()) {
      if (loop.getTimeMillis() >= deadlineMillis) {
        throw new InvariantViolation(violation.get());
      }
      operator.run();
      loop.advanceTime(CHECK_INTERVAL_MILLIS);
    }
  }

  static List<SimulatedCoordinator> startCoordinators(SimulatedCluster cluster) {
    EventLoop loop = cluster.getLoop();
    SweepPolicy policy =
        new SweepPolicy(drawAge(loop), drawAge(loop), drawAge(loop).plusMillis(10));
    List<SimulatedCoordinator> coordinators =
        Stream.generate(() -> new SimulatedCoordinator(cluster, cluster.createClock(), policy))
            .limit(1 + loop.drawInteger(3))
            .toList();
    coordinators.forEach(SimulatedCoordinator::startProcess);
    return coordinators;
  }

  private static Duration drawAge(EventLoop loop) {
    return loop.drawBoolean(0.6) ? Duration.ZERO : Duration.ofSeconds(2);
  }
}
