package dev.mover.faults.injection;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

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
    EIO,
    PASS
  }

  /** Sets the action of {@code name} and resets {@link #isReached}. */
  public void setAction(String name, Action action) throws IOException {
    resetReached(name);
    Path temporaryFile = Files.createTempFile(directory, "action", ".tmp");
    Files.writeString(temporaryFile, action.name().toLowerCase(Locale.ROOT));
    Files.move(temporaryFile, directory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
  }

  /** Removes the action of {@code name}, which releases blocked threads. */
  public void clearAction(String name) throws IOException {
    Files.deleteIfExists(directory.resolve(name));
  }

  public void resetReached(String name) throws IOException {
    Files.deleteIfExists(getMarkerFile(name));
  }

  public boolean isReached(String name) {
    return Files.exists(getMarkerFile(name));
  }

  /** Returns one of {@code names} that a node has reached, or empty after {@code timeout}. */
  public static Optional<String> awaitAny(
      List<NodeFailpoints> nodes, List<String> names, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    Optional<String> reached = Optional.empty();
    while (reached.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(25));
      reached =
          names.stream()
              .filter(name -> nodes.stream().anyMatch(node -> node.isReached(name)))
              .findFirst();
    }
    return reached;
  }

  private Path getMarkerFile(String name) {
    return directory.resolve(name + ".reached");
  }
}
