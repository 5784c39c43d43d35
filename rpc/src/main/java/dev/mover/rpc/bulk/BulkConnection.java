package dev.mover.rpc.bulk;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import dev.mover.rpc.connection.Connection;
import dev.mover.rpc.connection.FrameFormat;
import dev.mover.rpc.connection.FrameType;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import java.util.zip.CRC32C;

/**
 * An authenticated connection that both sides have switched to bulk frames. One thread reads, and
 * any may write.
 *
 * <pre>
 * frame:   CRC32C of the rest (4), payload length (4), type (1), call id (4), payload
 * client:  REQUEST (method name, message) [CANCEL]
 * server:  ERROR | RESPONSE (body length, message) DATA*
 * </pre>
 *
 * The checksum is 0 under TLS. Calls are answered in any order. The server sends KEEPALIVE while it
 * has any.
 */
final class BulkConnection implements AutoCloseable {
  private static final int HEADER_BYTES = 13;
  private static final ByteBuffer EMPTY = ByteBuffer.allocate(0);

  /** A frame whose payload has not been read. */
  record Header(FrameType type, int callId, int payloadBytes) {}

  private final ByteTransport transport;
  private final long roundTripNanos;
  private final ByteBuffer inputHeader = ByteBuffer.allocate(HEADER_BYTES);
  private final ReentrantLock writeLock = new ReentrantLock();
  private final AtomicBoolean isClosed = new AtomicBoolean();

  private BulkConnection(ByteTransport transport, long roundTripNanos) {
    this.transport = transport;
    this.roundTripNanos = roundTripNanos;
  }

  static BulkConnection upgradeAsClient(
      Connection connection, SocketBuffers.SilenceListener listener) throws IOException {
    sendUpgrade(connection);
    long startNanos = System.nanoTime();
    FrameType type = connection.reader.readFrame();
    long roundTripNanos = System.nanoTime() - startNanos;
    if (type != FrameType.UPGRADE) {
      throw new ProtocolException("expected an UPGRADE frame, received " + type);
    }
    return new BulkConnection(
        switchTransport(connection, /* isClient= */ true, listener), roundTripNanos);
  }

  /** The current frame of {@code connection} is the client's UPGRADE. */
  static BulkConnection upgradeAsServer(
      Connection connection, SocketBuffers.SilenceListener listener) throws IOException {
    sendUpgrade(connection);
    return new BulkConnection(switchTransport(connection, /* isClient= */ false, listener), 0);
  }

  /** Returns the length-prefixed {@code strings}, followed by {@code message}. */
  static ByteBuffer encodePayload(MessageLite message, String... strings) throws IOException {
    int sizeBytes = message.getSerializedSize();
    for (String string : strings) {
      sizeBytes += CodedOutputStream.computeStringSizeNoTag(string);
    }
    byte[] payload = new byte[sizeBytes];
    CodedOutputStream encoder = CodedOutputStream.newInstance(payload);
    for (String string : strings) {
      encoder.writeStringNoTag(string);
    }
    message.writeTo(encoder);
    return ByteBuffer.wrap(payload);
  }

  /** One of the methods that read the payload must follow. */
  Header readHeader() throws IOException {
    transport.readFully(inputHeader.clear());
    int payloadBytes = inputHeader.getInt(4);
    if (payloadBytes < 0 || payloadBytes > FrameFormat.MAX_MESSAGE_BYTES) {
      throw new ProtocolException("frame length " + payloadBytes + " is out of range");
    }
    return new Header(FrameType.fromCode(inputHeader.get(8)), inputHeader.getInt(9), payloadBytes);
  }

  /** Appends the payload to {@code target}, and throws unless the frame's checksum matches. */
  void readPayload(Header header, ByteBuffer target) throws IOException {
    if (header.payloadBytes() > target.remaining()) {
      throw new ProtocolException(
          "a frame has %d bytes, but its body has %d left"
              .formatted(header.payloadBytes(), target.remaining()));
    }
    ByteBuffer payload = target.slice(target.position(), header.payloadBytes());
    transport.readFully(payload);
    if (inputHeader.getInt(0) != computeChecksum(inputHeader, payload.flip())) {
      throw new ProtocolException("frame checksum mismatch");
    }
    target.position(target.position() + header.payloadBytes());
  }

  CodedInputStream decodePayload(Header header) throws IOException {
    ByteBuffer payload = ByteBuffer.allocate(header.payloadBytes());
    readPayload(header, payload);
    return CodedInputStream.newInstance(payload.array());
  }

  void sendFrame(FrameType type, int callId) throws IOException {
    sendFrame(type, callId, EMPTY);
  }

  void sendFrame(FrameType type, int callId, ByteBuffer payload) throws IOException {
    writeFrame(type, callId, payload, /* flushes= */ true);
  }

  /** A failure closes the connection, which may hold a part of the frame. */
  void writeFrame(FrameType type, int callId, ByteBuffer payload, boolean flushes)
      throws IOException {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    header.putInt(0).putInt(payload.remaining()).put(type.code).putInt(callId).flip();
    header.putInt(0, computeChecksum(header, payload));
    writeLock.lock();
    try {
      transport.write(header);
      transport.write(payload);
      if (flushes) {
        transport.flush();
      }
    } catch (IOException e) {
      close();
      throw e;
    } finally {
      writeLock.unlock();
    }
  }

  /** Returns how long the client waited for the answer to its UPGRADE frame, and 0 on a server. */
  long getRoundTripNanos() {
    return roundTripNanos;
  }

  boolean isWriting() {
    return writeLock.isLocked();
  }

  @Override
  public void close() {
    if (!isClosed.getAndSet(true)) {
      transport.close();
    }
  }

  private static void sendUpgrade(Connection connection) throws IOException {
    connection.writer.appendFrame(
        FrameType.UPGRADE, connection.isEncrypted() ? TlsRecords.getFingerprint() : "");
    connection.writer.flush();
  }

  /** The first session has no unread input, because each side has waited for the other's frame. */
  private static ByteTransport switchTransport(
      Connection connection, boolean isClient, SocketBuffers.SilenceListener listener)
      throws IOException {
    String peerFingerprint = connection.reader.decodePayload().readString();
    SocketBuffers socket = new SocketBuffers(connection.getTcpSocket(), isClient, listener);
    return connection.isEncrypted()
        ? TlsRecords.runHandshake(socket, isClient, peerFingerprint)
        : socket;
  }

  private int computeChecksum(ByteBuffer header, ByteBuffer payload) {
    if (transport.detectsCorruption()) {
      return 0;
    }
    CRC32C checksum = new CRC32C();
    checksum.update(header.slice(Integer.BYTES, HEADER_BYTES - Integer.BYTES));
    checksum.update(payload.duplicate());
    return (int) checksum.getValue();
  }
}
