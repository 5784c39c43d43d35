package dev.mover.gateway.routing;

import dev.mover.gateway.routing.AttemptSender.Answer;
import dev.mover.gateway.routing.AttemptSender.Attempt;
import dev.mover.gateway.routing.NamespaceLimiter.Permit;
import dev.mover.protocol.AccessResponse;
import dev.mover.protocol.CommandResult;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.Route;
import dev.mover.protocol.namespace.Copies;
import dev.mover.rpc.GroupClient;
import dev.mover.rpc.NamespaceLocator;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.StorageMethods;
import dev.mover.runtime.Failpoints;
import dev.mover.storage.spi.AccessException;
import dev.mover.storage.spi.AccessException.Reason;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentMap;
import org.jspecify.annotations.Nullable;

/**
 * One client request, replayed until a copy answers it or its hold times out.
 *
 * <p>Storage fences and deduplicates. This class must keep three rules:
 *
 * <ol>
 *   <li>After an attempt that may have been applied, the known version never changes. Storage then
 *       either finds the attempt's receipt or refuses the replay.
 *   <li>After such an attempt, every failure is reported as an unknown outcome, except FENCED:
 *       storage looks for the receipt first, and a fence is never lowered.
 *   <li>A destination is activated only with the version and digest of its sealed source, and
 *       enters the route table only once it has served a request. Until then every request passes
 *       through the source, so each can complete the activation.
 * </ol>
 */
final class RoutedRequest {
  /** The state that the requests of one {@link Router} share. */
  record Context(
      RouteTable routes,
      NamespaceLocator namespaces,
      ConcurrentMap<String, NamespaceLimiter> limitersByNamespace) {}

  private final Context context;
  private final RequestClass requestClass;
  private final String resourceId;
  private final boolean isWrite;
  private final HoldTimer timer;

  private Route route = Route.getDefaultInstance();
  private long knownVersion;
  private boolean mayBeApplied;
  private boolean metCutover;
  private boolean needsStream;
  private int attemptCount;
  private String holdReason = "";

  /** The next attempt follows a failure or a redirect, so it does not queue a second time. */
  private boolean hasPriority;

  /** How far the storage clock is ahead; learned when storage finds a credential expired. */
  private long clockOffsetMillis;

  /** The copy that forwarded this request to {@link #route}, if any. */
  private @Nullable CopyRecord sealedSource;

  RoutedRequest(
      Context context,
      RequestClass requestClass,
      String resourceId,
      boolean isWrite,
      long knownVersion,
      HoldTimer timer) {
    this.context = context;
    this.requestClass = requestClass;
    this.resourceId = resourceId;
    this.isWrite = isWrite;
    this.knownVersion = knownVersion;
    this.timer = timer;
  }

  /** Returns an answer with status OK. The caller closes it. */
  Answer sendUntilAnswered(AttemptSender sender) throws IOException {
    return continueUntilAnswered(sender, null);
  }

  /**
   * Like {@link #sendUntilAnswered}, but never blocks. A request whose first attempt succeeds
   * occupies no thread, even while it is queued; any other continues on a virtual thread.
   *
   * @param sender must not block
   */
  CompletableFuture<Answer> sendAsync(Route cachedRoute, AttemptSender sender) {
    route = cachedRoute;
    CompletableFuture<Answer> result = new CompletableFuture<>();
    if (!context.namespaces().getClient(route.getNamespace()).hasPresumedLeader()
        || Failpoints.isConfigured("gateway.")) {
      continueOnThread(sender, null, result);
      return result;
    }
    CompletableFuture<Answer> first =
        requestPermit().thenCompose(permit -> startAttempt(sender, permit));
    var _ =
        first.whenComplete(
            (answer, failure) -> {
              if (failure == null && answer.isOk()) {
                result.complete(answer);
              } else {
                continueOnThread(sender, first, result);
              }
            });
    return result;
  }

