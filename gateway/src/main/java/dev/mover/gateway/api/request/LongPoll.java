package dev.mover.gateway.api.request;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.gateway.http.HttpError;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** Implements the "waitMillis" parameter. */
public final class LongPoll {
  private static final long MAX_WAIT_MILLIS = 60_000;
  private static final long MIN_INTERVAL_MILLIS = 5;
  private static final long MAX_INTERVAL_MILLIS = 100;

  @FunctionalInterface
  public interface Query<T> {
    T fetchValue() throws IOException;
  }

  private LongPoll() {}

  public static Duration parseTimeout(ApiRequest request) throws HttpError {
    return Duration.ofMillis(
        request.parameters().getLongOrDefault("waitMillis", 0, MAX_WAIT_MILLIS, 0));
  }

  /** Returns the first value that satisfies {@code condition}, or the last one at the timeout. */
  public static <T> T waitUntil(Duration timeout, Query<T> query, Predicate<T> condition)
      throws IOException {
    return waitUntil(timeout, Duration.ZERO, query, condition);
  }

  /** Pauses for at least {@code minInterval} between two calls of a costly {@code query}. */
  public static <T> T waitUntil(
      Duration timeout, Duration minInterval, Query<T> query, Predicate<T> condition)
      throws IOException {
    long waitMillis = timeout.toMillis();
    long startNanos = System.nanoTime();
    while (true) {
      T value = query.fetchValue();
      long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
      if (condition.test(value) || elapsedMillis >= waitMillis) {
        return value;
      }
      long intervalMillis =
          Math.max(
              minInterval.toMillis(),
              Math.clamp(elapsedMillis / 10, MIN_INTERVAL_MILLIS, MAX_INTERVAL_MILLIS));
      Uninterruptibles.sleepUninterruptibly(
          Duration.ofMillis(Math.min(intervalMillis, waitMillis - elapsedMillis)));
    }
  }
}
