package dev.mover.storage.spi;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Provides the temporary files of one request, and decides whether they may grow. */
public interface TemporaryStorage {
  /** Returns an unused path. */
  Path allocateTemporaryPath();

  /**
   * Precedes each write of {@code byteCount} bytes to a temporary file.
   *
   * @throws InsufficientSpaceException if the write would use the node's reserved space
   */
  default void chargeSpace(long byteCount) throws IOException {}

  /** Opens {@code file} for writes that are charged with {@link #chargeSpace}. */
  default OutputStream openChargedOutput(Path file) throws IOException {
    return new FilterOutputStream(Files.newOutputStream(file)) {
      @Override
      public void write(int value) throws IOException {
        chargeSpace(1);
        out.write(value);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        chargeSpace(length);
        out.write(bytes, offset, length);
      }
    };
  }
}
