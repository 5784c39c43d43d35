package dev.mover.storage.spi;

import dev.mover.protocol.Change;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;

/** Serves reads of changes that a store cannot apply, without writing anything. */
@FunctionalInterface
public interface OverlayReader {
  /**
   * Like {@link CopyStore#read}, but serves the state after the last of {@code changes}. They are
   * committed and consecutive, and the version before the first has been applied.
   *
   * @throws RetryableException if a later change was applied meanwhile; only before any output
   */
  void readWithChanges(List<Change> changes, InputStream request, OutputStream response)
      throws IOException;
}
