package dev.mover.gateway.smarthttp;

import com.google.protobuf.ByteString;
import dev.mover.runtime.BulkOutputStream;
import dev.mover.runtime.time.Deadline;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Collections;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Withholds a git response until it is complete, so that a different one can replace it. The client
 * receives only the lines before a pack, and keepalives. Not thread-safe.
 */
final class ResponseSpool extends BulkOutputStream {
  private static final int MAX_BAND = 3;

  /** About 4 KiB, because clients commonly set git's http.lowSpeedLimit to 1,000 bytes/s. */
  private static final byte[] KEEPALIVES =
      ByteString.copyFrom(Collections.nCopies(800, ResponseProgress.KEEPALIVE)).toByteArray();

  private enum State {
    /** No side band has begun, and the client has received nothing. */
    LINES,
    /** The client has received the lines before the side band. */
    SIDE_BAND,
    /** The response is complete, does not fit, or is a pack that permits no keepalive. */
    STREAMING
  }

  private final OutputStream client;
  private final Supplier<Spool> spoolSupplier;
  private final int bufferBytes;
  private final Duration keepaliveInterval;

  /** The length of the next packet and its first byte, until they show its kind. */
  private final byte[] header = new byte[ResponseProgress.LENGTH_BYTES + 1];

  private int headerBytes;
  private long remainingPacketBytes;
  private State state = State.LINES;
  private boolean isSendingLines;
  private OutputStream buffer;
  private @Nullable Spool spool;
  private Deadline nextKeepalive = Deadline.NONE;

  /** A response of up to {@code bufferBytes} uses no spool of {@code spoolSupplier}. */
  ResponseSpool(
      OutputStream client,
      Supplier<Spool> spoolSupplier,
      int bufferBytes,
      Duration keepaliveInterval) {
    this.client = client;
    this.spoolSupplier = spoolSupplier;
    this.bufferBytes = bufferBytes;
    this.keepaliveInterval = keepaliveInterval;
    buffer = new BufferedOutputStream(new OverflowStream(), bufferBytes);
  }

  /** Returns whether bytes now pass at the pace of the client. */
  boolean isStreaming() {
    return state == State.STREAMING;
  }

  @Override
  public void write(byte[] source, int offset, int length) throws IOException {
    int index = offset;
    int end = offset + length;
    while (index < end && state == State.LINES) {
      if (remainingPacketBytes > 0) {
        int byteCount = (int) Math.min(remainingPacketBytes, end - index);
        buffer.write(source, index, byteCount);
        remainingPacketBytes -= byteCount;
        index += byteCount;
      } else {
        addHeaderByte(source[index++]);
      }
    }
    buffer.write(source, index, end - index);
    if (state == State.STREAMING) {
      buffer.flush();
    } else if (state == State.SIDE_BAND && nextKeepalive.isExpired()) {
      client.write(KEEPALIVES);
      nextKeepalive = Deadline.after(keepaliveInterval);
    }
  }

  /** Sends what is withheld, and withholds nothing further. */
  void sendContent() throws IOException {
    beginStreaming();
    writeHeader();
    buffer.flush();
  }

  /** Drops what is withheld. The next write must continue what the client has received. */
  void discardContent() throws IOException {
    headerBytes = 0;
    remainingPacketBytes = 0;
    buffer = new BufferedOutputStream(new OverflowStream(), bufferBytes);
    close();
  }

  @Override
  public void close() throws IOException {
    try (Spool _ = spool) {
      spool = null;
    }
  }

  private void addHeaderByte(byte value) throws IOException {
    header[headerBytes++] = value;
    if (headerBytes < ResponseProgress.LENGTH_BYTES) {
      return;
    }
    long packetBytes = ResponseProgress.parsePacketLength(header);
    if (packetBytes == ResponseProgress.UNFRAMED_LENGTH) {
      beginStreaming();
    } else if (packetBytes > headerBytes && headerBytes < header.length) {
      return;
    } else if (headerBytes == header.length && value >= 1 && value <= MAX_BAND) {
      beginSideBand();
    } else {
      remainingPacketBytes = Math.max(0, packetBytes - headerBytes);
    }
    writeHeader();
  }

  private void writeHeader() throws IOException {
    buffer.write(header, 0, headerBytes);
    headerBytes = 0;
  }

  private void beginSideBand() throws IOException {
    sendSpool();
    isSendingLines = true;
    buffer.flush();
    isSendingLines = false;
    state = State.SIDE_BAND;
    nextKeepalive = Deadline.after(keepaliveInterval);
  }

  private void beginStreaming() throws IOException {
    state = State.STREAMING;
    sendSpool();
  }

  private void sendSpool() throws IOException {
    if (spool != null) {
      spool.writeTo(client);
      close();
    }
  }

  /** Receives the bytes that leave {@link #buffer}. */
  private final class OverflowStream extends BulkOutputStream {
    @Override
    public void write(byte[] source, int offset, int length) throws IOException {
      if (state != State.STREAMING && !isSendingLines) {
        if (spool == null) {
          spool = spoolSupplier.get();
        }
        if (spool.tryAppend(source, offset, length)) {
          return;
        }
        state = State.STREAMING;
      }
      if (spool == null) {
        client.write(source, offset, length);
      } else {
        // Storage would time out if it had to wait until the client has read the whole spool.
        spool.rotateContent(source, offset, length, client);
      }
    }
  }
}
