package dev.mover.rpc.connection;

import dev.mover.runtime.BulkOutputStream;
import java.io.Flushable;
import java.io.IOException;
import java.util.Objects;

/**
 * The sending side of a body. {@code close} does nothing, so that a try-with-resources block that
 * exits with an exception cannot mark a truncated body as complete.
 */
public final class BodyOutputStream extends BulkOutputStream {
  private final FrameWriter.Sink sink;
  private final Flushable flusher;

  public BodyOutputStream(FrameWriter.Sink sink, Flushable flusher) {
    this.sink = sink;
    this.flusher = flusher;
  }

  @Override
  public void write(byte[] source, int offset, int length) throws IOException {
    Objects.checkFromIndexSize(offset, length, source.length);
    sink.write(source, offset, length);
  }

  @Override
  public void flush() throws IOException {
    flusher.flush();
  }
}
