package dev.mover.runtime;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;

/** An output stream whose subclasses implement only the write of an array range. */
public abstract class BulkOutputStream extends OutputStream {
  private static final int COPY_BYTES = 64 << 10;

  @Override
  public final void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public abstract void write(byte[] bytes, int offset, int length) throws IOException;

  /** Writes the remaining bytes of {@code source}. A subclass may spare the copy on the heap. */
  public void write(ByteBuffer source) throws IOException {
    copyBuffer(source, this);
  }

  /** Like {@link #write(ByteBuffer)}, for any stream. */
  public static void writeBuffer(ByteBuffer source, OutputStream output) throws IOException {
    if (output instanceof BulkOutputStream bulkOutput) {
      bulkOutput.write(source);
    } else {
      copyBuffer(source, output);
    }
  }

  private static void copyBuffer(ByteBuffer source, OutputStream output) throws IOException {
    byte[] part = new byte[Math.min(source.remaining(), COPY_BYTES)];
    while (source.hasRemaining()) {
      int partBytes = Math.min(part.length, source.remaining());
      source.get(part, 0, partBytes);
      output.write(part, 0, partBytes);
    }
  }
}
