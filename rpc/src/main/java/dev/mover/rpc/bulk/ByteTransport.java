package dev.mover.rpc.bulk;

import java.io.IOException;
import java.nio.ByteBuffer;

/** A blocking byte stream in both directions. One thread may read while another writes. */
interface ByteTransport extends AutoCloseable {
  void readFully(ByteBuffer target) throws IOException;

  /** Buffers all of {@code source}, and sends as much as the buffer cannot hold. */
  void write(ByteBuffer source) throws IOException;

  void flush() throws IOException;

  /** Returns whether a read fails if a byte was changed in transit. */
  boolean detectsCorruption();

  /** Is called once. Ends the blocked calls of other threads. */
  @Override
  void close();
}
