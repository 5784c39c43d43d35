package dev.mover.coordinator;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.LiveMove;
import dev.mover.protocol.MoveProgress;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.TransferRoundRequest;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.plan.MoveOutcome;
import dev.mover.protocol.plan.MovePolicy;
import dev.mover.protocol.plan.MoveProcedure;
import dev.mover.protocol.plan.Plan;
import dev.mover.protocol.plan.Reply;
import dev.mover.protocol.plan.Step;
import dev.mover.runtime.text.Sizes;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one {@link MoveProcedure} on the calling thread. It waits only after a failure and while the
 * move is held. The procedure is guarded by this object's monitor, which is never held during I/O.
 */
final class MoveDriver {
  private static final Logger LOG = LoggerFactory.getLogger(MoveDriver.class);
  private static final Duration HOLD_INTERVAL = Duration.ofMillis(250);
  private static final long MIN_RETRY_DELAY_MILLIS = 5;
  private static final long MAX_RETRY_DELAY_MILLIS = 1_000;
  private static final long MAX_CUTOVER_RETRY_DELAY_MILLIS = 20;

  private final MoveRecord move;
  private final StepExecutor executor;
  private final MoveObserver observer;
  private final MoveProcedure procedure;
  private final Wakeup wakeup = new Wakeup();
  private final long startedAtMillis = System.currentTimeMillis();
  private final Stopwatch sinceStart = Stopwatch.createStarted();
  private volatile boolean stopRequested;
  private volatile long maxBytesPerSecond;
  private Plan plan = new Plan.Wait("starting");
  private String failure = "";
  private boolean isInterrupted;
  private long retryDelayMillis;

  MoveDriver(MoveRecord move, MovePolicy policy, StepExecutor executor, MoveObserver observer) {
    this.move = move;
    this.executor = executor;
    this.observer = observer;
    this.procedure =
        new MoveProcedure(
            move,
            policy,
            executor.isUpgraded(move.getDestination().getNamespace()),
            startedAtMillis);
  }

  void logStart() {

    LOG.info(
        "move_id={} resource={} resource_id={} epoch={} from={} to={} started",
        move.getId(),
        move.getResourceName(),
        move.getResourceId(),
        move.getDestination().getEpoch(),
        move.getSource().getNamespace(),
        move.getDestination().getNamespace());
  }

  /** Returns true when the move is finished, or false after {@link #requestStop}. */
  boolean runMove() {
    while (true) {
      switch (planNext()) {
        case Plan.Done _ -> {
          LOG.info(
              "move_id={} elapsed_millis={} {}",
              move.getId(),
              sinceStart.elapsed().toMillis(),
              stopRequested ? "stopped" : "ended");
          return !stopRequested;
        }
        case Plan.Wait _ -> wakeup.awaitSignal(HOLD_INTERVAL);
        case Plan.Run(List<Step> steps) -> {
          executeConcurrently(steps);
          Duration delay = computeRetryDelay();
          if (!delay.isZero()) {
            wakeup.awaitSignal(delay);
          }
        }
      }
    }
  }

  /** Delivers a record from the directory, which may carry a release or a cancellation. */
  synchronized void acceptMove(MoveRecord record) {
    if (procedure.acceptMove(record)) {
      isInterrupted |=
          record.getCancelRequested() || record.getSourceLost() || record.getDestinationLost();
      wakeup.sendSignal();
    }
  }

  synchronized void requestRelocation() {
    procedure.requestRelocation();
    wakeup.sendSignal();
  }

  /** A cutover that is making progress finishes first, since writers are waiting for it. */
  void requestStop() {
    stopRequested = true;
    wakeup.sendSignal();
  }

  /** Returns whether the move should plan again without waiting for its transfer. */
  synchronized boolean isInterrupted() {
    return isInterrupted || stopRequested;
  }

  synchronized MoveOutcome getOutcome() {
    return procedure.getOutcome();
  }

  MoveRecord getMove() {
    return move;
  }

