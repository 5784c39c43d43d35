package dev.mover.runtime.background;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/**
 * One thread's right to compute a long response. With hundreds of such threads runnable, a small
 * request waits for each safepoint and lock that a preempted one delays.
 */
public final class ProcessorPermit implements AutoCloseable {
  /** Holders may wait for memory or the disk, so a thread eventually proceeds without a permit. */
  private static final Duration TIMEOUT = Duration.ofMillis(250);

  private final Semaphore permits;
  private boolean isAcquired;

  ProcessorPermit(Semaphore permits) {
    this.permits = permits;
    acquirePermit();
  }

  /** Returns a stream that releases the permit during each call, because a client may be slow. */
  public OutputStream wrapOutput(OutputStream client) {
    return new OutputStream() {
      @Override
      public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        ProcessorPermit.this.close();
        client.write(bytes, offset, length);
        acquirePermit();
      }

      @Override
      public void flush() throws IOException {
        ProcessorPermit.this.close();
        client.flush();
      }
    };
  }

  @Override
  public void close() {
    if (isAcquired) {
      isAcquired = false;
      permits.release();
    }
  }

  private void acquirePermit() {
    isAcquired = Uninterruptibles.tryAcquireUninterruptibly(permits, TIMEOUT);
  }
}
