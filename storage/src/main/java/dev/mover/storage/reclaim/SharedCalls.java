package dev.mover.storage.reclaim;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.runtime.failure.Failpoints;
import dev.mover.storage.peer.NamespaceGroup;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

/**
 * A leader's long calls, of which concurrent ones with equal requests share one execution. No
 * result outlives its execution. Thread-safe.
 *
 * @param <Q> a request
 * @param <R> its response
 */
final class SharedCalls<Q, R> {
  private static final Duration LEADERSHIP_CHECK_INTERVAL = Duration.ofMillis(500);

  /** Only waits for other nodes or threads. */
  @FunctionalInterface
  interface Handler<Q, R> {
    R handleRequest(Q request) throws IOException;
  }

  private final NamespaceGroup group;
  private final Handler<Q, R> handler;
  private final Map<Q, CompletableFuture<R>> executions = new ConcurrentHashMap<>();

  SharedCalls(NamespaceGroup group, Handler<Q, R> handler) {
    this.group = group;
    this.handler = handler;
  }

  /**
   * Throws NOT_LEADER soon after a handover, so that the caller's retry finds the members' work
   * still running.
   */
  R awaitResponse(Q request) throws IOException {
    CompletableFuture<R> response = executions.computeIfAbsent(request, this::startExecution);
    Failpoints.reach("storage.awaitSharedCall");
    while (true) {
      try {
        return Objects.requireNonNull(
            Uninterruptibles.getUninterruptibly(response, LEADERSHIP_CHECK_INTERVAL));
      } catch (ExecutionException e) {
        Throwable cause = Objects.requireNonNull(e.getCause());
        Throwables.throwIfUnchecked(cause);
        throw (IOException) cause;
      } catch (TimeoutException _) {
        group.checkLeader();
      }
    }
  }

  private CompletableFuture<R> startExecution(Q request) {
    CompletableFuture<R> response = new CompletableFuture<>();
    Thread.startVirtualThread(
        () -> {
          try {
            response.complete(runHandler(request));
          } catch (IOException | RuntimeException e) {
            response.completeExceptionally(e);
          }
        });
    return response;
  }

  private R runHandler(Q request) throws IOException {
    try {
      return handler.handleRequest(request);
    } finally {
      executions.remove(request);
    }
  }
}
