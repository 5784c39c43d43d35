package dev.mover.volume.nbd;

import com.google.common.io.CountingInputStream;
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
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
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

  /** The heap that a connection holds besides its payloads. */
  static final int MEMORY_BYTES = 2 * BUFFER_BYTES;

  private record BlockedRead(long position, long startNanos) {}

  private final Socket socket;
  private final InputStream socketInput;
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
    consumedInput =
        new CountingInputStream(
            new BufferedInputStream(new TrackedInput(socketInput), BUFFER_BYTES));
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
    input = new DataInputStream(tlsSocket.getInputStream());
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
      return socketInput.available() + receivedBytes.get();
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
      blockedRead = new BlockedRead(receivedBytes.get(), System.nanoTime());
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
