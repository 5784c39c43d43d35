package dev.mover.git.pack.write;

import dev.mover.runtime.BulkOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/** Joins small writes, without the lock of a {@code BufferedOutputStream}. Not thread-safe. */
final class BlockOutput extends BulkOutputStream {
  private final OutputStream output;
  private final byte[] buffer;
  private int bufferedBytes;

  BlockOutput(OutputStream output, int blockBytes) {
    this.output = output;
    buffer = new byte[blockBytes];
  }

  @Override
  public void write(byte[] source, int offset, int length) throws IOException {
    if (length > buffer.length - bufferedBytes) {
      drainBuffer();
    }
    if (length >= buffer.length) {
      output.write(source, offset, length);
    } else {
      System.arraycopy(source, offset, buffer, bufferedBytes, length);
      bufferedBytes += length;
    }
  }

  /** Writes the buffered bytes, and does not flush the underlying stream. */
  void drainBuffer() throws IOException {
    output.write(buffer, 0, bufferedBytes);
    bufferedBytes = 0;
  }

  @Override
  public void flush() throws IOException {
    drainBuffer();
    output.flush();
  }
}
