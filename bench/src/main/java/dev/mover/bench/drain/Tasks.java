package dev.mover.bench.drain;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** Collects the results of a benchmark's background tasks. */
final class Tasks {
  private Tasks() {}

  /**
   * Waits for {@code task}. If it failed, throws with {@code failurePrefix} and the cause's
   * message.
   */
  static <T> T awaitResult(Future<T> task, String failurePrefix) throws IOException {
    try {
      return Objects.requireNonNull(Uninterruptibles.getUninterruptibly(task));
    } catch (ExecutionException e) {
      throw new IOException(
          failurePrefix + ": " + Objects.requireNonNull(e.getCause()).getMessage(), e);
    }
  }
}
