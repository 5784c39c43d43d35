package dev.mover.gateway.smarthttp;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.mover.runtime.BulkOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;

/**
 * A response that one request receives from storage, and that equal requests send too. It is in
 * progress, and then complete, abandoned, or continued by a {@link GrowingPack}. Thread-safe.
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
  private volatile @Nullable GrowingPack pack;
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
    isRetainable = newContent.tryReserveRemainder(getOverheadBytes());
    content = newContent;
    end.countDown();
    return true;
  }

  /** Takes ownership of {@code newPack}, unless the response is abandoned. */
  boolean tryContinueWith(GrowingPack newPack) {
    boolean isReserved = newPack.getSpace().tryReserveMemory(getOverheadBytes());
    synchronized (this) {
      if (end.getCount() == 0) {
        return false;
      }
      isRetainable = isReserved;
      pack = newPack;
      end.countDown();
      return true;
    }
  }

  @Nullable GrowingPack getPack() {
    return pack;
  }

  /** Has an effect only on a response in progress. */
  synchronized void abandon() {
    if (!hasContent()) {
      isRetainable = false;
      end.countDown();
    }
  }

  boolean isComplete() {
    return content != null;
  }

  /** Returns whether {@link #writeContent} may be called. */
  boolean hasContent() {
    return content != null || pack != null;
  }

  /** Returns whether later requests may use the response. */
  boolean isRetainable() {
    GrowingPack current = pack;
    return isRetainable && (current == null || current.isRetainable());
  }

  long getSizeBytes() {
    ResponseBuffer current = content;
    return current == null ? 0 : current.getSizeBytes();
  }

  long getDiskBytes() {
    ResponseBuffer current = content;
    GrowingPack currentPack = pack;
    return (current == null ? 0 : current.getDiskBytes())
        + (currentPack == null ? 0 : currentPack.getDiskBytes());
  }

  /** Returns false if the response is still in progress after {@code timeout}. */
  boolean awaitEnd(Duration timeout) {
    if (System.nanoTime() - progressNanos > STALL_TIMEOUT.toNanos()) {
      abandon();
    }
    return Uninterruptibles.awaitUninterruptibly(end, timeout);
  }

  /** Sends what follows the lines. Returns false if that is a pack that was then abandoned. */
  @CanIgnoreReturnValue
  boolean writeContent(OutputStream client) throws IOException {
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
      GrowingPack currentPack = pack;
      if (currentPack != null) {
        return currentPack.writeTo(output);
      }
      Objects.requireNonNull(content).writeTo(output);
      return true;
    } catch (IOException e) {
      if (!output.isWriting) {
        isRetainable = false; // The spool file is damaged.
      }
      throw e;
    }
  }

  /** Releases the content. No request uses the response any longer. */
  void closeContent() throws IOException {
    Closeable current = content != null ? content : pack;
    if (current != null) {
      current.close();
    }
  }

  private int getOverheadBytes() {
    return OVERHEAD_BYTES + Objects.requireNonNullElse(lines, ByteString.EMPTY).size();
  }
}
