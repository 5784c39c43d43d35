package dev.mover.rpc.connection;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import javax.net.ssl.SSLSocket;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A framed socket with deadlines. One thread at a time reads and writes. Sockets have no write
 * timeout, so a timer thread calls {@link #checkBlockedWrite}, which closes the socket.
 */
public final class Connection implements Closeable {
  static final Duration TIMER_INTERVAL = Duration.ofMillis(250);
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
  private static final Duration MAX_TIMEOUT = Duration.ofDays(3650);

  public final FrameReader reader = new FrameReader(this::readBytes);
  public final FrameWriter writer = new FrameWriter(this::writeBytes);

  private final Socket socket;
  private final InputStream tcpInput;
  private final InputStream input;
  private final OutputStream output;
  private final boolean encrypted;
  private final long silenceTimeoutNanos;
  private final ReentrantLock writeLock = new ReentrantLock();
  private long readTimeoutNanos;
  private volatile long deadlineNanos;
  private volatile boolean writing;
  private volatile boolean writeTimedOut;
  private volatile long lastWriteNanos = System.nanoTime();
  private final AtomicLong sentBytes = new AtomicLong();

  // Confined to the timer thread.
  private long observedProgressBytes;
  private int stalledCheckCount;

  /**
   * An operation fails before its deadline if the peer is silent for {@code silenceTimeout}.
   *
   * @param dataSocket {@code socket} or its TLS layer. It only transfers data, because a TLS socket
   *     can block in close and does not count undecrypted input as available
   */
  public Connection(Socket socket, Socket dataSocket, Duration silenceTimeout) throws IOException {
    this.socket = socket;
    this.silenceTimeoutNanos = toBoundedNanos(silenceTimeout);
    readTimeoutNanos = silenceTimeoutNanos;
    socket.setTcpNoDelay(true);
    socket.setKeepAlive(true);
    tcpInput = socket.getInputStream();
    input = dataSocket.getInputStream();
    output = dataSocket.getOutputStream();
    encrypted = dataSocket instanceof SSLSocket;
  }

  /** Converts {@code timeout} so that adding it to {@link System#nanoTime} cannot overflow. */
  public static long toBoundedNanos(Duration timeout) {
    return (timeout.compareTo(MAX_TIMEOUT) > 0 ? MAX_TIMEOUT : timeout).toNanos();
  }

  /** Rounds up, because sockets interpret 0 as no timeout. */
  static int toSocketTimeoutMillis(long timeoutNanos) {
    return Math.clamp(Math.ceilDiv(timeoutNanos, 1_000_000), 1, Integer.MAX_VALUE);
  }

  public static void closeSocket(Closeable socket) {
    try {
      socket.close();
    } catch (IOException e) {
      LOG.debug("closing {} failed", socket, e);
    }
  }

  public void setDeadlineNanos(long deadlineNanos) {
    this.deadlineNanos = deadlineNanos;
  }

  /** Makes a read throw after {@code timeout} without input. The read may then be repeated. */
  public void setReadTimeout(Duration timeout) {
    readTimeoutNanos = timeout.toNanos();
  }

  public long getLastWriteNanos() {
    return lastWriteNanos;
  }

  public long getSentBytes() {
    return sentBytes.get();
  }

  public boolean hasInput() throws IOException {
    return reader.hasBufferedHeader()
        || input.available() > 0
        || (encrypted && tcpInput.available() > 0);
  }

  /** Returns a timeout instead of {@code failure} if a blocked write closed the socket. */
  public IOException explainFailure(IOException failure) {
    return writeTimedOut ? new SocketTimeoutException("write timed out") : failure;
  }

  public Socket getTcpSocket() {
    return socket;
  }

  public boolean isEncrypted() {
    return encrypted;
  }

  public boolean isClosed() {
    return socket.isClosed();
  }

  public void shrinkBuffers() {
    reader.shrinkBuffer();
    writer.shrinkBuffer();
  }

  /** Thread-safe. Does nothing while another write is in progress. */
  public void sendKeepalive() {
    if (!writeLock.tryLock()) {
      return;
    }
    try {
      byte[] frame = new byte[FrameFormat.HEADER_BYTES];
      FrameFormat.writeHeader(frame, 0, FrameType.KEEPALIVE, 0);
      sentBytes.addAndGet(frame.length);
      output.write(frame);
    } catch (IOException e) {
      close();
    } finally {
      writeLock.unlock();
    }
  }

  /**
   * Called once per {@link #TIMER_INTERVAL}. Keepalives that accumulate in the receive buffer prove
   * that a peer is alive although it is not reading. Silence is counted in checks, not in elapsed
   * time, so that a pause of this process is not attributed to the peer.
   */
  public void checkBlockedWrite() {
    if (!writing) {
      return;
    }
    try {
      long progressBytes = sentBytes.get() + tcpInput.available();
      stalledCheckCount = progressBytes == observedProgressBytes ? stalledCheckCount + 1 : 0;
      observedProgressBytes = progressBytes;
      if (stalledCheckCount * TIMER_INTERVAL.toNanos() >= silenceTimeoutNanos
          || System.nanoTime() - deadlineNanos > 0) {
        writeTimedOut = true;
        close();
      }
    } catch (IOException e) {
      close();
    }
  }

  @Override
  public void close() {
    closeSocket(socket);
  }

  private int readBytes(byte[] target, int offset, int length) throws IOException {
    return TimedReads.readBytes(
        socket, input, target, offset, length, readTimeoutNanos, deadlineNanos);
  }

  /** Writes whole frames. Thread-safe. */
  void writeBytes(byte[] source, int offset, int length) throws IOException {
    writing = true;
    writeLock.lock();
    try {
      for (int start = 0; start < length; start += FrameFormat.BULK_BUFFER_BYTES) {
        int count = Math.min(length - start, FrameFormat.BULK_BUFFER_BYTES);
        sentBytes.addAndGet(count);
        output.write(source, offset + start, count);
      }
      lastWriteNanos = System.nanoTime();
    } catch (IOException e) {
      close();
      throw explainFailure(e);
    } finally {
      writeLock.unlock();
      writing = false;
    }
  }
}
