package dev.mover.gateway.ssh;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.mover.git.wire.PacketLines;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.Consumer;

/** The pkt-lines of a stream up to and including the next flush. It reads nothing beyond that. */
final class SectionStream extends InputStream {
  private static final int LENGTH_BYTES = 4;

  private final InputStream input;
  private final Consumer<String> observer;
  private InputStream packet = InputStream.nullInputStream();
  private boolean hasReadFlush;

  /** {@code observer} receives each line as a binary string, with its line feed if it has one. */
  SectionStream(InputStream input, Consumer<String> observer) {
    this.input = input;
    this.observer = observer;
  }

  @Override
  public int read() throws IOException {
    return fillPacket() ? packet.read() : -1;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (length == 0) {
      return 0;
    }
    return fillPacket() ? packet.read(target, offset, length) : -1;
  }

  private boolean fillPacket() throws IOException {
    if (packet.available() > 0) {
      return true;
    }
    if (hasReadFlush) {
      return false;
    }
    byte[] payload = PacketLines.readPacket(input);
    hasReadFlush = payload == null;
    byte[] bytes = new byte[LENGTH_BYTES + (payload == null ? 0 : payload.length)];
    if (payload == null || payload.length == 0) {
      PacketLines.encodeLength(hasReadFlush ? 0 : 1, bytes, 0);
    } else {
      PacketLines.encodeLength(bytes.length, bytes, 0);
      System.arraycopy(payload, 0, bytes, LENGTH_BYTES, payload.length);
      observer.accept(new String(payload, ISO_8859_1));
    }
    packet = new ByteArrayInputStream(bytes);
    return true;
  }
}
