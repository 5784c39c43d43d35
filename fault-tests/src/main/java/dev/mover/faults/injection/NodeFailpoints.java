package dev.mover.faults.injection;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Locale;

/**
 * Controls the {@link Failpoints} of one node. An action persists across restarts until cleared.
 */
public record NodeFailpoints(Path directory) {
  /** What a thread does when it reaches the failpoint. */
  public enum Action {
    HALT,
    BLOCK,
    BLOCK_FIRST,
    THROW,
    EIO
  }

  /** Sets the action of {@code name} and resets {@link #isReached}. */
  public void setAction(String name, Action action) throws IOException {
    Files.deleteIfExists(getMarkerFile(name));
    Path temporaryFile = Files.createTempFile(directory, "action", ".tmp");
    Files.writeString(temporaryFile, action.name().toLowerCase(Locale.ROOT));
    Files.move(temporaryFile, directory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
  }

  /** Removes the action of {@code name}, which releases blocked threads. */
  public void clearAction(String name) throws IOException {
    Files.deleteIfExists(directory.resolve(name));
  }

  public boolean isReached(String name) {
    return Files.exists(getMarkerFile(name));
  }

  private Path getMarkerFile(String name) {
    return directory.resolve(name + ".reached");
  }
}
