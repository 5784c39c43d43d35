package dev.mover.rpc.bulk;

import dev.mover.rpc.connection.Connection;
import dev.mover.rpc.connection.FrameFormat;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;

/** A TCP socket with a buffer in each direction. */
final class SocketBuffers implements ByteTransport {
  /** Silence is counted in these, so a pause of this process is not attributed to the peer. */
  static final Duration SILENCE_INTERVAL = Duration.ofMillis(250);

  /** For the direction of the requests. It holds the largest TLS record. */
  private static final int SMALL_BUFFER_BYTES = 20 << 10;

  /** Runs on the reading thread, and ends the read by throwing. */
  @FunctionalInterface
  interface SilenceListener {
    /** {@code intervalCount} intervals have passed without input. */
    void handleSilence(int intervalCount) throws IOException;
  }

  private final Socket socket;
  private final InputStream inputStream;
  private final OutputStream outputStream;
  private final SilenceListener listener;
  private final ByteBuffer input;
  private final ByteBuffer output;

  SocketBuffers(Socket socket, boolean isClient, SilenceListener listener) throws IOException {
    this.socket = socket;
    this.listener = listener;
    socket.setSoTimeout(Math.toIntExact(SILENCE_INTERVAL.toMillis()));
    inputStream = socket.getInputStream();
    outputStream = socket.getOutputStream();
    input = ByteBuffer.allocate(isClient ? FrameFormat.BULK_BUFFER_BYTES : SMALL_BUFFER_BYTES);
    output = ByteBuffer.allocate(isClient ? SMALL_BUFFER_BYTES : FrameFormat.BULK_BUFFER_BYTES);
    input.flip();
  }

  /** Copies as many bytes as {@code source} has and {@code target} takes. */
  static void copyBytes(ByteBuffer source, ByteBuffer target) {
    int count = Math.min(source.remaining(), target.remaining());
    target.put(target.position(), source, source.position(), count);
    source.position(source.position() + count);
    target.position(target.position() + count);
  }

  int getInputBufferBytes() {
    return input.capacity();
  }

  int getOutputBufferBytes() {
    return output.capacity();
  }

  /** Appends at least one byte to {@code target}, unless that is full. */
  void readAvailable(ByteBuffer target) throws IOException {
    if (!input.hasRemaining()) {
      fillInput();
    }
    copyBytes(input, target);
  }

  private void fillInput() throws IOException {
    for (int intervalCount = 1; ; intervalCount++) {
      int count;
      try {
        count = inputStream.read(input.array());
      } catch (SocketTimeoutException _) {
        listener.handleSilence(intervalCount);
        continue;
      }
      if (count <= 0) {
        throw new SocketException("connection closed by the peer");
      }
      input.position(0).limit(count);
      return;
    }
  }

  @Override
  public void readFully(ByteBuffer target) throws IOException {
    while (target.hasRemaining()) {
      readAvailable(target);
    }
  }

  @Override
  public void write(ByteBuffer source) throws IOException {
    for (copyBytes(source, output); source.hasRemaining(); copyBytes(source, output)) {
      flush();
    }
  }

  @Override
  public void flush() throws IOException {
    outputStream.write(output.array(), 0, output.position());
    output.clear();
  }

  @Override
  public boolean detectsCorruption() {
    return false;
  }

  @Override
  public void close() {
    Connection.closeSocket(socket);
  }
}
