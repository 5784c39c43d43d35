package dev.mover.storage.spi;

import java.io.IOException;
import java.nio.file.Path;

/**
 * The unflushed changes of a store that keeps them in memory, and whose redo cannot erase a
 * modification of its files. An old copy in such a store can be verified and deleted without first
 * writing its last changes.
 */
@FunctionalInterface
public interface WriteBuffer {
  /**
   * Returns a store with the same applied and flushed state, for files that were just renamed to
   * {@code directory}. The earlier store was flushed at least once, and is not used afterwards.
   */
  CopyStore reopenAfterRename(Path directory) throws IOException;

  /** Returns whether the store must be closed before a stamp of its files can count. */
  default boolean hasWritableFiles() {
    return false;
  }
}
