package dev.mover.cli.importer;

import com.google.common.base.Throwables;
import dev.mover.cli.api.ApiClient;
import dev.mover.storage.spi.ResourceAccess.RequestBody;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * One push or LFS upload over HTTP, with timeouts that a socket cannot provide: for each write, and
 * for the response in proportion to the request's size. It runs on a virtual thread, whose socket
 * operations can be interrupted.
 */
final class PushUpload {
  /** The rate at which a gateway expects a namespace to receive and check a push. */
  private static final long MIN_BYTES_PER_SECOND = 256 << 10;

  private final Duration timeout;

  /** Null while the thread computes the request. */
  private volatile @Nullable Long deadlineNanos;

  private long sentBytes;

  PushUpload(Duration timeout) {
    this.timeout = timeout;
  }

  /** Returns the response's body. */
  byte[] sendRequest(HttpURLConnection connection, RequestBody request) throws IOException {
    FutureTask<byte[]> task = new FutureTask<>(() -> exchangeBodies(connection, request));
    Thread.startVirtualThread(task);
    try {
      while (true) {
        try {
          return task.get(1, TimeUnit.SECONDS);
        } catch (TimeoutException e) {
          Long deadline = deadlineNanos;
          if (deadline != null && System.nanoTime() - deadline > 0) {
            throw new SocketTimeoutException("the push timed out");
          }
        }
      }
    } catch (ExecutionException e) {
      Throwable cause = Objects.requireNonNull(e.getCause());
      Throwables.throwIfInstanceOf(cause, IOException.class);
      Throwables.throwIfUnchecked(cause);
      throw new IOException(cause);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the push was interrupted");
    } finally {
      task.cancel(/* mayInterruptIfRunning= */ true);
    }
  }

  private byte[] exchangeBodies(HttpURLConnection connection, RequestBody request)
      throws IOException {
    connection.setDoOutput(true);
    connection.setChunkedStreamingMode(PushSender.BUFFER_BYTES);
    startTimer();
    try (OutputStream body = connection.getOutputStream()) {
      deadlineNanos = null;
      try {
        request.writeTo(new TimedOutputStream(body));
      } finally {
        deadlineNanos =
            System.nanoTime() + timeout.plusSeconds(sentBytes / MIN_BYTES_PER_SECOND).toNanos();
      }
    }
    try (InputStream response = ApiClient.openSuccessfulBody(connection)) {
      return response.readAllBytes();
    }
  }

  private void startTimer() {
    deadlineNanos = System.nanoTime() + timeout.toNanos();
  }

  private final class TimedOutputStream extends OutputStream {
    private final OutputStream output;

    TimedOutputStream(OutputStream output) {
      this.output = output;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      startTimer();
      output.write(bytes, offset, length);
      deadlineNanos = null;
      sentBytes += length;
    }
  }
}
