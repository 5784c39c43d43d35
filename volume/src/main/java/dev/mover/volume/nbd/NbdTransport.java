package dev.mover.volume.nbd;

import com.google.common.io.CountingInputStream;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The buffered streams of an accepted socket, and the progress of its input. Positions count bytes
 * of the TCP stream, so with TLS they include input that is not yet decrypted.
 */
final class NbdTransport implements Closeable {
  private static final Logger logger = LoggerFactory.getLogger(NbdTransport.class);
  private static final int BUFFER_BYTES = 32 << 10;
  private static final int HANDSHAKE_PROBE_COUNT = 3;

  /** The heap that a connection holds besides its payloads. */
  static final int MEMORY_BYTES = 2 * BUFFER_BYTES;

  private record BlockedRead(long position, long startNanos, Thread thread) {}

  private final Socket socket;
  private final InputStream socketInput;
  private final BufferedInputStream bufferedInput;
  private final CountingInputStream consumedInput;
  private final @Nullable SSLContext tlsContext;
  private final AtomicLong receivedBytes = new AtomicLong();
  private volatile @Nullable BlockedRead blockedRead;

  // Replaced only during the handshake, before another thread uses them.
  private DataInputStream input;
  private DataOutputStream output;
  private @Nullable SSLSocket tlsSocket;

  NbdTransport(Socket socket, @Nullable SSLContext tlsContext) throws IOException {
    socket.setTcpNoDelay(true);
    socket.setKeepAlive(true);
    this.socket = socket;
    this.tlsContext = tlsContext;
    socketInput = socket.getInputStream();
    bufferedInput = new BufferedInputStream(new TrackedInput(socketInput), BUFFER_BYTES);
    consumedInput = new CountingInputStream(bufferedInput);
    input = new DataInputStream(consumedInput);
    output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), BUFFER_BYTES));
  }

  SocketAddress getRemoteAddress() {
    return socket.getRemoteSocketAddress();
  }

  DataInputStream getInput() {
    return input;
  }

  DataOutputStream getOutput() {
    return output;
  }

  boolean isEncrypted() {
    return tlsSocket != null;
  }

  /** Returns whether the server requires TLS and the client has not started it. */
  boolean isTlsPending() {
    return tlsContext != null && !isEncrypted();
  }

  /** Runs the TLS handshake and replaces both streams. */
  void startTls() throws IOException {
    // The TLS layer reads all records through consumedInput, which throws instead of ending.
    tlsSocket =
        (SSLSocket)
            Objects.requireNonNull(tlsContext)
                .getSocketFactory()
                .createSocket(socket, consumedInput, /* autoClose= */ false);
    tlsSocket.startHandshake();
    // The buffer of 1 byte is for checkConnected.
    input = new DataInputStream(new BufferedInputStream(tlsSocket.getInputStream(), 1));
    output =
        new DataOutputStream(new BufferedOutputStream(tlsSocket.getOutputStream(), BUFFER_BYTES));
  }

  /** Sends close_notify, which the specification requires after NBD_CMD_DISC. */
  void shutdownTls() throws IOException {
    if (tlsSocket != null && !isClosed()) {
      tlsSocket.shutdownOutput();
    }
  }

  /** Returns the position of the next byte of {@link #getInput}. Only its reader may call this. */
  long getConsumedPosition() throws IOException {
    // The TLS layer buffers one record's plaintext, which is shorter than the record.
    return consumedInput.getCount() - (isEncrypted() ? input.available() : 0);
  }

  /** Returns the number of bytes that have reached this host, or the maximum after a close. */
  long getDeliveredPosition() {
    try {
      while (true) {
        long position = receivedBytes.get();
        int availableBytes = socketInput.available();
        // A running read may have taken bytes that it has not counted. A virtual thread that waits
        // for input is not RUNNABLE.
        BlockedRead read = blockedRead;
        if ((read == null || read.thread.getState() != Thread.State.RUNNABLE)
            && receivedBytes.get() == position) {
          return position + availableBytes;
        }
        Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(100_000));
      }
    } catch (IOException e) {
      close();
      return Long.MAX_VALUE;
    }
  }

  /** Returns whether a read past {@code position} has been waiting for {@code timeout}. */
  boolean isReadBlockedAfter(long position, Duration timeout) {
    BlockedRead read = blockedRead;
    return read != null
        && read.position > position
        && System.nanoTime() - read.startNanos > timeout.toNanos();
  }

  /** Until the result is closed, the input fails within seconds if the client is unreachable. */
  Closeable probeClient() throws IOException {
    int idleSeconds = socket.getOption(ExtendedSocketOptions.TCP_KEEPIDLE);
    int intervalSeconds = socket.getOption(ExtendedSocketOptions.TCP_KEEPINTERVAL);
    int probeCount = socket.getOption(ExtendedSocketOptions.TCP_KEEPCOUNT);
    setKeepAlive(1, 1, HANDSHAKE_PROBE_COUNT);
    return () -> setKeepAlive(idleSeconds, intervalSeconds, probeCount);
  }

  private void setKeepAlive(int idleSeconds, int intervalSeconds, int probeCount)
      throws IOException {
    socket.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, idleSeconds);
    socket.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, intervalSeconds);
    socket.setOption(ExtendedSocketOptions.TCP_KEEPCOUNT, probeCount);
  }

  /**
   * Throws if the client has disconnected without a further request. It consumes no input, and only
   * the reader of {@link #getInput} may call it.
   */
  void checkConnected() throws IOException {
    InputStream plaintext = isEncrypted() ? input : bufferedInput;
    socket.setSoTimeout(1);
    plaintext.mark(1);
    try {
      if (plaintext.read() < 0) {
        throw new EOFException("the NBD client disconnected");
      }
      plaintext.reset();
    } catch (SocketTimeoutException _) {
      // The client waits for its reply.
    } finally {
      socket.setSoTimeout(0);
    }
  }

  /** Returns whether replies no longer reach the client. */
  boolean hasOutputFailed() {
    return socket instanceof NbdSocket accepted && accepted.hasOutputFailed();
  }

  boolean isClosed() {
    return socket.isClosed();
  }

  /** Makes reads reach the end of the stream, while replies can still be sent. */
  void shutdownInput() {
    try {
      if (!socket.isInputShutdown()) {
        socket.shutdownInput();
      }
    } catch (IOException e) {
      close();
    }
  }

  @Override
  public void close() {
    try {
      socket.close();
    } catch (IOException e) {
      logger.debug("cannot close {}", socket, e);
    }
  }

  private final class TrackedInput extends FilterInputStream {
    TrackedInput(InputStream input) {
      super(input);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      blockedRead = new BlockedRead(receivedBytes.get(), System.nanoTime(), Thread.currentThread());
      try {
        int count = in.read(bytes, offset, length);
        if (count < 0) {
          throw new EOFException("the NBD client disconnected");
        }
        receivedBytes.addAndGet(count);
        return count;
      } finally {
        blockedRead = null;
      }
    }

    /** The socket's own skip would bypass the count of received bytes. */
    @Override
    public long skip(long byteCount) throws IOException {
      byte[] discarded = new byte[Math.clamp(byteCount, 0, BUFFER_BYTES)];
      return read(discarded, 0, discarded.length);
    }
  }
}
