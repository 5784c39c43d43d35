package dev.mover.coordinator;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.protocol.CommandResult;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryResult;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.TransferRoundResponse;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.plan.Plan;
import dev.mover.protocol.plan.Reply;
import dev.mover.protocol.plan.Step;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/**
 * Runs small moves between two namespaces in lockstep on one thread, so that each step of all of
 * them is one call. Every move keeps its own {@link MoveDriver}, guards and results. One that fails
 * a step, or needs one that the others do not, leaves the batch and continues alone.
 */
final class MoveBatch {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  private record PlannedStep(MoveDriver driver, Step step) {}

  private record TimedReplies(List<Reply> replies, Duration latency) {}

  private final Set<MoveDriver> drivers;
  private final StepExecutor executor;
  private final Consumer<MoveDriver> leaveListener;

  /**
   * {@code leaveListener} receives each of {@code drivers} once, whether or not it has finished.
   */
  MoveBatch(List<MoveDriver> drivers, StepExecutor executor, Consumer<MoveDriver> leaveListener) {
    this.drivers = new LinkedHashSet<>(drivers);
    this.executor = executor;
    this.leaveListener = leaveListener;
  }

  void runSteps() {
    try {
      while (!drivers.isEmpty()) {
        runCalls(planCalls());
      }
    } finally {
      List.copyOf(drivers).forEach(this::removeDriver);
    }
  }

  /** Returns the next steps, grouped by their kind and receiver. */
  private Collection<List<PlannedStep>> planCalls() {
    Map<String, List<PlannedStep>> calls = new HashMap<>();
    for (MoveDriver driver : List.copyOf(drivers)) {
      if (driver.planNext() instanceof Plan.Run(List<Step> steps)
          && steps.stream().allMatch(MoveBatch::isBatchable)) {
        for (Step step : steps) {
          calls
              .computeIfAbsent(StepExecutor.describeStep(step), _ -> new ArrayList<>())
              .add(new PlannedStep(driver, step));
        }
      } else {
        removeDriver(driver);
      }
    }
    return calls.values();
  }

  private void runCalls(Collection<List<PlannedStep>> calls) {
    IdentityHashMap<List<PlannedStep>, CompletableFuture<TimedReplies>> replies =
        new IdentityHashMap<>();
    for (List<PlannedStep> call : calls) {
      replies.put(
          call, CompletableFuture.supplyAsync(() -> sendCall(call), Thread::startVirtualThread));
    }
    Set<MoveDriver> failedDrivers = new LinkedHashSet<>();
    for (List<PlannedStep> call : calls) {
      TimedReplies timed = awaitReplies(call, Objects.requireNonNull(replies.get(call)));
      for (int index = 0; index < call.size(); index++) {
        PlannedStep planned = call.get(index);
        if (drivers.contains(planned.driver())) {
          Reply reply = timed.replies().get(index);
          planned.driver().acceptReply(planned.step(), reply, timed.latency());
          if (!isSuccess(reply)) {
            failedDrivers.add(planned.driver());
          }
        }
      }
    }
    failedDrivers.forEach(this::removeDriver);
  }

  private TimedReplies sendCall(List<PlannedStep> call) {
    Stopwatch latency = Stopwatch.createStarted();
    List<Reply> replies =
        executor.executeBatch(
            Lists.transform(call, PlannedStep::step), call.getFirst().driver()::createRoundRequest);
    return new TimedReplies(replies, latency.elapsed());
  }

  /** A transfer may take long, so a move that is cancelled or stopped meanwhile leaves. */
  private TimedReplies awaitReplies(
      List<PlannedStep> call, CompletableFuture<TimedReplies> replies) {
    while (call.getFirst().step() instanceof Step.TransferRound && !awaitCompletion(replies)) {
      call.stream()
          .map(PlannedStep::driver)
          .filter(MoveDriver::isInterrupted)
          .forEach(this::removeDriver);
      if (drivers.isEmpty()) {
        return new TimedReplies(List.of(), Duration.ZERO);
      }
    }
    return replies.join();
  }

  private static boolean awaitCompletion(Future<?> future) {
    try {
      var _ = Uninterruptibles.getUninterruptibly(future, POLL_INTERVAL);
    } catch (TimeoutException _) {
      return false;
    } catch (ExecutionException _) {
      // The caller takes the failure from the future.
    }
    return true;
  }

  private void removeDriver(MoveDriver driver) {
    if (drivers.remove(driver)) {
      leaveListener.accept(driver);
    }
  }

  /** These are the steps of a move that needs no pause. */
  private static boolean isBatchable(Step step) {
    return switch (step) {
      case Step.Execute(_, NamespaceCommand command) -> Copies.isBatchable(command);
      case Step.UpdateDirectory(DirectoryCommand command) ->
          command.hasCommitMove() || command.hasRecordRetired();
      case Step.TransferRound _ -> true;
      default -> false;
    };
  }

  private static boolean isSuccess(Reply reply) {
    return switch (reply) {
      case Reply.CopyReply(CommandResult result) -> result.getRejection().isEmpty();
      case Reply.DirectoryReply(DirectoryResult result) -> result.getRejection().isEmpty();
      case Reply.TransferReply(TransferRoundResponse response) -> response.getCaughtUp();
      default -> false;
    };
  }
}
