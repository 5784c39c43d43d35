package dev.mover.coordinator;

import com.google.common.collect.Lists;
import dev.mover.directory.DirectoryClient;
import dev.mover.protocol.CommandResult;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryResult;
import dev.mover.protocol.ExecuteBatchRequest;
import dev.mover.protocol.InspectRequest;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.TransferBatchRequest;
import dev.mover.protocol.TransferRoundRequest;
import dev.mover.protocol.plan.Reply;
import dev.mover.protocol.plan.Step;
import dev.mover.protocol.plan.SweepProcedure;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.runtime.concurrent.RequestBatcher;
import dev.mover.runtime.failure.Failpoints;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends the steps that planners decide. It makes no decision itself. Thread-safe. */
final class StepExecutor {
  /** No writer waits for a batched step: the directory takes no part in a pause. */
  private static final Duration BATCH_INTERVAL = Duration.ofMillis(25);

  private static final int MAX_BATCH_SIZE = 256;

  @FunctionalInterface
  interface StepSender {
    Reply sendStep(Step step) throws IOException;
  }

  private final StorageClient storage;
  private final RequestBatcher<DirectoryCommand, DirectoryResult> directory;
  private final DirectoryClient directoryClient;
  private final CleanupBatcher cleanupBatcher;
  private final String nodeId;

  StepExecutor(StorageClient storage, DirectoryClient directory, String nodeId) {
    this.storage = storage;
    directoryClient = directory;
    this.directory = new RequestBatcher<>(directory::executeAll, BATCH_INTERVAL, MAX_BATCH_SIZE);
    cleanupBatcher = new CleanupBatcher(storage);
    this.nodeId = nodeId;
  }

  Reply executeStep(Step step) {
    return executeStep(step, TransferRoundRequest::getDefaultInstance);
  }

  boolean isUpgraded(String namespace) {
    return storage.isUpgraded(namespace);
  }

  /** {@code roundDefaults} supplies the fields of a TransferRound request that no step has. */
  Reply executeStep(Step step, Supplier<TransferRoundRequest> roundDefaults) {
    return runStep(step, _ -> sendStep(step, roundDefaults));
  }

  /** Like {@link #executeStep}, for the cleanup of a small copy, which may share its call. */
  Reply executeSharedStep(Step step) {
    return runStep(
        step,
        _ -> {
          Optional<Reply> reply = cleanupBatcher.trySendStep(step);
          return reply.isPresent()
              ? reply.get()
              : sendStep(step, TransferRoundRequest::getDefaultInstance);
        });
  }

  static InspectRequest createInspection(CopyId copy) {
    return InspectRequest.newBuilder()
        .setCopy(copy)
        .setDepth(InspectRequest.Depth.CONTENT)
        .setAcceptsWalkResults(true)
        .build();
  }

  private static Reply runStep(Step step, StepSender sender) {
    String name = step.getName();
    try {
      Failpoints.reach("coordinator.before." + name, getResourceId(step));
      Reply reply = sender.sendStep(step);
      Failpoints.reach("coordinator.after." + name, getResourceId(step));
      return reply;
    } catch (IOException e) {
      return createFailure(step, e.getMessage());
    }
  }

  /** Sends {@code steps}, which have one name and one receiver, in one call. */
  List<Reply> executeBatch(List<Step> steps, Supplier<TransferRoundRequest> roundDefaults) {
    String name = steps.getFirst().getName();
    try {
      reachFailpoints("coordinator.before." + name, steps);
      List<Reply> replies = sendBatch(steps, roundDefaults);
      reachFailpoints("coordinator.after." + name, steps);
      return replies;
    } catch (IOException e) {
      return Collections.nCopies(steps.size(), createFailure(steps.getFirst(), e.getMessage()));
    }
  }

  /** Sends the steps of {@code procedure} until it has none. */
  static void runProcedure(SweepProcedure procedure, StepSender sender) throws IOException {
    Optional<Step> step = procedure.planNext(System.currentTimeMillis());
    while (step.isPresent()) {
      procedure.acceptReply(step.get(), sender.sendStep(step.get()));
      step = procedure.planNext(System.currentTimeMillis());
    }
  }

  /** Returns a text such as {@code Seal in ns-1}. */
  static String describeStep(Step step) {
    return step.getName()
        + " in "
        + (step instanceof Step.NamespaceStep request ? request.namespace() : "the directory");
  }

