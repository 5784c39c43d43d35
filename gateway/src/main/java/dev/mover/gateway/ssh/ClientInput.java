package dev.mover.gateway.ssh;

import dev.mover.git.wire.PacketLines;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** What git sends during one command: several requests, with no marker of their ends. */
final class ClientInput extends BufferedInputStream {
  ClientInput(InputStream input) {
    super(input);
  }

  /** Waits for the next request, and returns false if git ends the stream or sends only a flush. */
  boolean awaitRequest() throws IOException {
    mark(PacketLines.MAX_PACKET_BYTES);
    if (read() < 0) {
      return false;
    }
    reset();
    boolean hasRequest = PacketLines.readPacket(this) != null;
    if (hasRequest) {
      reset();
    }
    mark(0);
    return hasRequest;
  }

  /** See {@link PacketLines#readLine}. */
  @Nullable String readLine() throws IOException {
    return PacketLines.readLine(this);
  }
}
