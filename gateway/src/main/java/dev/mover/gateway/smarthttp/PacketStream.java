package dev.mover.gateway.smarthttp;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/** A stream that a subclass supplies one packet at a time. Not thread-safe. */
abstract class PacketStream extends InputStream {
  private ByteArrayInputStream packet = new ByteArrayInputStream(new byte[0]);

  /** Returns null at the end of the stream, also when it is called again. */
  abstract byte @Nullable [] readPacket() throws IOException;

  @Override
  public final int read() throws IOException {
    byte[] value = new byte[1];
    return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    return tryFillPacket() ? packet.read(target, offset, length) : -1;
  }

  @Override
  public long transferTo(OutputStream output) throws IOException {
    long byteCount = 0;
    while (tryFillPacket()) {
      byteCount += packet.available();
      output.write(packet.readAllBytes());
    }
    return byteCount;
  }

  private boolean tryFillPacket() throws IOException {
    for (byte[] next; packet.available() == 0 && (next = readPacket()) != null; ) {
      packet = new ByteArrayInputStream(next);
    }
    return packet.available() > 0;
  }
}
