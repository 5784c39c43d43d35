package dev.mover.volume.nbd;

import java.nio.file.Path;

/** The disk space in which slow uploads continue, which the gateway's other requests share. */
public interface UploadSpool {
  /** The space of one upload. For one thread. */
  interface Usage extends AutoCloseable {
    /** Returns false if {@code byteCount} more bytes would exceed the share of the volume. */
    boolean tryAddBytes(int byteCount);

    /** Releases all added bytes. */
    @Override
    void close();
  }

  Path getDirectory();

  Usage createUploadUsage(String resourceId);
}
