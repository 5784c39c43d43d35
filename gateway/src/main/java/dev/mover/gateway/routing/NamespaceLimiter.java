package dev.mover.gateway.routing;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.RpcException.Status;
import dev.mover.rpc.server.FairQueue;
import dev.mover.runtime.failure.ThreadFailures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the attempts that a gateway has in flight to one namespace. The other requests queue here,
 * so the load on the namespace does not grow with their number. Thread-safe; no method blocks.
 *
 * <p>Each {@link RequestClass} has a window, which halves on OVERLOADED and grows by one per window
 * of answers. The namespace is unavailable from a failed attempt during which it answered no other
 * until its next answer. Meanwhile one request per {@link #PROBE_INTERVAL} is sent.
 *
 * <p>The limits on requests in progress of the git, API and NBD services bound the queues.
 */
final class NamespaceLimiter {
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(20);
  private static final Duration SPACE_PROBE_INTERVAL = Duration.ofMillis(2);
  private static final Duration TICK = Duration.ofMillis(10);
  private static final int TICKS_PER_CANCELLATION_CHECK = 8;
  private static final int MIN_WINDOW_SIZE = 4;

  private static final class Window {
    final FairQueue<Permit> queue;
    final int maxSize;
    double size;
    long decreaseCount;

    Window(RequestClass requestClass) {
      queue = new FairQueue<>(requestClass.maxAttemptsPerResource);
      maxSize = requestClass.maxWindowSize;
      size = maxSize;
    }

    boolean canGrant() {
      return queue.hasReadyItem() && queue.getRunningCount() < (int) size;
    }
  }

  /** The right to send one attempt. */
  final class Permit {
    private final Window window;
    private final String resourceId;
    private final Predicate<Status> shouldCancel;
    private final CompletableFuture<Permit> result = new CompletableFuture<>();
    private boolean isQueued = true;
    private long answerCountAtGrant;
    private long decreaseCountAtGrant;

    private Permit(Window window, String resourceId, Predicate<Status> shouldCancel) {
      this.window = window;
      this.resourceId = resourceId;
      this.shouldCancel = shouldCancel;
    }

    /** Must be called once. {@code failure} is null if the namespace answered the attempt. */
    void release(@Nullable Throwable failure) {
      completePermits(finishAttempt(this, failure));
    }
  }

  // The monitor guards these fields, each Window and each Permit. No future is completed under it.
  private final Map<RequestClass, Window> windowsByClass =
      Maps.toMap(EnumSet.allOf(RequestClass.class), Window::new);
  private final List<Window> windows = List.copyOf(windowsByClass.values());
  private boolean isAvailable = true;
  private boolean isTimerRunning;
  private long answerCount;
  private long nextProbeNanos = System.nanoTime();
  private long nextSpaceProbeNanos = System.nanoTime();
  private int probeWindowIndex;

  /** Returns true once per {@link #SPACE_PROBE_INTERVAL}, for the writes that wait for space. */
  synchronized boolean tryStartSpaceProbe(long nowNanos) {
    if (nowNanos - nextSpaceProbeNanos < 0) {
      return false;
    }
    nextSpaceProbeNanos = nowNanos + SPACE_PROBE_INTERVAL.toNanos();
    return true;
  }

  /**
   * Queues a request for a permit. Actions that depend on the result must not block.
   *
   * @param hasPriority puts the request at the head of its queue
   * @param shouldCancel is polled with the cause of the wait, OVERLOADED or UNAVAILABLE, and must
   *     not block. If it returns true, the result fails with an {@link RpcException} of that status
   */
  CompletableFuture<Permit> requestPermit(
      RequestClass requestClass,
      String resourceId,
      boolean hasPriority,
      Predicate<Status> shouldCancel) {
    Permit permit =
        new Permit(
            Objects.requireNonNull(windowsByClass.get(requestClass)), resourceId, shouldCancel);
    completePermits(enqueuePermit(permit, hasPriority));
    return permit.result;
  }

  private synchronized List<Permit> enqueuePermit(Permit permit, boolean hasPriority) {
    if (hasPriority) {
      permit.window.queue.addFirst(permit.resourceId, permit);
    } else {
      permit.window.queue.addLast(permit.resourceId, permit);
    }
    List<Permit> granted = grantPermits();
    if (permit.isQueued && !isTimerRunning) {
      isTimerRunning = true;
      Thread.startVirtualThread(ThreadFailures.wrapCriticalTask(this::runTimer));
    }
    return granted;
  }

  private synchronized List<Permit> finishAttempt(Permit permit, @Nullable Throwable failure) {
    Window window = permit.window;
    if (failure == null) {
      answerCount++;
      isAvailable = true;
      window.size = Math.min(window.size + 1 / window.size, window.maxSize);
    } else if (failure instanceof RpcException error && error.getStatus() != Status.INVALID) {
      isAvailable &= answerCount != permit.answerCountAtGrant;
      if (error.getStatus() == Status.OVERLOADED
          && window.decreaseCount == permit.decreaseCountAtGrant) {
        window.decreaseCount++;
        window.size = Math.max(window.queue.getRunningCount() / 2, MIN_WINDOW_SIZE);
      }
    }
    window.queue.finishItem(permit.resourceId);
    return grantPermits();
  }

  private synchronized List<Permit> grantPermits() {
    if (!isAvailable) {
      return System.nanoTime() - nextProbeNanos < 0 ? List.of() : grantProbe();
    }
    List<Permit> granted = new ArrayList<>(0);
    for (Window window : windows) {
      while (window.canGrant()) {
        Permit permit = window.queue.startFirst();
        recordGrant(permit);
        granted.add(permit);
      }
    }
    return granted;
  }

  /**
   * Rotates through the classes and polls the tail of a queue. Failed requests return to its head,
   * so those that always fail cannot hide a recovery.
   */
  private List<Permit> grantProbe() {
    for (int count = 0; count < windows.size(); count++) {
      probeWindowIndex = (probeWindowIndex + 1) % windows.size();
      Window window = windows.get(probeWindowIndex);
      if (window.canGrant()) {
        Permit permit = window.queue.startLast();
        nextProbeNanos = System.nanoTime() + PROBE_INTERVAL.toNanos();
        recordGrant(permit);
        return List.of(permit);
      }
    }
    return List.of();
  }

  private void recordGrant(Permit permit) {
    permit.isQueued = false;
    permit.answerCountAtGrant = answerCount;
    permit.decreaseCountAtGrant = permit.window.decreaseCount;
  }

  private static void completePermits(List<Permit> granted) {
    granted.forEach(permit -> permit.result.complete(permit));
  }

  private void runTimer() {
    for (long tickCount = 1; !stopTimerIfIdle(); tickCount++) {
      Uninterruptibles.sleepUninterruptibly(TICK);
      if (tickCount % TICKS_PER_CANCELLATION_CHECK == 0) {
        cancelRequests();
      }
      completePermits(grantPermits());
    }
  }

  private synchronized boolean stopTimerIfIdle() {
    isTimerRunning = windows.stream().anyMatch(window -> window.queue.getQueuedCount() > 0);
    return !isTimerRunning;
  }

  /** Evaluates the predicates outside the monitor, because selector threads wait for it. */
  private void cancelRequests() {
    List<Permit> permits = new ArrayList<>();
    Status cause;
    synchronized (this) {
      windows.forEach(window -> permits.addAll(window.queue.listQueuedItems()));
      cause = isAvailable ? Status.OVERLOADED : Status.UNAVAILABLE;
    }
    permits.removeIf(permit -> !permit.shouldCancel.test(cause));
    if (permits.isEmpty()) {
      return;
    }
    synchronized (this) {
      permits.removeIf(permit -> !permit.isQueued);
      permits.forEach(permit -> permit.isQueued = false);
      windows.forEach(window -> window.queue.removeQueuedItems(permit -> !permit.isQueued));
    }
    RpcException error = new RpcException(cause, "the request left the gateway's queue unsent");
    permits.forEach(permit -> permit.result.completeExceptionally(error));
  }
}
