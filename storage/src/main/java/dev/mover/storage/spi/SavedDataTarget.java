package dev.mover.storage.spi;

import java.io.IOException;
import java.nio.file.Path;

/** Where a repair saves the unexpected data that it overwrites in place. It is never deleted. */
public record SavedDataTarget(Path directory, SpaceCheck spaceCheck) {
  /** Throws unless the disk has space for {@code byteCount} more bytes. */
  @FunctionalInterface
  public interface SpaceCheck {
    void checkSpace(long byteCount) throws IOException;
  }
}
