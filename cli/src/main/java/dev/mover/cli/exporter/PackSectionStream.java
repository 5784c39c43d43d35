package dev.mover.cli.exporter;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mover.git.wire.PacketLines;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/** The pack in the side-band packets of a fetch's "packfile" section. */
final class PackSectionStream extends InputStream {
  private static final int DATA_BAND = 1;
  private static final int ERROR_BAND = 3;

  private final InputStream packets;
  private ByteBuffer data = ByteBuffer.allocate(0);
  private boolean hasEnded;

  PackSectionStream(InputStream packets) {
    this.packets = packets;
  }

  @Override
  public int read() throws IOException {
    return fillBuffer() ? Byte.toUnsignedInt(data.get()) : -1;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (length > 0 && !fillBuffer()) {
      return -1;
    }
    int byteCount = Math.min(length, data.remaining());
    data.get(target, offset, byteCount);
    return byteCount;
  }

  @Override
  public void close() throws IOException {
    packets.close();
  }

  /** Returns false at the end of the section. */
  private boolean fillBuffer() throws IOException {
    while (!hasEnded && !data.hasRemaining()) {
      byte[] packet = PacketLines.readPacket(packets);
      if (packet == null) {
        hasEnded = true;
      } else if (packet.length > 0 && packet[0] == DATA_BAND) {
        data = ByteBuffer.wrap(packet, 1, packet.length - 1);
      } else if (packet.length > 0 && packet[0] == ERROR_BAND) {
        throw new IOException(new String(packet, 1, packet.length - 1, UTF_8).strip());
      }
    }
    return !hasEnded;
  }
}
