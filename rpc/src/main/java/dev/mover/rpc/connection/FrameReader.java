package dev.mover.rpc.connection;

import static dev.mover.rpc.connection.FrameFormat.HEADER_BYTES;
import static dev.mover.rpc.connection.FrameFormat.IDLE_BUFFER_BYTES;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ProtocolException;
import java.net.SocketException;
import java.nio.ByteBuffer;

/** Reads frames, and exposes a payload only after its checksum is verified. Not thread-safe. */
public final class FrameReader {
  /** Has the contract of {@link InputStream#read(byte[], int, int)}. */
  interface Source {
    int read(byte[] target, int offset, int length) throws IOException;
  }

  private final Source source;
  private byte[] buffer = new byte[IDLE_BUFFER_BYTES];
  // [position, frameEnd) is unread payload; [frameEnd, limit) belongs to later frames.
  private int position;
  private int frameEnd;
  private int limit;

  FrameReader(Source source) {
    this.source = source;
  }

  /** Advances to the next frame, discarding any unread payload of the current one. */
  public FrameType readFrame() throws IOException {
    position = frameEnd;
    fillBuffer(HEADER_BYTES);
    int payloadBytes = getHeaderField(FrameFormat.LENGTH_OFFSET);
    if (payloadBytes < 0 || payloadBytes > FrameFormat.MAX_PAYLOAD_BYTES) {
      throw new ProtocolException("frame length " + payloadBytes + " is out of range");
    }
    fillBuffer(HEADER_BYTES + payloadBytes);
    if (getHeaderField(0) != FrameFormat.computeChecksum(buffer, position, payloadBytes)) {
      throw new ProtocolException("frame checksum mismatch");
    }
    FrameType type = FrameType.fromCode(buffer[position + FrameFormat.TYPE_OFFSET]);
    position += HEADER_BYTES;
    frameEnd = position + payloadBytes;
    return type;
  }

  public int getRemainingBytes() {
    return frameEnd - position;
  }

  boolean hasBufferedHeader() {
    return limit - frameEnd >= HEADER_BYTES;
  }

  /** Returns whether {@link #readFrame} can complete without reading from the source. */
  public boolean hasBufferedFrame() {
    return hasBufferedHeader()
        && getHeaderField(FrameFormat.LENGTH_OFFSET) <= limit - frameEnd - HEADER_BYTES;
  }

  int readPayload(byte[] target, int offset, int length) {
    int count = Math.min(length, getRemainingBytes());
    System.arraycopy(buffer, position, target, offset, count);
    position += count;
    return count;
  }

  public int transferPayload(OutputStream target) throws IOException {
    int count = getRemainingBytes();
    target.write(buffer, position, count);
    position = frameEnd;
    return count;
  }

  /** Consumes the payload. The decoder is valid until the next frame is read. */
  public CodedInputStream decodePayload() {
    CodedInputStream decoder = CodedInputStream.newInstance(buffer, position, getRemainingBytes());
    position = frameEnd;
    return decoder;
  }

  void shrinkBuffer() {
    if (buffer.length > IDLE_BUFFER_BYTES && limit - frameEnd <= IDLE_BUFFER_BYTES) {
      compactInto(new byte[IDLE_BUFFER_BYTES]);
    }
  }

  private int getHeaderField(int offset) {
    return ByteBuffer.wrap(buffer).getInt(frameEnd + offset);
  }

  private void fillBuffer(int requiredBytes) throws IOException {
    if (limit - frameEnd >= requiredBytes) {
      return;
    }
    // Space for one more header saves a system call per bulk frame and keeps compaction cheap.
    compactInto(requiredBytes > buffer.length ? new byte[requiredBytes + HEADER_BYTES] : buffer);
    while (limit < requiredBytes) {
      int count = source.read(buffer, limit, buffer.length - limit);
      if (count < 0) {
        throw new SocketException("connection closed by the peer");
      }
      limit += count;
    }
  }

  private void compactInto(byte[] target) {
    limit -= frameEnd;
    System.arraycopy(buffer, frameEnd, target, 0, limit);
    buffer = target;
    position = 0;
    frameEnd = 0;
  }
}
