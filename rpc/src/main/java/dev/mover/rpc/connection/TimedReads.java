package dev.mover.rpc.connection;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Socket reads whose timeout is counted in intervals, not in elapsed time. A pause of this process
 * or of its host uses up one interval, and so is not attributed to the peer.
 */
final class TimedReads {
  private static final int MAX_INTERVAL_COUNT = 8;

  private TimedReads() {}

  /** {@code input} reads from {@code socket}, and must remain usable after a timeout. */
  static int readBytes(
      Socket socket,
      InputStream input,
      byte[] target,
      int offset,
      int length,
      long timeoutNanos,
      long deadlineNanos)
      throws IOException {
    int intervalCount =
        Math.clamp(timeoutNanos / Connection.TIMER_INTERVAL.toNanos(), 1, MAX_INTERVAL_COUNT);
    for (int count = 1; ; count++) {
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (remainingNanos <= 0) {
        throw new SocketTimeoutException("deadline exceeded");
      }
      socket.setSoTimeout(
          Connection.toSocketTimeoutMillis(Math.min(remainingNanos, timeoutNanos / intervalCount)));
      try {
        return input.read(target, offset, length);
      } catch (SocketTimeoutException e) {
        if (count == intervalCount) {
          throw e;
        }
      }
    }
  }

  /** Times the reads of the handshakes below the TLS layer, which fails after any timeout there. */
  static final class ClientSocket extends Socket {
    private final long deadlineNanos;
    private final long timeoutNanos;
    private final AtomicInteger readCount = new AtomicInteger();
    private volatile boolean isHandshaking = true;

    ClientSocket(long deadlineNanos, Duration silenceTimeout) {
      this.deadlineNanos = deadlineNanos;
      timeoutNanos = silenceTimeout.toNanos();
    }

    long getDeadlineNanos() {
      return deadlineNanos;
    }

    /** Returns a number that grows whenever the handshake makes progress. */
    int getReadCount() {
      return readCount.get();
    }

    void finishHandshake() {
      isHandshaking = false;
    }

    @Override
    public InputStream getInputStream() throws IOException {
      return new FilterInputStream(super.getInputStream()) {
        @Override
        public int read(byte[] target, int offset, int length) throws IOException {
          if (!isHandshaking) {
            return in.read(target, offset, length);
          }
          int count =
              readBytes(ClientSocket.this, in, target, offset, length, timeoutNanos, deadlineNanos);
          readCount.incrementAndGet();
          return count;
        }
      };
    }
  }
}
