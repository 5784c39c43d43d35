package dev.mover.cli.importer;

import dev.mover.cli.output.ErrorMessages;
import dev.mover.runtime.file.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The directory of the baselines. Closing deletes a temporary one. */
public record StateDirectory(Path path, boolean isTemporary) implements Closeable {
  /**
   * Opens {@code requestedPath}, or the default if that is null. A temporary directory replaces an
   * unwritable default unless {@code mustPersist}.
   */
  public static StateDirectory open(
      @Nullable Path requestedPath, boolean mustPersist, Consumer<String> warnings)
      throws IOException {
    Path path = requestedPath != null ? requestedPath : getDefaultPath();
    try {
      DurableFiles.createDirectories(path);
      if (!Files.isWritable(path)) {
        throw new AccessDeniedException(path.toString());
      }
      return new StateDirectory(path, /* isTemporary= */ false);
    } catch (IOException e) {
      String problem = "--state-dir " + path + " is not writable: " + ErrorMessages.describe(e);
      if (requestedPath != null || mustPersist) {
        throw new IOException(problem, e);
      }
      warnings.accept(problem + "; a later incremental import needs --adopt");
      return new StateDirectory(
          Files.createTempDirectory("mover-import-"), /* isTemporary= */ true);
    }
  }

  @Override
  public void close() throws IOException {
    if (isTemporary) {
      DurableFiles.deleteRecursively(path);
    }
  }

  private static Path getDefaultPath() {
    Map<String, String> environment = System.getenv();
    Path stateHome = Path.of(environment.getOrDefault("XDG_STATE_HOME", ""));
    String home = environment.getOrDefault("HOME", System.getProperty("user.home"));
    return (stateHome.isAbsolute() ? stateHome : Path.of(home, ".local/state"))
        .resolve("mover/imports");
  }
}
