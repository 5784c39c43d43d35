package dev.mover.volume.nbd;

import static dev.mover.volume.nbd.NbdProtocol.CMD_BLOCK_STATUS;
import static dev.mover.volume.nbd.NbdProtocol.CMD_DISC;
import static dev.mover.volume.nbd.NbdProtocol.CMD_FLUSH;
import static dev.mover.volume.nbd.NbdProtocol.CMD_READ;
import static dev.mover.volume.nbd.NbdProtocol.CMD_TRIM;
import static dev.mover.volume.nbd.NbdProtocol.CMD_WRITE;
import static dev.mover.volume.nbd.NbdProtocol.CMD_WRITE_ZEROES;
import static dev.mover.volume.nbd.NbdProtocol.MAX_PAYLOAD_BYTES;
import static dev.mover.volume.nbd.NbdProtocol.REPLY_FLAG_DONE;
import static dev.mover.volume.nbd.NbdProtocol.REPLY_TYPE_BLOCK_STATUS;
import static dev.mover.volume.nbd.NbdProtocol.REPLY_TYPE_ERROR;
import static dev.mover.volume.nbd.NbdProtocol.REPLY_TYPE_NONE;
import static dev.mover.volume.nbd.NbdProtocol.REPLY_TYPE_OFFSET_DATA;
import static dev.mover.volume.nbd.NbdProtocol.SIMPLE_REPLY_MAGIC;
import static dev.mover.volume.nbd.NbdProtocol.STATE_ZERO;
import static dev.mover.volume.nbd.NbdProtocol.STRUCTURED_REPLY_MAGIC;

import dev.mover.runtime.tls.TlsTrust;
import dev.mover.volume.Extent;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * A blocking client of {@link NbdServer}. Thread-safe; the requests of concurrent callers are in
 * flight together. An error reply leaves the connection usable, and any other failure closes it.
 */
public final class NbdClient implements Closeable {
  private static final long MAX_RANGE_BYTES = 1L << 31;
  private static final byte[] NO_BYTES = new byte[0];

  /** The server answered a request with an error. */
  public static final class ErrorReplyException extends IOException {
    private static final long serialVersionUID = 1;
    private final int errorCode;

    private ErrorReplyException(NbdRequest request, int errorCode) {
      super(
          "NBD command %d with offset %d and length %d failed with error %d"
              .formatted(request.command(), request.offset(), request.length(), errorCode));
      this.errorCode = errorCode;
    }

    /** Returns the NBD error, which has the value of the Linux errno of the same name. */
    public int getErrorCode() {
      return errorCode;
    }
  }

  private record PendingRequest(NbdRequest request, CompletableFuture<byte[]> reply) {}

  private final Socket socket;
  private final DataInputStream input;
  private final DataOutputStream output;
  private final long sizeBytes;
  private final Map<Long, PendingRequest> pendingRequests = new ConcurrentHashMap<>();
  private final Lock sendLock = new ReentrantLock();

  /** One caller at a time reads replies, for all callers. */
  private boolean receiving;

  private long nextCookie;

  private NbdClient(NbdClientHandshake.Connection connection) {
    this.socket = connection.socket();
    this.input = connection.input();
    this.output = connection.output();
    this.sizeBytes = connection.sizeBytes();
  }

  /** Connects to {@code nbd://HOST[:PORT]/EXPORT_NAME}. */
  public static NbdClient connect(URI uri) throws IOException {
    return connect(uri, TlsTrust.SYSTEM);
  }

