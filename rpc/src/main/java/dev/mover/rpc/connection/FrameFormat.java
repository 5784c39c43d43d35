package dev.mover.rpc.connection;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Frame layout, big-endian: CRC32C of the rest (4), payload length (4), type (1), payload. */
public final class FrameFormat {
  static final int LENGTH_OFFSET = 4;
  static final int TYPE_OFFSET = 8;
  public static final int HEADER_BYTES = 9;
  public static final int MAX_MESSAGE_BYTES = 64 << 20;

  /** A message and the method name before it. */
  static final int MAX_PAYLOAD_BYTES = MAX_MESSAGE_BYTES + 1024;

  /** The most that {@link java.net.Socket} streams transfer in one system call. */
  public static final int BULK_BUFFER_BYTES = 128 << 10;

  /** What an idle connection retains in each direction. */
  public static final int IDLE_BUFFER_BYTES = 16 << 10;

  private FrameFormat() {}

  /** Fills in the header of the frame at {@code offset}, whose payload is already in the buffer. */
  static void writeHeader(byte[] buffer, int offset, FrameType type, int payloadBytes) {
    ByteBuffer view = ByteBuffer.wrap(buffer);
    view.putInt(offset + LENGTH_OFFSET, payloadBytes).put(offset + TYPE_OFFSET, type.code);
    view.putInt(offset, computeChecksum(buffer, offset, payloadBytes));
  }

  static int computeChecksum(byte[] buffer, int offset, int payloadBytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer, offset + LENGTH_OFFSET, HEADER_BYTES - LENGTH_OFFSET + payloadBytes);
    return (int) checksum.getValue();
  }
}