  private void continueOnThread(
      AttemptSender sender,
      @Nullable CompletableFuture<Answer> first,
      CompletableFuture<Answer> result) {
    Thread.startVirtualThread(
        () -> {
          try {
            result.complete(continueUntilAnswered(sender, first));
          } catch (IOException | RuntimeException e) {
            result.completeExceptionally(e);
          }
        });
  }

  private Answer continueUntilAnswered(
      AttemptSender sender, @Nullable CompletableFuture<Answer> first) throws IOException {
    CompletableFuture<Answer> unexamined = first;
    do {
      try {
        if (unexamined == null) {
          refreshRoute();
        }
        CompletableFuture<Answer> sent =
            unexamined == null ? startAttempt(sender, awaitResult(requestPermit())) : unexamined;
        unexamined = null;
        hasPriority = true;
        Answer answer = awaitResult(sent);
        if (answer.isOk()) {
          if (sealedSource != null) {
            context.routes().advanceRoute(resourceId, route);
          }
          return answer;
        }
        answer.close();
        handleRefusal(answer.response());
      } catch (RpcException e) {
        if (e.getStatus() == RpcException.Status.INVALID) {
          throw createFailure(Reason.INVALID, String.valueOf(e.getMessage()));
        }
        holdRequest(
            "namespace " + route.getNamespace() + " is unavailable (" + e.getStatus() + ")");
        if (timer.isExpiredFor(e.getStatus())) {
          break;
        }
      }
    } while (!timer.isExpired());
    throw createFailure(Reason.UNAVAILABLE, "timed out, please retry: " + holdReason);
  }

  int getAttemptCount() {
    return attemptCount;
  }

  /** Returns whether storage has asked for the next attempt as a stream. */
  boolean needsStream() {
    return needsStream;
  }

  boolean hasMetCutover() {
    return metCutover;
  }

  private void refreshRoute() throws AccessException {
    Optional<Route> cached;
    try {
      cached = context.routes().findRoute(resourceId);
    } catch (IOException e) {
      throw createFailure(Reason.UNAVAILABLE, "the directory is unavailable, please retry");
    }
    if (cached.isEmpty()) {
      throw createFailure(Reason.NOT_FOUND, "the resource does not exist");
    }
    if (cached.get().getEpoch() > route.getEpoch()) {
      route = cached.get();
      sealedSource = null;
    }
  }

  private CompletableFuture<Permit> requestPermit() {
    long epoch = route.getEpoch();
    return context
        .limitersByNamespace()
        .computeIfAbsent(route.getNamespace(), _ -> new NamespaceLimiter())
        .requestPermit(
            requestClass,
            resourceId,
            hasPriority,
            cause -> timer.isExpiredFor(cause) || hasRouteAfter(epoch));
  }

  private boolean hasRouteAfter(long epoch) {
    return context
        .routes()
        .findCachedRoute(resourceId)
        .filter(cached -> cached.getEpoch() > epoch)
        .isPresent();
  }

  private CompletableFuture<Answer> startAttempt(AttemptSender sender, Permit permit) {
    CompletableFuture<Answer> answer;
    try {
      answer = sendToLeader(sender);
    } catch (RpcException | RuntimeException e) {
      answer = CompletableFuture.failedFuture(e);
    }
    return answer.whenComplete((_, failure) -> permit.release(unwrapFailure(failure)));
  }

  /** Updates the presumed leader before the result completes, and so before the next attempt. */
  private CompletableFuture<Answer> sendToLeader(AttemptSender sender) throws RpcException {
    GroupClient group = context.namespaces().getClient(route.getNamespace());
    String address = group.getLeaderAddress();
    long storageTimeMillis = System.currentTimeMillis() + clockOffsetMillis;
    attemptCount++;
    long startNanos = System.nanoTime();
    CompletableFuture<Answer> answer;
    try {
      answer =
          sender.sendAttempt(
              new Attempt(group, address, getCopyId(), knownVersion, storageTimeMillis));
    } catch (IOException e) {
      answer = CompletableFuture.failedFuture(e);
    }
    timer.recordAttempt(System.nanoTime() - startNanos);
    return answer.whenComplete(
        (_, failure) -> {
          if (unwrapFailure(failure) instanceof RpcException error) {
            group.reportFailure(address, error);
          }
        });
  }