  /** Returns an empty string for a directory step. */
  private static String getResourceId(Step step) {
    return switch (step) {
      case Step.Execute execute -> execute.command().getCopy().getResourceId();
      case Step.ReadCopy(_, CopyId copy) -> copy.getResourceId();
      case Step.TransferRound(_, CopyId copy) -> copy.getResourceId();
      case Step.AppendRemainder(_, CopyId copy, _) -> copy.getResourceId();
      case Step.Inspect(_, CopyId copy) -> copy.getResourceId();
      case Step.UpdateDirectory _ -> "";
    };
  }

  private Reply sendStep(Step step, Supplier<TransferRoundRequest> roundDefaults)
      throws IOException {
    return switch (step) {
      case Step.Execute(String namespace, NamespaceCommand command) ->
          new Reply.CopyReply(sendCommand(namespace, command));
      case Step.ReadCopy(String namespace, CopyId copy) -> {
        CopyRecord record = storage.readCopies(namespace, List.of(copy)).getFirst();
        yield new Reply.CopyReply(CommandResult.newBuilder().setRecord(record).build());
      }
      case Step.TransferRound(String namespace, CopyId copy) ->
          sendRound(
              namespace,
              roundDefaults.get().toBuilder().setCopy(copy),
              StorageClient.FAILOVER_TIMEOUT);
      case Step.AppendRemainder(String namespace, CopyId copy, long timeoutMillis) ->
          sendRound(
              namespace,
              roundDefaults.get().toBuilder().setCopy(copy).setAppendOnly(true),
              Duration.ofMillis(timeoutMillis));
      case Step.Inspect(String namespace, CopyId copy) ->
          new Reply.InspectReply(
              storage.callBulkMethod(namespace, StorageMethods.INSPECT, createInspection(copy)));
      case Step.UpdateDirectory(DirectoryCommand command) ->
          new Reply.DirectoryReply(directory.sendRequest(addActor(command)));
    };
  }

  private List<Reply> sendBatch(List<Step> steps, Supplier<TransferRoundRequest> roundDefaults)
      throws IOException {
    return switch (steps.getFirst()) {
      case Step.Execute(String namespace, _) -> sendCommands(namespace, steps);
      case Step.TransferRound(String namespace, _) -> {
        TransferBatchRequest request =
            TransferBatchRequest.newBuilder()
                .addAllCopies(Lists.transform(steps, step -> ((Step.TransferRound) step).copy()))
                .setRound(roundDefaults.get())
                .build();
        yield Lists.transform(
            storage
                .callBulkMethod(namespace, StorageMethods.TRANSFER_BATCH, request)
                .getRoundsList(),
            Reply.TransferReply::new);
      }
      case Step.UpdateDirectory _ ->
          Lists.transform(
              directoryClient.executeAll(
                  Lists.transform(
                      steps, step -> addActor(((Step.UpdateDirectory) step).command()))),
              Reply.DirectoryReply::new);
      default -> throw new IllegalArgumentException(steps.getFirst().getName() + " has no batch");
    };
  }

  private List<Reply> sendCommands(String namespace, List<Step> steps) throws IOException {
    ExecuteBatchRequest request =
        ExecuteBatchRequest.newBuilder()
            .addAllCommands(Lists.transform(steps, step -> ((Step.Execute) step).command()))
            .build();
    return Lists.transform(
        storage
            .callLeader(
                namespace, StorageMethods.EXECUTE_BATCH, request, StorageClient.FAILOVER_TIMEOUT)
            .getOutcomesList(),
        outcome ->
            outcome.hasResult()
                ? new Reply.CopyReply(outcome.getResult())
                : createFailure(steps.getFirst(), outcome.getFailure()));
  }

  private DirectoryCommand addActor(DirectoryCommand command) {
    return command.toBuilder().setActor(nodeId).build();
  }

  private static Reply createFailure(Step step, @Nullable String reason) {
    return new Reply.Failure(describeStep(step) + " failed: " + reason);
  }

  private static void reachFailpoints(String name, List<Step> steps) throws IOException {
    for (Step step : steps) {
      Failpoints.reach(name, getResourceId(step));
    }
  }

  private CommandResult sendCommand(String namespace, NamespaceCommand command) throws IOException {
    // Reclaim recomputes the digest of every replica from its files.
    return command.hasReclaim()
        ? storage.callBulkMethod(namespace, StorageMethods.EXECUTE, command)
        : storage.callLeader(
            namespace, StorageMethods.EXECUTE, command, StorageClient.FAILOVER_TIMEOUT);
  }

  private Reply sendRound(String namespace, TransferRoundRequest.Builder request, Duration timeout)
      throws IOException {
    return new Reply.TransferReply(
        storage.callLeader(namespace, StorageMethods.TRANSFER_ROUND, request.build(), timeout));
  }
}