  /** For the scheme {@code nbds}, requires TLS with a certificate that {@code trust} accepts. */
  public static NbdClient connect(URI uri, TlsTrust trust) throws IOException {
    return new NbdClient(NbdClientHandshake.connect(uri, trust));
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Reads at most 32 MiB. */
  public byte[] read(long offset, int length) throws IOException {
    byte[] data = executeCommand(CMD_READ, offset, length, NO_BYTES);
    if (data.length != length) {
      throw new ProtocolException(
          "read returned %d bytes, expected %d".formatted(data.length, length));
    }
    return data;
  }

  /** Writes at most 32 MiB, which are durable when this returns. */
  public void write(long offset, byte[] data) throws IOException {
    executeCommand(CMD_WRITE, offset, data.length, data);
  }

  public void writeZeroes(long offset, long length) throws IOException {
    executeOverRange(CMD_WRITE_ZEROES, offset, length);
  }

  public void trim(long offset, long length) throws IOException {
    executeOverRange(CMD_TRIM, offset, length);
  }

  public void flush() throws IOException {
    executeCommand(CMD_FLUSH, 0, 0, NO_BYTES);
  }

  /** Returns consecutive extents that cover a non-empty prefix of the range. */
  public List<Extent> getExtents(long offset, long length) throws IOException {
    ByteBuffer reply =
        ByteBuffer.wrap(
            executeCommand(CMD_BLOCK_STATUS, offset, Math.min(length, MAX_RANGE_BYTES), NO_BYTES));
    List<Extent> extents = new ArrayList<>();
    while (reply.remaining() >= 8) {
      extents.add(
          new Extent(Integer.toUnsignedLong(reply.getInt()), (reply.getInt() & STATE_ZERO) == 0));
    }
    return extents;
  }

  /** Sends NBD_CMD_DISC if the client is idle. A request in progress on another thread fails. */
  @Override
  public void close() throws IOException {
    try (socket) {
      if (sendLock.tryLock()) {
        try {
          sendDisconnectIfIdle();
        } finally {
          sendLock.unlock();
        }
      }
    }
  }

  private void sendDisconnectIfIdle() {
    try {
      if (pendingRequests.isEmpty()) {
        sendRequest(CMD_DISC, 0, 0, NO_BYTES, new CompletableFuture<>());
      }
    } catch (IOException e) {
      // The connection has already ended, and every request has had its reply.
    }
  }

  private void executeOverRange(int command, long offset, long length) throws IOException {
    for (long start = 0; start < length; start += MAX_RANGE_BYTES) {
      executeCommand(command, offset + start, Math.min(MAX_RANGE_BYTES, length - start), NO_BYTES);
    }
  }

  private byte[] executeCommand(int command, long offset, long length, byte[] payload)
      throws IOException {
    CompletableFuture<byte[]> reply = new CompletableFuture<>();
    try {
      sendRequest(command, offset, length, payload, reply);
      while (acquireInput(reply)) {
        receiveReply();
      }
    } catch (IOException e) {
      socket.close();
      throw new IOException("the NBD connection failed: " + e, e);
    }
    if (reply.isCompletedExceptionally()) {
      throw (ErrorReplyException) reply.exceptionNow();
    }
    return reply.resultNow();
  }

  private void sendRequest(
      int command, long offset, long length, byte[] payload, CompletableFuture<byte[]> reply)
      throws IOException {
    sendLock.lock();
    try {
      NbdRequest request = new NbdRequest(0, command, nextCookie++, offset, length);
      pendingRequests.put(request.cookie(), new PendingRequest(request, reply));
      request.writeTo(output);
      output.write(payload);
      output.flush();
    } finally {
      sendLock.unlock();
    }
  }

  /** Returns false once {@code reply} is complete, or true if the caller is to read a reply. */
  private synchronized boolean acquireInput(CompletableFuture<byte[]> reply) throws IOException {
    try {
      while (receiving && !reply.isDone()) {
        wait();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted while waiting for a reply", e);
    }
    if (reply.isDone()) {
      return false;
    }
    if (socket.isClosed()) {
      throw new SocketException("the socket is closed");
    }
    receiving = true;
    return true;
  }

  private void receiveReply() throws IOException {
    try {
      int magic = input.readInt();
      switch (magic) {
        case SIMPLE_REPLY_MAGIC -> readSimpleReply();
        case STRUCTURED_REPLY_MAGIC -> readStructuredReply();
        default -> throw new ProtocolException("invalid reply magic 0x%08x".formatted(magic));
      }
    } catch (IOException e) {
      socket.close();
      throw e;
    } finally {
      synchronized (this) {
        receiving = false;
        notifyAll();
      }
    }
  }

  private void readSimpleReply() throws IOException {
    int error = input.readInt();
    completeRequest(input.readLong(), error, NO_BYTES);
  }

  private void readStructuredReply() throws IOException {
    if (input.readShort() != REPLY_FLAG_DONE) {
      throw new ProtocolException("replies with several chunks are not supported");
    }
    short type = input.readShort();
    long cookie = input.readLong();
    int length = input.readInt();
    if (type == REPLY_TYPE_ERROR) {
      completeRequest(cookie, ByteBuffer.wrap(readBytes(input, length)).getInt(), NO_BYTES);
      return;
    }
    int prefixBytes =
        switch (type) {
          case REPLY_TYPE_NONE -> 0;
          case REPLY_TYPE_OFFSET_DATA -> Long.BYTES;
          case REPLY_TYPE_BLOCK_STATUS -> Integer.BYTES;
          default -> throw new ProtocolException("unsupported reply type " + type);
        };
    input.skipNBytes(prefixBytes);
    completeRequest(cookie, 0, readBytes(input, length - prefixBytes));
  }

  private void completeRequest(long cookie, int error, byte[] data) throws IOException {
    PendingRequest pending = pendingRequests.remove(cookie);
    if (pending == null) {
      throw new ProtocolException("no request in flight has cookie " + cookie);
    }
    if (error == 0) {
      pending.reply.complete(data);
    } else {
      pending.reply.completeExceptionally(new ErrorReplyException(pending.request, error));
    }
  }

  static byte[] readBytes(DataInputStream input, int length) throws IOException {
    if (length < 0 || length > MAX_PAYLOAD_BYTES) {
      throw new ProtocolException("invalid reply length " + length);
    }
    byte[] bytes = new byte[length];
    input.readFully(bytes);
    return bytes;
  }
}