  private static @Nullable Throwable unwrapFailure(@Nullable Throwable failure) {
    return failure instanceof CompletionException ? failure.getCause() : failure;
  }

  private <T> T awaitResult(CompletableFuture<T> result) throws IOException {
    try {
      return result.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof RpcException failure) {
        mayBeApplied |= isWrite && failure.isOutcomeUnknown();
      }
      if (e.getCause() instanceof IOException failure) {
        throw failure;
      }
      throw e;
    }
  }

  /** Prepares the next attempt, or throws if the refusal is final. */
  private void handleRefusal(AccessResponse response) throws IOException {
    metCutover |=
        response.getRecord().hasSuccessor() || response.getRecord().getState() == CopyState.PAUSED;
    if (response.getTimeMillis() != 0) {
      clockOffsetMillis = response.getTimeMillis() - System.currentTimeMillis();
    }
    switch (response.getStatus()) {
      case MOVED -> {
        sealedSource = response.getRecord();
        route = response.getRecord().getSuccessor();
        holdReason = "the resource is moving to namespace " + route.getNamespace();
      }
      case NOT_ACTIVE -> {
        if (!completeActivation(response.getRecord())) {
          holdRequest("the copy in namespace " + route.getNamespace() + " is not active");
        }
      }
      case RETRY -> {
        needsStream |= response.getNeedsStream();
        hasPriority = false; // Paused resources would otherwise keep the whole window.
        holdRequest(response.getMessage().isEmpty() ? "writes are paused" : response.getMessage());
      }
      case RECEIPT_EVICTED -> {
        holdReason = "storage has evicted the receipts after version " + knownVersion;
        if (mayBeApplied) {
          throw createFailure(Reason.UNKNOWN_OUTCOME, "please retry: " + holdReason);
        }
        knownVersion = response.getRecord().getVersion();
      }
      case FENCED ->
          throw new AccessException(Reason.FENCED, "the attachment or session is not current");
      case CLOSED ->
          throw createFailure(
              Reason.NOT_FOUND,
              "the resource is deleted or closed; see `repo restore` and `volume reopen`");
      case INVALID -> throw createFailure(Reason.INVALID, response.getMessage());
      case OK, STATUS_UNSPECIFIED, UNRECOGNIZED ->
          throw new IOException("unexpected storage status " + response.getStatusValue());
    }
  }

  /** Rolls a sealed move forward, so that clients do not wait for its coordinator. */
  private boolean completeActivation(CopyRecord destination) throws IOException {
    if (sealedSource == null || destination.getState() != CopyState.STAGING) {
      return false;
    }
    NamespaceCommand command = Copies.createActivation(sealedSource);
    Failpoints.reach("gateway.before-activate", resourceId);
    CommandResult result =
        context
            .namespaces()
            .getClient(route.getNamespace())
            .call(StorageMethods.EXECUTE, command, timer.getAttemptTimeout());
    Failpoints.reach("gateway.after-activate", resourceId);
    return result.getRecord().getState() != CopyState.STAGING;
  }

  private void holdRequest(String reason) {
    holdReason = reason;
    timer.waitBeforeRetry();
  }

  private AccessException createFailure(Reason reason, String message) {
    return mayBeApplied
        ? new AccessException(Reason.UNKNOWN_OUTCOME, message + "; the write may have been applied")
        : new AccessException(reason, message);
  }

  private CopyId getCopyId() {
    return CopyId.newBuilder().setResourceId(resourceId).setEpoch(route.getEpoch()).build();
  }
}
