package dev.mover.rpc.connection;

import static dev.mover.rpc.connection.FrameFormat.BULK_BUFFER_BYTES;
import static dev.mover.rpc.connection.FrameFormat.HEADER_BYTES;
import static dev.mover.rpc.connection.FrameFormat.IDLE_BUFFER_BYTES;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.util.Arrays;

/**
 * Buffers frames so that a small call is one write. The sink receives whole frames only, so another
 * thread may insert a keepalive between two writes. Not thread-safe.
 */
public final class FrameWriter {
  public interface Sink {
    void write(byte[] source, int offset, int length) throws IOException;
  }

  private static final int NO_FRAME = -1;

  private final Sink sink;
  private byte[] buffer = new byte[IDLE_BUFFER_BYTES];
  private int limit;
  private int dataFrameOffset = NO_FRAME;

  public FrameWriter(Sink sink) {
    this.sink = sink;
  }

  /** Buffers a frame whose payload is the length-prefixed {@code strings}. */
  public void appendFrame(FrameType type, String... strings) throws IOException {
    appendMessage(type, Empty.getDefaultInstance(), strings);
  }

  /** Buffers a frame whose payload is the length-prefixed {@code strings}, then {@code message}. */
  public void appendMessage(FrameType type, MessageLite message, String... strings)
      throws IOException {
    int payloadBytes = message.getSerializedSize();
    if (payloadBytes > FrameFormat.MAX_MESSAGE_BYTES) {
      throw new IOException(
          "message of %d bytes exceeds the limit of %d bytes"
              .formatted(payloadBytes, FrameFormat.MAX_MESSAGE_BYTES));
    }
    for (String string : strings) {
      payloadBytes += CodedOutputStream.computeStringSizeNoTag(string);
    }
    finishDataFrame();
    reserveBytes(HEADER_BYTES + payloadBytes);
    CodedOutputStream encoder =
        CodedOutputStream.newInstance(buffer, limit + HEADER_BYTES, payloadBytes);
    for (String string : strings) {
      encoder.writeStringNoTag(string);
    }
    message.writeTo(encoder);
    FrameFormat.writeHeader(buffer, limit, type, payloadBytes);
    limit += HEADER_BYTES + payloadBytes;
  }

  /** Coalesces body bytes into DATA frames, and flushes whenever the buffer is full. */
  public void appendData(byte[] source, int offset, int length) throws IOException {
    int copiedBytes = 0;
    while (copiedBytes < length) {
      if (limit + HEADER_BYTES >= BULK_BUFFER_BYTES) {
        flush();
      }
      if (dataFrameOffset == NO_FRAME) {
        reserveBytes(HEADER_BYTES);
        dataFrameOffset = limit;
        limit += HEADER_BYTES;
      }
      int count = Math.min(length - copiedBytes, BULK_BUFFER_BYTES - limit);
      reserveBytes(count);
      System.arraycopy(source, offset + copiedBytes, buffer, limit, count);
      limit += count;
      copiedBytes += count;
    }
  }

  public void flush() throws IOException {
    finishDataFrame();
    if (limit > 0) {
      sink.write(buffer, 0, limit);
      limit = 0;
    }
  }

  void shrinkBuffer() {
    if (limit == 0 && buffer.length > IDLE_BUFFER_BYTES) {
      buffer = new byte[IDLE_BUFFER_BYTES];
    }
  }

  private void finishDataFrame() {
    if (dataFrameOffset != NO_FRAME) {
      FrameFormat.writeHeader(
          buffer, dataFrameOffset, FrameType.DATA, limit - dataFrameOffset - HEADER_BYTES);
      dataFrameOffset = NO_FRAME;
    }
  }

  private void reserveBytes(int count) {
    if (limit + count > buffer.length) {
      buffer = Arrays.copyOf(buffer, Math.max(limit + count, BULK_BUFFER_BYTES) + HEADER_BYTES);
    }
  }
}
