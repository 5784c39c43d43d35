package dev.mover.replication.context;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.RpcException.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Waits for futures with the error contract of {@code ReplicatedLog}. */
public final class Futures {
  private Futures() {}

  /** Returns whether {@code future} completes, normally or not, within {@code timeout}. */
  public static boolean awaitCompletion(Future<?> future, Duration timeout) {
    try {
      Uninterruptibles.getUninterruptibly(future, timeout);
      return true;
    } catch (ExecutionException | TimeoutException _) {
      return future.isDone();
    }
  }

  @CanIgnoreReturnValue
  public static <T> T awaitResult(Future<T> future, Duration timeout, String operation)
      throws IOException {
    try {
      return future.get(TimeUnit.NANOSECONDS.convert(timeout), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException(operation + " was interrupted", e);
    } catch (TimeoutException e) {
      throw new RpcException(
          Status.TIMEOUT, operation + " timed out after " + timeout.toMillis() + " ms", e);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RpcException failure) {
        throw failure;
      }
      throw new RpcException(Status.INTERNAL, operation + " failed: " + e.getCause(), e);
    }
  }
}
