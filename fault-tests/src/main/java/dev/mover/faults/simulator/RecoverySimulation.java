package dev.mover.faults.simulator;

import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.recovery.NamespaceReconciler;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * One run in which the namespaces and the directory lose committed entries, as in a rebuild from a
 * lagging survivor or a forced recovery, besides the other faults. {@link RecoveryChecker} has the
 * invariants.
 */
final class RecoverySimulation {
  private static final int FAULT_PHASE_MILLIS = 20_000;
  private static final int CONVERGENCE_TIMEOUT_MILLIS = 60_000;
  private static final int CHECK_INTERVAL_MILLIS = 1_000;
  private static final int ATTEMPT_INTERVAL_MILLIS = 100;

  private final EventLoop loop;
  private final RecoveryChecker checker = new RecoveryChecker(this::getCluster);
  private final SimulatedCluster cluster;

  RecoverySimulation(EventLoop loop) {
    this.loop = loop;
    cluster = new SimulatedCluster(loop, FeatureLevel.CURRENT, checker);
  }

  void runPhases() {
    Workload workload = new Workload(cluster);
    FaultInjector faults = new FaultInjector(cluster, Simulation.startCoordinators(cluster));
    cluster.getNamespaces().forEach(this::startNamespaceLosses);
    startDirectoryLosses();
    workload.startOperations();
    faults.startFaults();
    loop.advanceTime(FAULT_PHASE_MILLIS);
    faults.healFaults();
    loop.advanceTime(Network.MAX_DELAY_MILLIS + 2 * CHECK_INTERVAL_MILLIS);
    long deadlineMillis = loop.getTimeMillis() + CONVERGENCE_TIMEOUT_MILLIS;
    for (Optional<String> violation = findViolation();
        violation.isPresent();
        violation = findViolation()) {
      if (loop.getTimeMillis() >= deadlineMillis) {
        throw new InvariantViolation(violation.get());
      }
      workload.releaseHolds();
      loop.advanceTime(CHECK_INTERVAL_MILLIS);
    }
  }

  private Optional<String> findViolation() {
    return !cluster.isDirectoryServing()
            || cluster.getNamespaces().stream()
                .anyMatch(namespace -> namespace.getLog().isAwaitingSealCheck())
        ? Optional.of("a recovered group does not serve")
        : checker.findUnfinishedWork();
  }

  private void startNamespaceLosses(SimulatedNamespace namespace) {
    namespace
        .getLog()
        .getState()
        .apply(SimulatedDirectoryRecovery.createBackup(cluster.getDirectory()));
    List<NamespaceLog> survivors = new ArrayList<>(List.of(namespace.getLog().createCopy()));
    loop.repeatAction(1_000, this::hasFaults, () -> survivors.add(namespace.getLog().createCopy()));
    loop.repeatAction(1_000, () -> true, () -> reportHistory(namespace));
    repeatLoss(
        () -> {
          int lostCount = Math.min(loop.drawInteger(3), survivors.size() - 1);
          survivors.subList(survivors.size() - lostCount, survivors.size()).clear();
          loop.recordEvent(namespace.getName(), "fault: namespace loses entries", "");
          namespace.recoverFrom(survivors.getLast());
          repeatAttempts(namespace.getLog());
        });
  }

  /** Sends the part of the leader's heartbeat that a recovery changes. */
  private void reportHistory(SimulatedNamespace namespace) {
    NamespaceRecord record =
        cluster.getDirectory().findNamespace(namespace.getName()).orElseThrow();
    long historyNumber = namespace.getLog().getState().getSealCheck().getHistoryNumber();
    if (record.getHistoryNumber() != historyNumber) {
      DirectoryCommand.Builder report = DirectoryCommand.newBuilder();
      report
          .getRegisterNamespaceBuilder()
          .setNamespace(record.getName())
          .addAllMembers(record.getMembersList())
          .setHistoryNumber(historyNumber);
      cluster.applyDirectoryCommand(report.build());
    }
  }

  private void repeatAttempts(NamespaceLog log) {
    loop.scheduleAction(
        loop.drawInteger(2 * ATTEMPT_INTERVAL_MILLIS),
        () -> {
          if (!log.isLost() && !new SimulatedNamespaceRecovery(cluster, log).reconcileCopies()) {
            repeatAttempts(log);
          } else {
            awaitFences(log);
          }
        });
  }

  private void awaitFences(NamespaceLog log) {
    if (log.isLost()) {
      return;
    }
    if (NamespaceReconciler.hasFences(log.getState())) {
      repeatAttempts(log);
    } else {
      loop.scheduleAction(CHECK_INTERVAL_MILLIS, () -> awaitFences(log));
    }
  }

  private void startDirectoryLosses() {
    repeatLoss(
        () -> {
          int lostMillis = loop.drawInteger(4_000);
          loop.recordEvent(
              SimulatedCluster.DIRECTORY, "fault: directory loses entries", lostMillis + " ms");
          cluster.recoverDirectory(loop.getTimeMillis() - lostMillis);
        });
    loop.repeatAction(
        ATTEMPT_INTERVAL_MILLIS,
        () -> true,
        () -> new SimulatedDirectoryRecovery(cluster).continueRecovery());
  }

  private void repeatLoss(Runnable loss) {
    if (loop.drawBoolean(0.6)) {
      loop.repeatAction(4_000 << loop.drawInteger(3), this::hasFaults, loss);
    }
  }

  private SimulatedCluster getCluster() {
    return cluster;
  }

  private boolean hasFaults() {
    return !cluster.getNetwork().isHealed();
  }
}
