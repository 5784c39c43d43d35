package dev.mover.runtime.concurrent;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Combines the requests of concurrent threads into calls. A lone request is sent at once; while
 * requests overlap, calls start one {@code interval} apart. A call that hangs delays only its own
 * requests. Thread-safe.
 *
 * @param <Q> a request
 * @param <R> its response
 */
public final class RequestBatcher<Q, R> {
  /** Returns one response for each request, in order. */
  @FunctionalInterface
  public interface BatchCall<Q, R> {
    List<R> sendBatch(List<Q> requests) throws IOException;
  }

  private record Batch<Q, R>(List<Q> requests, CompletableFuture<List<R>> responses) {}

  private final BatchCall<Q, R> call;
  private final Duration interval;
  private final int maxBatchSize;
  private @Nullable Batch<Q, R> openBatch;
  private int activeCallCount;
  private int lastBatchSize;
  private long lastCallNanos;

  public RequestBatcher(BatchCall<Q, R> call, Duration interval, int maxBatchSize) {
    this.call = call;
    this.interval = interval;
    this.maxBatchSize = maxBatchSize;
  }

  /** Returns the response, or throws the failure of the call that carried {@code request}. */
  public R sendRequest(Q request) throws IOException {
    return sendRequests(List.of(request)).getFirst();
  }

  /** Like {@link #sendRequest}. One call carries all, even if that exceeds {@code maxBatchSize}. */
  public List<R> sendRequests(List<Q> requests) throws IOException {
    if (requests.isEmpty()) {
      return List.of();
    }
    Batch<Q, R> batch;
    int index;
    synchronized (this) {
      if (openBatch == null) {
        openBatch = new Batch<>(new ArrayList<>(), new CompletableFuture<>());
      }
      batch = openBatch;
      index = batch.requests().size();
      batch.requests().addAll(requests);
      if (batch.requests().size() >= maxBatchSize) {
        openBatch = null;
      }
    }
    if (index == 0) {
      Uninterruptibles.sleepUninterruptibly(computeDelay());
      sendBatch(batch);
    }
    try {
      return batch.responses().join().subList(index, index + requests.size());
    } catch (CompletionException e) {
      Throwables.throwIfInstanceOf(Objects.requireNonNull(e.getCause()), IOException.class);
      throw e;
    }
  }

  private synchronized Duration computeDelay() {
    return activeCallCount > 0 || lastBatchSize > 1
        ? interval.minusNanos(System.nanoTime() - lastCallNanos)
        : Duration.ZERO;
  }

  private void sendBatch(Batch<Q, R> batch) {
    synchronized (this) {
      if (batch.requests().size() < maxBatchSize) {
        openBatch = null;
      }
      activeCallCount++;
      lastBatchSize = batch.requests().size();
      lastCallNanos = System.nanoTime();
    }
    try {
      batch.responses().complete(call.sendBatch(batch.requests()));
    } catch (IOException | RuntimeException e) {
      batch.responses().completeExceptionally(e);
    }
    synchronized (this) {
      activeCallCount--;
    }
  }
}
