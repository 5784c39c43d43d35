package dev.mover.gateway.routing;

import java.time.Duration;
import com.google.common.collect.Comparators;
import dev.mover.gateway.routing.AttemptSender.Answer;
import dev.mover.gateway.routing.AttemptSender.Attempt;
import dev.mover.gateway.routing.NamespaceLimiter.Permit;
import dev.mover.gateway.trace.CallTrace;
import dev.mover.gateway.trace.RequestTrace;
import dev.mover.protocol.AccessResponse;
import dev.mover.protocol.CommandResult;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.Route;
import dev.mover.protocol.routing.FailureReason;
import dev.mover.protocol.routing.ReplayProcedure;
import dev.mover.protocol.routing.ReplayProcedure.Action;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.client.GroupClient;
import dev.mover.rpc.client.LeaderWatch;
import dev.mover.rpc.connection.Cancellation;
import dev.mover.rpc.service.NamespaceLocator;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.runtime.failure.Failpoints;
import dev.mover.storage.spi.AccessException;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentMap;
import org.jspecify.annotations.Nullable;

/**
 * Performs the actions of one {@link ReplayProcedure} until a copy answers or the hold times out.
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
  private final CallTrace trace;
  private final ReplayProcedure procedure;

  private boolean needsStream;
  private int attemptCount;
  private boolean hasIncompleteBody;
  private @Nullable GroupClient attemptGroup;
  private Cancellation attemptCancellation = new Cancellation();

  /** The next attempt follows a failure or a redirect, so it does not queue a second time. */
  private boolean hasPriority;

  /** How far the storage clock is ahead; learned when storage finds a credential expired. */
  private long clockOffsetMillis;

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
    this.procedure = new ReplayProcedure(knownVersion);
    this.timer = timer;
    trace = new CallTrace(resourceId, isWrite);
  }

  /** Returns an answer with status OK. The caller closes it. */
  Answer sendUntilAnswered(AttemptSender sender) throws IOException {
    try {
      return continueUntilAnswered(sender, null);
    } finally {
      trace.finishCall();
    }
  }

  /**
   * Like {@link #sendUntilAnswered}, but never blocks. A request whose first attempt succeeds
   * occupies no thread, even while it is queued; any other continues on a virtual thread.
   *
   * @param sender must not block
   */
  CompletableFuture<Answer> sendAsync(Route cachedRoute, AttemptSender sender) {
    procedure.acceptCachedRoute(cachedRoute);
    CompletableFuture<Answer> result = new CompletableFuture<>();
    if (!getGroupClient().hasPresumedLeader()) {
      continueOnThread(sender, null, result);
      return result;
    }
    CompletableFuture<Answer> first =
        requestPermit().thenCompose(permit -> startAttempt(sender, permit));
    var _ =
        first.whenComplete(
            (answer, failure) -> {
              if (failure == null && answer.isOk()) {
                trace.finishCall();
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
            Answer answer = continueUntilAnswered(sender, first);
            trace.finishCall();
            result.complete(answer);
          } catch (IOException | RuntimeException e) {
            trace.finishCall();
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
if (isWrite && hasMetCutover()) dev.mover.runtime.Trace.add(resourceId, "g.ok");
          procedure
              .acceptSuccess()
              .ifPresent(route -> context.routes().advanceRoute(resourceId, route));
          return answer;
        }
        answer.close();
        handleRefusal(answer.response());
      } catch (RpcException e) {
dev.mover.runtime.Trace.add(resourceId, "g." + e.getStatus());
        if (e.getStatus() == RpcException.Status.INVALID) {
          throw createFailure(FailureReason.INVALID, String.valueOf(e.getMessage()));
        }
        performAction(procedure.acceptUnavailability(e.getStatus().name()));
        if (timer.isExpiredFor(e.getStatus())) {
          break;
        }
      }
    } while (!timer.isExpired());
    throw toException(procedure.createTimeoutFailure());
  }

  /** Records that the current attempt has failed before its body ended, so it cannot be applied. */
  void recordIncompleteBody() {
    hasIncompleteBody = true;
  }

  /** Takes {@link AccessResponse#getKnownVersion} of a report of progress. */
  void raiseKnownVersion(long version) {
    if (version > 0) {
      procedure.raiseKnownVersion(version);
    }
  }

  int getAttemptCount() {
    return attemptCount;
  }

  /** Returns whether storage has asked for the next attempt as a stream. */
  boolean needsStream() {
    return needsStream;
  }

  /** See {@link ReplayProcedure#probesSpace}. */
  boolean probesSpace() {
    return procedure.probesSpace();
  }

  boolean hasMetCutover() {
    return procedure.hasMetCutover();
  }

  private void refreshRoute() throws AccessException {
    Optional<Route> cached;
    try {
      cached = context.routes().findRoute(resourceId);
    } catch (IOException e) {
      throw createFailure(FailureReason.UNAVAILABLE, "the directory is unavailable, please retry");
    }
    if (cached.isEmpty()) {
      throw createFailure(FailureReason.NOT_FOUND, "the resource does not exist");
    }
    procedure.acceptCachedRoute(cached.get());
  }

  private CompletableFuture<Permit> requestPermit() {
    long epoch = procedure.getRoute().getEpoch();
    trace.enterPhase(RequestTrace.Phase.QUEUE);
    return context
        .limitersByNamespace()
        .computeIfAbsent(procedure.getRoute().getNamespace(), _ -> new NamespaceLimiter())
        .requestPermit(
            requestClass,
            resourceId,
            hasPriority,
            cause -> timer.isExpiredFor(cause) || isRouteOutdated(epoch));
  }

  /** Returns whether the resource has a later route than {@code epoch}, or has been removed. */
  private boolean isRouteOutdated(long epoch) {
    return context
        .routes()
        .findCachedRoute(resourceId)
        .map(cached -> cached.getEpoch() > epoch)
        .orElse(true);
  }

  private CompletableFuture<Answer> startAttempt(AttemptSender sender, Permit permit) {
    attemptCancellation = new Cancellation();
    CompletableFuture<Answer> answer;
    try {
      answer = sendToLeader(sender);
    } catch (RpcException | RuntimeException e) {
      answer = CompletableFuture.failedFuture(e);
    }
    return answer.whenComplete(
        (_, failure) ->
            // An attempt is cancelled only for another leader, which needs no probe.
            permit.release(attemptCancellation.isCancelled() ? null : unwrapFailure(failure)));
  }

  /** Updates the presumed leader before the result completes, and so before the next attempt. */
  private CompletableFuture<Answer> sendToLeader(AttemptSender sender) throws RpcException {
    String namespace = procedure.getRoute().getNamespace();
    if (context.namespaces().isDeclaredLost(namespace)) {
      // Members that are cut off from the directory would still acknowledge the request.
      throw new RpcException(
          RpcException.Status.LOST, "namespace " + namespace + " is declared lost");
    }
    GroupClient group = getGroupClient();
    attemptGroup = group;
    String address = group.getLeaderAddress();
    long storageTimeMillis = System.currentTimeMillis() + clockOffsetMillis;
dev.mover.runtime.Trace.add(resourceId, "g.send");
    attemptCount++;
    trace.beginAttempt(namespace, address);
    hasIncompleteBody = false;
    long startNanos = System.nanoTime();
    LeaderWatch.Attempt watched = group.startAttempt(address);
    attemptCancellation = watched.getCancellation();
    CompletableFuture<Answer> answer;
    try {
      answer =
          sender.sendAttempt(
              new Attempt(
                  group,
                  address,
                  watched.getCancellation(),
                  getCopyId(),
                  procedure.getKnownVersion(),
                  storageTimeMillis));
    } catch (IOException e) {
      answer = CompletableFuture.failedFuture(e);
    } catch (RuntimeException e) {
      watched.finish(/* hasSucceeded= */ false);
      throw e;
    }
    timer.recordAttempt(System.nanoTime() - startNanos);
    return answer
        .whenComplete(
            (_, failure) -> {
              watched.finish(failure == null);
              if (unwrapFailure(failure) instanceof RpcException error) {
                group.reportFailure(address, error);
              }
            })
        .thenApply(
            received -> {
              try {
                checkNamespaceInUse();
                return received;
              } catch (RpcException e) {
                received.close();
                throw new CompletionException(e);
              }
            });
  }

  /**
   * Throws, with an unknown outcome, if the namespace of the last attempt is declared lost or has
   * another incarnation by now. The gateway confirms a loss without waiting for its attempts, so
   * nothing that it receives afterwards may reach a client.
   */
  @SuppressWarnings("ReferenceEquality")
  void checkNamespaceInUse() throws RpcException {
    String namespace = procedure.getRoute().getNamespace();
    if (context.namespaces().isDeclaredLost(namespace) || getGroupClient() != attemptGroup) {
      throw new RpcException(
          RpcException.Status.DISCONNECTED,
          "namespace " + namespace + " was declared lost during the request");
    }
  }

  private static @Nullable Throwable unwrapFailure(@Nullable Throwable failure) {
    return failure instanceof CompletionException ? failure.getCause() : failure;
  }

  private <T> T awaitResult(CompletableFuture<T> result) throws IOException {
    try {
      return result.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof RpcException failure
          && isWrite
          && !hasIncompleteBody
          && failure.isOutcomeUnknown()) {
        procedure.recordUnknownOutcome();
      }
      if (e.getCause() instanceof IOException failure) {
        throw failure;
      }
      throw e;
    }
  }

  /** Prepares the next attempt, or throws if the refusal is final. */
  private void handleRefusal(AccessResponse response) throws IOException {
if (isWrite && response.getRecord().hasSuccessor()) dev.mover.runtime.Trace.begin(resourceId, "g.moved"); else if (isWrite) dev.mover.runtime.Trace.add(resourceId, "g." + response.getStatus());
    if (response.getTimeMillis() != 0) {
      clockOffsetMillis = response.getTimeMillis() - System.currentTimeMillis();
    }
    if (response.getStatus() == AccessResponse.Status.RETRY) {
      needsStream |= response.getNeedsStream();
      hasPriority = false; // Paused resources would otherwise keep the whole window.
    }
    performAction(procedure.acceptRefusal(response));
  }

  private void performAction(Action action) throws IOException {
    trace.enterPhase(RequestTrace.Phase.HOLD);
    switch (action) {
      case Action.Replay _ -> {}
      case Action.Hold _ -> timer.waitBeforeRetry();
      case Action.Activate(NamespaceCommand command) -> {
        Failpoints.reach("gateway.before-activate", resourceId);
        // The call repeats its attempts without reading the route, which a recovery may change.
        Duration timeout = Comparators.min(timer.getAttemptTimeout(), GroupClient.FAILOVER_TIMEOUT);
        CommandResult result = getGroupClient().call(StorageMethods.EXECUTE, command, timeout);
        Failpoints.reach("gateway.after-activate", resourceId);
        performAction(procedure.acceptActivation(result));
      }
      case Action.Fail failure -> throw toException(failure);
    }
  }

  private AccessException createFailure(FailureReason reason, String message) {
    return toException(procedure.createFailure(reason, message));
  }

  private static AccessException toException(Action.Fail failure) {
    return new AccessException(failure.reason(), failure.message());
  }

  private GroupClient getGroupClient() {
    return context.namespaces().getClient(procedure.getRoute().getNamespace());
  }

  /** Returns the copy of the latest attempt. */
  CopyId getCopyId() {
    return CopyId.newBuilder()
        .setResourceId(resourceId)
        .setEpoch(procedure.getRoute().getEpoch())
        .build();
  }
}
