package dev.mover.git.fetch;

import com.google.protobuf.ByteString;
import dev.mover.git.pack.WorkingMemory;
import dev.mover.git.wire.PacketLines;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/** Buffers the pkt-lines of a response. The buffer starts small, as most responses are. */
final class PacketOutput {
  static final int DATA_BAND = 1;
  static final int PROGRESS_BAND = 2;
  static final int ERROR_BAND = 3;

  private static final int LENGTH_BYTES = 4;
  private static final int UNRESERVED_BUFFER_BYTES = 16 << 10;
  private static final int MAX_BUFFER_BYTES = 128 << 10;

  /** The buffers and the thread that a connection keeps while its client does not read. */
  private static final int CONNECTION_BYTES = 256 << 10;

  private static final int HEX_ID_LENGTH = Constants.OBJECT_ID_STRING_LENGTH;

  private final OutputStream output;
  private final @Nullable WorkingMemory memory;
  private int capacityBytes = UNRESERVED_BUFFER_BYTES;
  private byte[] buffer = new byte[1024];
  private int length;
  private boolean started;

  /**
   * The buffer grows to its full size only if {@code memory} has some to spare. A response that
   * overflows it before its first byte is sent also reserves its connection's memory, or throws.
   */
  PacketOutput(OutputStream output, @Nullable WorkingMemory memory) {
    this.output = output;
    this.memory = memory;
  }

  void writeLine(String line) throws IOException {
    beginPacket(line.length() + 1);
    appendString(line);
    buffer[length++] = '\n';
  }

  void writeLineWithoutLineFeed(String line) throws IOException {
    beginPacket(line.length());
    appendString(line);
  }

  /** Writes "ID NAME" followed by {@code suffix}, without allocating. */
  void writeRefLine(ObjectId id, String name, String suffix) throws IOException {
    beginPacket(HEX_ID_LENGTH + name.length() + suffix.length() + 2);
    id.copyTo(buffer, length);
    length += HEX_ID_LENGTH;
    buffer[length++] = ' ';
    appendString(name);
    appendString(suffix);
    buffer[length++] = '\n';
  }

  void writePackets(ByteString packets) throws IOException {
    if (!tryExtendCapacity(length + packets.size()) && packets.size() > capacityBytes) {
      packets.writeTo(drainFullBuffer());
      return;
    }
    ensureCapacity(packets.size());
    packets.copyTo(buffer, length);
    length += packets.size();
  }

  void writeFlushPacket() throws IOException {
    ensureCapacity(LENGTH_BYTES);
    appendString("0000");
  }

  void writeDelimiterPacket() throws IOException {
    ensureCapacity(LENGTH_BYTES);
    appendString("0001");
  }

  void writeBandMessage(int band, String message) throws IOException {
    beginPacket(message.length() + 1);
    buffer[length++] = (byte) band;
    appendString(message);
  }

  /** Writes the buffered packets to the underlying stream and returns that stream. */
  OutputStream drainBuffer() throws IOException {
    output.write(buffer, 0, length);
    length = 0;
    started = true;
    return output;
  }

  /** Returns whether the client may have received part of the response. */
  boolean hasStarted() {
    return started;
  }

  private OutputStream drainFullBuffer() throws IOException {
    if (!started && memory != null) {
      memory.reserveBytes(CONNECTION_BYTES);
    }
    return drainBuffer();
  }

  private void beginPacket(int payloadBytes) throws IOException {
    int packetBytes = LENGTH_BYTES + payloadBytes;
    ensureCapacity(packetBytes);
    PacketLines.encodeLength(packetBytes, buffer, length);
    length += LENGTH_BYTES;
  }

  private void ensureCapacity(int additionalBytes) throws IOException {
    if (!tryExtendCapacity(length + additionalBytes)) {
      drainFullBuffer();
    }
    int requiredBytes = length + additionalBytes;
    if (requiredBytes > buffer.length) {
      buffer =
          Arrays.copyOf(
              buffer, Math.max(requiredBytes, Math.min(4 * requiredBytes, capacityBytes)));
    }
  }

  /** Returns whether the buffer may hold {@code requiredBytes}. */
  private boolean tryExtendCapacity(int requiredBytes) {
    if (requiredBytes > capacityBytes
        && capacityBytes < MAX_BUFFER_BYTES
        && memory != null
        && memory.tryReserveBytes(MAX_BUFFER_BYTES)) {
      capacityBytes = MAX_BUFFER_BYTES;
    }
    return requiredBytes <= capacityBytes;
  }

  // The deprecated method copies the low byte of each char, which is exact for a binary string.
  @SuppressWarnings("deprecation")
  private void appendString(String binaryString) {
    binaryString.getBytes(0, binaryString.length(), buffer, length);
    length += binaryString.length();
  }
}
