package dev.mover.gateway.smarthttp;

import com.google.protobuf.ByteString;
import dev.mover.runtime.BulkOutputStream;
import dev.mover.runtime.time.Deadline;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Collections;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Withholds a git response until it is complete, so that a different one can replace it and other
 * requests can share it. The client receives only the lines before a pack, and keepalives. Not
 * thread-safe.
 */
final class ResponseSpool extends BulkOutputStream {
  static final int ERROR_BAND = 3;

  /** Longer lines could wait for this client, and with them the requests that share the pack. */
  private static final int MAX_SHARED_LINES_BYTES = 32 << 10;

  /** About 4 KiB, because clients commonly set git's http.lowSpeedLimit to 1,000 bytes/s. */
  static final byte[] KEEPALIVES =
      ByteString.copyFrom(Collections.nCopies(800, ResponseProgress.KEEPALIVE)).toByteArray();

  private enum State {
    /** The response lists refs, so none of it is parsed, and the client has received nothing. */
    LISTING,
    /** No side band has begun, and the client has received nothing. */
    LINES,
    /** The client has received the lines before the side band. */
    SIDE_BAND,
    /** The response does not fit, or is a pack that permits no keepalive. */
    STREAMING
  }

  private final OutputStream client;
  private final Supplier<ResponseBuffer> bufferSupplier;
  private final Duration keepaliveInterval;

  /** The length of the next packet and its first byte, until they show its kind. */
  private final byte[] header = new byte[ResponseProgress.LENGTH_BYTES + 1];

  private int headerBytes;
  private long remainingPacketBytes;
  private State state;
  private boolean hasErrorMessage;
  private @Nullable ResponseBuffer buffer;
  private @Nullable ByteString sentLines;
  private @Nullable SharedResponse shared;
  private Deadline nextKeepalive = Deadline.NONE;

  ResponseSpool(
      OutputStream client,
      Supplier<ResponseBuffer> bufferSupplier,
      boolean isRefListing,
      Duration keepaliveInterval) {
    this.client = client;
    this.bufferSupplier = bufferSupplier;
    this.keepaliveInterval = keepaliveInterval;
    state = isRefListing ? State.LISTING : State.LINES;
  }

  /** Returns whether bytes now pass at the pace of the client. */
  boolean isStreaming() {
    return state == State.STREAMING || (buffer != null && buffer.isFull());
  }

  /** Returns the lines before the pack, if the client has them and they are short. */
  @Nullable ByteString getSentLines() {
    return sentLines;
  }

  /** Makes this spool the producer of {@code response}. */
  void shareAs(SharedResponse response) {
    shared = response;
    if (sentLines != null) {
      response.publishLines(sentLines);
    }
  }

  @Override
  public void write(byte[] source, int offset, int length) throws IOException {
    int index = offset;
    int end = offset + length;
    while (index < end && (state == State.LINES || state == State.SIDE_BAND)) {
      if (remainingPacketBytes > 0) {
        int byteCount = (int) Math.min(remainingPacketBytes, end - index);
        withholdBytes(source, index, byteCount);
        remainingPacketBytes -= byteCount;
        index += byteCount;
      } else {
        addHeaderByte(source[index++]);
      }
    }
    if (index < end) {
      withholdBytes(source, index, end - index);
    }
    if (shared != null) {
      shared.recordProgress();
    }
    if (state == State.SIDE_BAND && nextKeepalive.isExpired()) {
      client.write(KEEPALIVES);
      nextKeepalive = Deadline.after(keepaliveInterval);
    }
  }

  /**
   * Ends the response. Returns what the client lacks, which the caller sends and closes, or null if
   * that is nothing or the shared response has taken it.
   */
  @Nullable ResponseBuffer finishContent() throws IOException {
    writeHeader();
    ResponseBuffer content = buffer;
    buffer = null;
    boolean isShareable = state == State.LISTING || (state == State.SIDE_BAND && !hasErrorMessage);
    state = State.STREAMING;
    if (shared != null && content != null && isShareable && shared.tryComplete(content)) {
      return null;
    }
    stopSharing();
    return content;
  }

  /** Drops what is withheld. The next write must continue what the client has received. */
  void discardContent() throws IOException {
    headerBytes = 0;
    remainingPacketBytes = 0;
    hasErrorMessage = false;
    try (ResponseBuffer _ = buffer) {
      buffer = null;
    }
  }

  @Override
  public void close() throws IOException {
    discardContent();
  }

  private void withholdBytes(byte[] source, int offset, int length) throws IOException {
    if (buffer == null && state == State.STREAMING) {
      client.write(source, offset, length);
      return;
    }
    if (buffer == null) {
      buffer = bufferSupplier.get();
    }
    buffer.append(source, offset, length, client);
    if (buffer.isFull()) {
      state = State.STREAMING;
      stopSharing();
    }
  }

  private void addHeaderByte(byte value) throws IOException {
    header[headerBytes++] = value;
    if (headerBytes < ResponseProgress.LENGTH_BYTES) {
      return;
    }
    long packetBytes = ResponseProgress.parsePacketLength(header);
    boolean hasBand = headerBytes == header.length && value >= 1 && value <= ERROR_BAND;
    if (packetBytes == ResponseProgress.UNFRAMED_LENGTH && state == State.LINES) {
      state = State.STREAMING;
      stopSharing();
      sendBuffer();
    } else if (packetBytes > headerBytes && headerBytes < header.length) {
      return;
    } else if (hasBand && state == State.LINES) {
      beginSideBand();
    }
    hasErrorMessage |= hasBand && value == ERROR_BAND;
    remainingPacketBytes = Math.max(0, packetBytes - headerBytes);
    writeHeader();
  }

  private void writeHeader() throws IOException {
    if (headerBytes > 0) {
      withholdBytes(header, 0, headerBytes);
      headerBytes = 0;
    }
  }

  private void beginSideBand() throws IOException {
    if (buffer != null && buffer.getSizeBytes() <= MAX_SHARED_LINES_BYTES) {
      ByteString.Output lines = ByteString.newOutput();
      buffer.writeTo(lines);
      sentLines = lines.toByteString();
    }
    if (shared != null && sentLines != null) {
      shared.publishLines(sentLines);
    } else {
      stopSharing();
    }
    sendBuffer();
    state = State.SIDE_BAND;
    nextKeepalive = Deadline.after(keepaliveInterval);
  }

  private void sendBuffer() throws IOException {
    try (ResponseBuffer content = buffer) {
      buffer = null;
      if (content != null) {
        content.writeTo(client);
      }
    }
  }

  private void stopSharing() {
    if (shared != null) {
      shared.abandon();
      shared = null;
    }
  }
}
