package dev.mover.gateway.ssh;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.mover.git.wire.PacketLines;
import dev.mover.runtime.BulkOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/** Gives the first pkt-lines of a response to a handler, and passes the rest on unchanged. */
final class LineFilter extends BulkOutputStream {
  private static final int LENGTH_BYTES = 4;

  @FunctionalInterface
  interface Handler {
    /** {@code line} is null for a flush. Returns whether the next line is for the handler too. */
    boolean handleLine(@Nullable String line) throws IOException;
  }

  private final OutputStream output;
  private final Handler handler;
  private final ByteArrayOutputStream packet = new ByteArrayOutputStream();
  private int packetBytes = LENGTH_BYTES;
  private boolean isFiltering = true;

  LineFilter(OutputStream output, Handler handler) {
    this.output = output;
    this.handler = handler;
  }

  @Override
  public void write(byte[] source, int offset, int length) throws IOException {
    int index = offset;
    int end = offset + length;
    while (isFiltering && index < end) {
      int byteCount = Math.min(end - index, packetBytes - packet.size());
      packet.write(source, index, byteCount);
      index += byteCount;
      if (packet.size() == LENGTH_BYTES) {
        packetBytes = Math.max(LENGTH_BYTES, Integer.parseInt(packet.toString(ISO_8859_1), 16));
      }
      if (packet.size() == packetBytes) {
        String line = PacketLines.readLine(new ByteArrayInputStream(packet.toByteArray()));
        packet.reset();
        packetBytes = LENGTH_BYTES;
        isFiltering = handler.handleLine(line);
      }
    }
    output.write(source, index, end - index);
    if (!isFiltering) {
      // The stream may be a pack's keepalives.
      output.flush();
    }
  }
}
