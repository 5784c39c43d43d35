package dev.mover.gateway.smarthttp;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.mover.runtime.BulkOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;

/**
 * A response that one request receives from storage, and that equal requests send too. It is in
 * progress, and then either complete or abandoned. Thread-safe.
 */
final class SharedResponse {
  /** Storage sends a keepalive every 2 s, so only the producer's client can cause this stall. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(10);

  /** The objects that the cache holds for a response. */
  private static final int OVERHEAD_BYTES = 1024;

  private final CountDownLatch end = new CountDownLatch(1);
  private volatile long progressNanos = System.nanoTime();
  private volatile @Nullable ByteString lines;
  private volatile @Nullable ResponseBuffer content;
  private volatile boolean isRetainable = true;

  /** Sets the lines before the pack, which precede the content. */
  void publishLines(ByteString newLines) {
    lines = newLines;
  }

  @Nullable ByteString getLines() {
    return lines;
  }

  void recordProgress() {
    progressNanos = System.nanoTime();
  }

  /** Takes ownership of {@code newContent}, unless the response is abandoned. */
  synchronized boolean tryComplete(ResponseBuffer newContent) {
    if (end.getCount() == 0) {
      return false;
    }
    int linesBytes = Objects.requireNonNullElse(lines, ByteString.EMPTY).size();
    isRetainable = newContent.tryReserveRemainder(OVERHEAD_BYTES + linesBytes);
    content = newContent;
    end.countDown();
    return true;
  }

  /** Has no effect on a complete response. */
  synchronized void abandon() {
    if (content == null) {
      isRetainable = false;
      end.countDown();
    }
  }

  boolean isComplete() {
    return content != null;
  }

  /** Returns whether later requests may use the response. */
  boolean isRetainable() {
    return isRetainable;
  }

  long getSizeBytes() {
    ResponseBuffer current = content;
    return current == null ? 0 : current.getSizeBytes();
  }

  long getDiskBytes() {
    ResponseBuffer current = content;
    return current == null ? 0 : current.getDiskBytes();
  }

  /** Returns false if the response is still in progress after {@code timeout}. */
  boolean awaitEnd(Duration timeout) {
    if (System.nanoTime() - progressNanos > STALL_TIMEOUT.toNanos()) {
      abandon();
    }
    return Uninterruptibles.awaitUninterruptibly(end, timeout);
  }

  /** Sends what follows the lines of a complete response. */
  void writeContent(OutputStream client) throws IOException {
    var output =
        new BulkOutputStream() {
          boolean isWriting;

          @Override
          public void write(byte[] source, int offset, int length) throws IOException {
            isWriting = true;
            client.write(source, offset, length);
            isWriting = false;
          }
        };
    try {
      Objects.requireNonNull(content).writeTo(output);
    } catch (IOException e) {
      if (!output.isWriting) {
        isRetainable = false; // The spool file is damaged.
      }
      throw e;
    }
  }

  /** Releases the content. No request uses the response any longer. */
  void closeContent() throws IOException {
    ResponseBuffer current = content;
    if (current != null) {
      current.close();
    }
  }
}
