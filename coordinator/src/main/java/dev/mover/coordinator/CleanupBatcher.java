package dev.mover.coordinator;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Lists;
import dev.mover.protocol.ExecuteBatchRequest;
import dev.mover.protocol.InspectBatchRequest;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.plan.Reply;
import dev.mover.protocol.plan.Step;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.runtime.concurrent.RequestBatcher;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Combines the concurrent steps that reclaim small old copies into calls, which cost a namespace's
 * leader much less than one call for each copy. Thread-safe.
 */
final class CleanupBatcher {
  private static final Duration INTERVAL = Duration.ofMillis(25);
  private static final int MAX_BATCH_SIZE = 256;

  /** A Reclaim waits for {@code currentNamespace}, which must not delay those of another. */
  private record BatchKey(String namespace, String stepName, String currentNamespace) {}

  private final StorageClient storage;
  private final LoadingCache<BatchKey, RequestBatcher<Step, Optional<Reply>>> batchers =
      CacheBuilder.newBuilder().weakValues().build(CacheLoader.from(this::createBatcher));

  CleanupBatcher(StorageClient storage) {
    this.storage = storage;
  }

  /** Returns empty if {@code step} needs a call of its own. */
  Optional<Reply> trySendStep(Step step) throws IOException {
    if (!(step instanceof Step.NamespaceStep request)
        || !isBatchable(step)
        || !storage.isUpgraded(request.namespace())) {
      return Optional.empty();
    }
    String currentNamespace =
        step instanceof Step.Execute(_, NamespaceCommand command)
            ? command.getReclaim().getCurrent().getNamespace()
            : "";
    return batchers
        .getUnchecked(new BatchKey(request.namespace(), step.getName(), currentNamespace))
        .sendRequest(step);
  }

  private static boolean isBatchable(Step step) {
    return step instanceof Step.Inspect
        || (step instanceof Step.Execute(_, NamespaceCommand command)
            && (command.hasQuarantine() || command.getReclaim().getCurrentIsUpgraded()));
  }

  private RequestBatcher<Step, Optional<Reply>> createBatcher(BatchKey key) {
    return new RequestBatcher<>(
        steps ->
            steps.getFirst() instanceof Step.Inspect
                ? sendInspections(key.namespace(), steps)
                : sendCommands(key.namespace(), steps),
        INTERVAL,
        MAX_BATCH_SIZE);
  }

  private List<Optional<Reply>> sendInspections(String namespace, List<Step> steps)
      throws IOException {
    InspectBatchRequest request =
        InspectBatchRequest.newBuilder()
            .addAllRequests(
                Lists.transform(
                    steps, step -> StepExecutor.createInspection(((Step.Inspect) step).copy())))
            .build();
    return Lists.transform(
        storage.callBulkMethod(namespace, StorageMethods.INSPECT_BATCH, request).getResponsesList(),
        response ->
            response.hasRecord()
                ? Optional.of(new Reply.InspectReply(response))
                : Optional.empty());
  }

  private List<Optional<Reply>> sendCommands(String namespace, List<Step> steps)
      throws IOException {
    ExecuteBatchRequest request =
        ExecuteBatchRequest.newBuilder()
            .addAllCommands(Lists.transform(steps, step -> ((Step.Execute) step).command()))
            .build();
    return Lists.transform(
        storage.callBulkMethod(namespace, StorageMethods.RECLAIM_BATCH, request).getOutcomesList(),
        outcome ->
            outcome.hasResult()
                ? Optional.of(new Reply.CopyReply(outcome.getResult()))
                : Optional.empty());
  }
}
