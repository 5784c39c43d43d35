package dev.mover.rpc.connection;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.runtime.concurrent.WorkerThreads;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * Runs TLS handshakes apart from the calls that need them. A handshake costs the server far more
 * than a call, so clients that restarted theirs after each timeout would keep a slow server from
 * finishing any. A call still fails after {@link ConnectionPool#SILENCE_TIMEOUT}, but its handshake
 * continues for up to {@link Handshake#TIMEOUT}, and the next call takes it over. Thread-safe.
 */
final class TlsHandshakes {
  /** While a handshake has taken this long, no other one with its server starts. */
  private static final Duration SLOW_HANDSHAKE_TIME = Duration.ofMillis(500);

  interface Connector {
    Connection connectSocket(TimedReads.ClientSocket socket, String address) throws IOException;
  }

  private record PendingHandshake(
      TimedReads.ClientSocket socket, CompletableFuture<Connection> result, long startNanos) {}

  private final Connector connector;
  private final Map<String, Queue<PendingHandshake>> runningByAddress = new ConcurrentHashMap<>();
  private final BiConsumer<String, Connection> unclaimedConsumer;
  private final Map<String, Queue<PendingHandshake>> unclaimedByAddress = new ConcurrentHashMap<>();

  /** {@code unclaimedConsumer} gets the connections that no call waits for any more. */
  TlsHandshakes(Connector connector, BiConsumer<String, Connection> unclaimedConsumer) {
    this.connector = connector;
    this.unclaimedConsumer = unclaimedConsumer;
  }

  Connection awaitConnection(String address, long deadlineNanos, Cancellation cancellation)
      throws IOException {
    Queue<PendingHandshake> unclaimed =
        unclaimedByAddress.computeIfAbsent(address, _ -> new ConcurrentLinkedQueue<>());
    PendingHandshake claimed = unclaimed.poll();
    if (claimed == null) {
      awaitSlowHandshake(address, deadlineNanos, cancellation);
    }
    PendingHandshake handshake = claimed == null ? startHandshake(address) : claimed;
    CompletableFuture<Connection> result = handshake.result();
    if (!awaitEnd(handshake, deadlineNanos, cancellation)) {
      unclaimed.add(handshake);
      var _ =
          result.whenComplete(
              (connection, failure) -> {
                if (unclaimed.remove(handshake) && failure == null) {
                  unclaimedConsumer.accept(address, connection);
                }
              });
      throw new SocketTimeoutException("the TLS handshake has not ended in time");
    }
    if (result.isCompletedExceptionally()) {
      Throwables.throwIfInstanceOf(result.exceptionNow(), IOException.class);
      throw new IOException("the TLS handshake failed", result.exceptionNow());
    }
    return result.resultNow();
  }

  private void awaitSlowHandshake(String address, long deadlineNanos, Cancellation cancellation)
      throws SocketTimeoutException {
    PendingHandshake oldest = getRunningHandshakes(address).peek();
    if (oldest != null
        && System.nanoTime() - oldest.startNanos() > SLOW_HANDSHAKE_TIME.toNanos()
        && !awaitEnd(oldest, deadlineNanos, cancellation)) {
      throw new SocketTimeoutException("an earlier TLS handshake has not ended");
    }
  }

  private Queue<PendingHandshake> getRunningHandshakes(String address) {
    return runningByAddress.computeIfAbsent(address, _ -> new ConcurrentLinkedQueue<>());
  }

  private PendingHandshake startHandshake(String address) {
    TimedReads.ClientSocket socket =
        new TimedReads.ClientSocket(
            System.nanoTime() + Handshake.TIMEOUT.toNanos(), Handshake.TIMEOUT);
    CompletableFuture<Connection> result = new CompletableFuture<>();
    try {
      WorkerThreads.startOptionalTask(
          () -> {
            try {
              result.complete(connector.connectSocket(socket, address));
            } catch (IOException | RuntimeException e) {
              result.completeExceptionally(e);
            }
          });
    } catch (RejectedExecutionException e) {
      result.completeExceptionally(e);
    }
    PendingHandshake handshake = new PendingHandshake(socket, result, System.nanoTime());
    getRunningHandshakes(address).add(handshake);
    var _ = result.whenComplete((_, _) -> getRunningHandshakes(address).remove(handshake));
    return handshake;
  }

  /**
   * Silence is counted in intervals, so that a pause of this process is not attributed to the peer.
   */
  private static boolean awaitEnd(
      PendingHandshake handshake, long deadlineNanos, Cancellation cancellation) {
    Semaphore wakeups = new Semaphore(0);
    var _ = handshake.result().whenComplete((_, _) -> wakeups.release());
    cancellation.setAction(wakeups::release);
    long maxSilentCount = ConnectionPool.SILENCE_TIMEOUT.dividedBy(Connection.TIMER_INTERVAL);
    for (int silentCount = 0; silentCount < maxSilentCount; ) {
      int readCount = handshake.socket().getReadCount();
      long timeoutNanos =
          Math.min(deadlineNanos - System.nanoTime(), Connection.TIMER_INTERVAL.toNanos());
      if (timeoutNanos <= 0
          || Uninterruptibles.tryAcquireUninterruptibly(
              wakeups, timeoutNanos, TimeUnit.NANOSECONDS)) {
        break;
      }
      silentCount = handshake.socket().getReadCount() == readCount ? silentCount + 1 : 0;
    }
    return handshake.result().isDone();
  }
}
