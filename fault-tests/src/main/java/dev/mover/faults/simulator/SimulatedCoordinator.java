package dev.mover.faults.simulator;

import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryPage;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.Route;
import dev.mover.protocol.plan.ClusterHealth;
import dev.mover.protocol.plan.DrainScheduler;
import dev.mover.protocol.plan.DrainScheduler.Candidate;
import dev.mover.protocol.plan.MovePolicy;
import dev.mover.protocol.plan.MoveProcedure;
import dev.mover.protocol.plan.Plan;
import dev.mover.protocol.plan.Reply;
import dev.mover.protocol.plan.Step;
import dev.mover.protocol.plan.SweepPolicy;
import dev.mover.protocol.plan.SweepProcedure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * One coordinator process around the production planners. It drives every move and every drain, so
 * any two coordinators race with each other, and its sweeps overlap.
 */
final class SimulatedCoordinator {
  private static final MovePolicy MOVE_POLICY =
      new MovePolicy(Duration.ofMillis(150), SimulatedNamespace.MAX_PAUSE, Duration.ofSeconds(3));
  private static final int RETRY_DELAY_MILLIS = 50;
  private static final int HOLD_INTERVAL_MILLIS = 250;

  private final SimulatedCluster cluster;
  private final EventLoop loop;
  private final SkewedClock clock;
  private final SweepPolicy sweepPolicy;
  private final Map<String, MoveProcedure> movesById = new HashMap<>();
  private final Map<String, DrainScheduler> schedulersByDrainId = new HashMap<>();
  private boolean crashed;
  private long frozenUntilMillis;

  SimulatedCoordinator(SimulatedCluster cluster, SkewedClock clock, SweepPolicy sweepPolicy) {
    this.cluster = cluster;
    this.loop = cluster.getLoop();
    this.clock = clock;
    this.sweepPolicy = sweepPolicy;
  }

  void startProcess() {
    loop.repeatAction(300, () -> !crashed, this::dispatchMoves);
    loop.repeatAction(500, () -> !crashed, this::dispatchDrains);
    loop.repeatAction(loop.drawElement(List.of(200, 1_000)), () -> !crashed, this::startSweep);
  }

  /** Loses all memory. Messages in flight still arrive. Returns the process that replaces it. */
  SimulatedCoordinator crashProcess() {
    crashed = true;
    return new SimulatedCoordinator(cluster, clock, sweepPolicy);
  }

  /** Stops each move and sweep between its next decision and the sending of that step. */
  void freezeProcess(int durationMillis) {
    frozenUntilMillis = loop.getTimeMillis() + durationMillis;
  }

  private void dispatchMoves() {
    Set<String> finishedIds = new TreeSet<>(movesById.keySet());
    sendQuery(
        Queries.UNFINISHED_MOVES,
        page -> {
          page.getMovesList().forEach(move -> finishedIds.remove(move.getId()));
          finishedIds.forEach(this::finishMove);
          page.getMovesList().forEach(this::driveMove);
        });
  }

  private void driveMove(MoveRecord move) {
    MoveProcedure running = movesById.get(move.getId());
    if (running != null) {
      running.acceptMove(move);
      return;
    }
    MoveProcedure procedure =
        new MoveProcedure(
            move,
            MOVE_POLICY,
            /* allowsRemainder= */ cluster.getLoop().drawBoolean(0.9),
            clock.getTimeMillis());
    movesById.put(move.getId(), procedure);
    if (!move.getDrainId().isEmpty()) {
      getScheduler(move.getDrainId()).adoptMove(move);
    }
    advanceMove(move.getId(), procedure);
  }

  private void advanceMove(String moveId, MoveProcedure procedure) {
    if (crashed || !procedure.equals(movesById.get(moveId))) {
      return;
    }
    Runnable continuation = () -> advanceMove(moveId, procedure);
    switch (procedure.planNext(clock.getTimeMillis())) {
      case Plan.Done _ -> finishMove(moveId);
      case Plan.Wait _ -> loop.scheduleAction(HOLD_INTERVAL_MILLIS, continuation);
      case Plan.Run(List<Step> steps) -> {
        AtomicInteger pendingCount = new AtomicInteger(steps.size());
        for (Step step : steps) {
          sendStep(
              step,
              reply -> {
                procedure.acceptReply(step, reply, clock.getTimeMillis());
                if (pendingCount.decrementAndGet() == 0) {
                  loop.scheduleAction(
                      procedure.getFailure().isEmpty() ? 0 : RETRY_DELAY_MILLIS, continuation);
                }
              });
        }
      }
    }
  }

  private void finishMove(String moveId) {
    movesById.remove(moveId);
    schedulersByDrainId.values().forEach(scheduler -> scheduler.finishMove(moveId));
  }

  private void dispatchDrains() {
    sendQuery(
        Queries.DRAINS,
        page ->
            page.getDrainsList().stream()
                .filter(drain -> drain.getState() == DrainRecord.State.RUNNING)
                .forEach(this::advanceDrain));
  }