  synchronized LiveMove describeMove() {
    MoveProgress progress = procedure.getProgress();
    long elapsedMillis = Math.max(1, sinceStart.elapsed().toMillis());
    String warning = procedure.cannotConverge() ? describeNonConvergence(progress) : "";
    return LiveMove.newBuilder()
        .setCopy(Copies.createId(move.getResourceId(), move.getDestination().getEpoch()))
        .setSourceNamespace(move.getSource().getNamespace())
        .setWaitingFor(
            !warning.isEmpty() ? warning : failure.isEmpty() ? describePlan(progress) : failure)
        .setConvergenceWarning(warning)
        .setInCutover(procedure.isInCutover())
        .setTransferredBytes(progress.getTransferredBytes())
        .setTotalBytes(progress.getTotalBytes())
        .setBytesPerSecond(progress.getTransferredBytes() * 1_000 / elapsedMillis)
        .setWriterLimitBytesPerSecond(progress.getWriterLimitBytesPerSecond())
        .setPauseCount(progress.getPauseCount())
        .setStartedAtMillis(startedAtMillis)
        .build();
  }

  private String describeNonConvergence(MoveProgress progress) {
    long writerLimit = progress.getWriterLimitBytesPerSecond();
    String cause =
        move.getResourceName()
            + " cannot converge: its writers outrun the copy"
            + (writerLimit == 0
                ? ""
                : " although they are limited to " + Sizes.format(writerLimit) + "/s");
    return maxBytesPerSecond == 0
        ? cause + "; stop some of them until it has moved"
        : "%s; raise the drain's limit of %s/s with 'mover drain update %s --max-bandwidth SIZE', or stop some of the writers"
            .formatted(cause, Sizes.format(maxBytesPerSecond), move.getSource().getNamespace());
  }

  private String describePlan(MoveProgress progress) {
    long writerLimit = progress.getWriterLimitBytesPerSecond();
    return switch (plan) {
      case Plan.Done _ -> "";
      case Plan.Wait(String reason) -> reason;
      case Plan.Run(List<Step> steps) ->
          steps.stream().map(StepExecutor::describeStep).collect(Collectors.joining(", "))
              + (writerLimit == 0
                  ? ""
                  : "; writers outrun the copy and are limited to "
                      + Sizes.format(writerLimit)
                      + "/s");
    };
  }

  synchronized Plan planNext() {
    boolean mustContinue =
        procedure.isBlockingWriters() && retryDelayMillis <= MIN_RETRY_DELAY_MILLIS;
    plan = stopRequested && !mustContinue ? new Plan.Done() : procedure.planNext(getTimeMillis());
    return plan;
  }

  private void executeConcurrently(List<Step> steps) {
    List<Thread> threads =
        steps.stream()
            .skip(1)
            .map(step -> Thread.startVirtualThread(() -> executeStep(step)))
            .toList();
    executeStep(steps.getFirst());
    threads.forEach(Uninterruptibles::joinUninterruptibly);
  }

  private void executeStep(Step step) {
    Stopwatch latency = Stopwatch.createStarted();
    Reply reply = executor.executeStep(step, this::createRoundRequest);
    acceptReply(step, reply, latency.elapsed());
  }

  void acceptReply(Step step, Reply reply, Duration latency) {
    observer.recordStep(move.getId(), step, reply, latency);
    synchronized (this) {
      procedure.acceptReply(step, reply, getTimeMillis());
    }
    if (step instanceof Step.UpdateDirectory(DirectoryCommand command) && command.hasAbortMove()) {
      LOG.warn(
          "move_id={} resource={} is aborting: {}",
          move.getId(),
          move.getResourceName(),
          command.getAbortMove().getReason());
    }
  }

  TransferRoundRequest createRoundRequest() {
    TransferRoundRequest request = observer.getBandwidth();
    maxBytesPerSecond = request.getGroupMaxBytesPerSecond();
    return request.toBuilder()
        .setSourceIsUpgraded(executor.isUpgraded(move.getSource().getNamespace()))
        .build();
  }

  private synchronized Duration computeRetryDelay() {
    failure = procedure.getFailure();
    if (failure.isEmpty()) {
      retryDelayMillis = 0;
      return Duration.ZERO;
    }
    if (retryDelayMillis == 0) {
      LOG.info(
          "move_id={} resource={} is retrying: {}", move.getId(), move.getResourceName(), failure);
    }
    long limitMillis =
        procedure.isBlockingWriters() ? MAX_CUTOVER_RETRY_DELAY_MILLIS : MAX_RETRY_DELAY_MILLIS;
    retryDelayMillis = Math.clamp(retryDelayMillis * 2, MIN_RETRY_DELAY_MILLIS, limitMillis);
    return Duration.ofMillis(retryDelayMillis);
  }

  /** Wall time that advances with the monotonic clock, so that a clock step changes no timeout. */
  private long getTimeMillis() {
    return startedAtMillis + sinceStart.elapsed().toMillis();
  }
}
