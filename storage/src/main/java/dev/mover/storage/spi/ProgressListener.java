package dev.mover.storage.spi;

import java.io.IOException;

/** Learns that a long operation is computing, or waiting for its turn for memory. */
@FunctionalInterface
public interface ProgressListener {
  ProgressListener NONE = () -> {};

  /** Called several times a second. An exception ends the operation. */
  void reportProgress() throws IOException;
}
