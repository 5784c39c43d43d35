package dev.mover.gateway.routing;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.rpc.RpcException;
import java.io.Closeable;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/**
 * Bounds the streamed attempts that await a response from one storage node. Each takes a connection
 * and a thread there, so without a bound a slow node would receive more of both as it slows down.
 */
final class StreamLimiter {
  private static final int MAX_ATTEMPTS_PER_NODE = 64;
  private static final int MAX_ATTEMPTS_PER_RESOURCE = 32;

  /** Short, because the presumed leader may change while an attempt waits. */
  private static final Duration PERMIT_TIMEOUT = Duration.ofMillis(250);

  private final LoadingCache<String, Semaphore> permitsByAddress =
      createSemaphores(MAX_ATTEMPTS_PER_NODE);
  private final LoadingCache<String, Semaphore> permitsByResourceId =
      createSemaphores(MAX_ATTEMPTS_PER_RESOURCE);

  /** {@code sender} must block until its response arrives. */
  AttemptSender limitSender(AttemptSender sender) {
    return attempt -> {
      try (Closeable _ = acquirePermit(permitsByResourceId, attempt.copy().getResourceId());
          Closeable _ = acquirePermit(permitsByAddress, attempt.address())) {
        if (!attempt.address().equals(attempt.group().getLeaderAddress())) {
          throw new RpcException(
              RpcException.Status.OVERLOADED,
              "the presumed leader changed while the attempt waited");
        }
        return sender.sendAttempt(attempt);
      }
    };
  }

  private static Closeable acquirePermit(LoadingCache<String, Semaphore> semaphores, String key)
      throws RpcException {
    Semaphore permits = semaphores.get(key);
    if (!Uninterruptibles.tryAcquireUninterruptibly(permits, PERMIT_TIMEOUT)) {
      throw new RpcException(
          RpcException.Status.OVERLOADED,
          "too many streamed calls to " + key + " await a response");
    }
    return permits::release;
  }

  private static LoadingCache<String, Semaphore> createSemaphores(int permitCount) {
    return Caffeine.newBuilder()
        .weakValues()
        .executor(Runnable::run)
        .build(_ -> new Semaphore(permitCount, true));
  }
}