  private void advanceDrain(DrainRecord drain) {
    DrainScheduler scheduler = getScheduler(drain.getId());
    sendQuery(
        DirectoryQuery.newBuilder().setDrainCandidates(drain.getNamespace()).build(),
        page -> {
          if (!scheduler.hasCandidates()) {
            scheduler.replaceCandidates(
                page.getResourcesList().stream()
                    .map(
                        resource ->
                            new Candidate(
                                resource.getId(),
                                resource.getRoute().getEpoch(),
                                1,
                                resource.getName()))
                    .toList());
          }
          sendQuery(Queries.NAMESPACES, table -> beginMoves(drain, table.getNamespacesList()));
        });
  }

  private void beginMoves(DrainRecord drain, List<NamespaceRecord> records) {
    DrainScheduler scheduler = getScheduler(drain.getId());
    // A slow start would only reduce the number of concurrent moves that a run explores.
    scheduler.advanceTime(Duration.ofMinutes(1));
    NamespaceStatus.Builder status =
        NamespaceStatus.newBuilder().setAvailable(true).setFreeBytes(1_000);
    List<NamespaceStatus> namespaces =
        records.stream().map(record -> status.setRecord(record).build()).toList();
    while (true) {
      List<DirectoryCommand> run = scheduler.planRun(drain, namespaces, loop::generateId);
      if (run.isEmpty()) {
        return;
      }
      for (DirectoryCommand command : run) {
        sendStep(
            new Step.UpdateDirectory(command),
            reply -> scheduler.acceptReply(command, reply).ifPresent(this::driveMove));
      }
    }
  }

  private DrainScheduler getScheduler(String drainId) {
    return schedulersByDrainId.computeIfAbsent(drainId, _ -> new DrainScheduler());
  }

  /** Finds candidates as the production sweep does: in the directory's indexes and in listings. */
  private void startSweep() {
    for (DirectoryQuery.Subset subset : SweepProcedure.CANDIDATE_SUBSETS) {
      sweepResources(Queries.listSubset(subset), Map.of());
    }
    for (SimulatedNamespace namespace : cluster.getNamespaces()) {
      for (CopyRecord copy : namespace.getLog().listRecords(SweepProcedure::isCandidate)) {
        Route route =
            Route.newBuilder()
                .setNamespace(namespace.getName())
                .setEpoch(copy.getId().getEpoch())
                .build();
        sweepResources(Queries.findById(copy.getId().getResourceId()), Map.of(route, copy));
      }
    }
  }

  private void sweepResources(DirectoryQuery query, Map<Route, CopyRecord> records) {
    sendQuery(
        query,
        page -> {
          for (ResourceRecord resource : page.getResourcesList()) {
            advanceSweep(
                new SweepProcedure(
                    resource, records, sweepPolicy, createHealth(), /* dryRun= */ false));
          }
        });
  }

  /** Returns a health that postpones nothing, and has each namespace's feature level. */
  private ClusterHealth createHealth() {
    List<NamespaceStatus> statuses = new ArrayList<>();
    for (SimulatedNamespace namespace : cluster.getNamespaces()) {
      NamespaceStatus.Builder status = NamespaceStatus.newBuilder().setAvailable(true);
      status.getRecordBuilder().setName(namespace.getName());
      status.addReportsBuilder().getBackupBuilder().setFeatureLevel(cluster.getFeatureLevel());
      statuses.add(status.build());
    }
    return new ClusterHealth(statuses);
  }

  private void advanceSweep(SweepProcedure procedure) {
    procedure
        .planNext(clock.getTimeMillis())
        .ifPresent(
            step ->
                sendStep(
                    step,
                    reply -> {
                      procedure.acceptReply(step, reply);
                      advanceSweep(procedure);
                    }));
  }

  private void sendStep(Step step, Consumer<Reply> onReply) {
    loop.scheduleAction(
        Math.max(0, frozenUntilMillis - loop.getTimeMillis()),
        () ->
            cluster.sendStep(
                step,
                reply -> {
                  if (!crashed) {
                    onReply.accept(reply);
                  } else if (isAccepted(reply)) {
                    loop.recordEvent("coordinator", "crash after " + step.getName(), "");
                  }
                }));
  }

  private static boolean isAccepted(Reply reply) {
    return switch (reply) {
      case Reply.CopyReply copy -> copy.result().getRejection().isEmpty();
      case Reply.DirectoryReply directory -> directory.result().getRejection().isEmpty();
      case Reply.TransferReply round -> round.response().getFailure().isEmpty();
      case Reply.InspectReply _ -> true;
      case Reply.Failure _ -> false;
    };
  }

  private void sendQuery(DirectoryQuery query, Consumer<DirectoryPage> onReply) {
    cluster.sendQuery(
        query,
        page -> {
          if (!crashed) {
            onReply.accept(page);
          }
        });
  }
}
