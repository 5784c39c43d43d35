package dev.mover.runtime.failure;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Named points at which a test interrupts a real process.
 *
 * <p>Disabled unless the environment variable {@value #DIRECTORY_VARIABLE} names a directory. A
 * file there with the name of a point selects its action: {@code halt}, {@code block} (until the
 * file is removed or its action changes), {@code block_first} (like {@code block}, but later
 * threads pass), {@code throw}, {@code eio} or {@code pass}. Reaching such a point first creates
 * the file {@code <name>.reached}.
 */
public final class Failpoints {
  public static final String DIRECTORY_VARIABLE = "MOVER_FAILPOINT_DIRECTORY";

  private static final @Nullable String DIRECTORY = System.getenv(DIRECTORY_VARIABLE);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private Failpoints() {}

  /** Performs the action configured for {@code name}, if any. */
  public static void reach(String name) throws IOException {
    if (DIRECTORY != null) {
      performAction(Path.of(DIRECTORY), name);
    }
  }

  /** Reaches {@code name}, and then {@code name@resourceId}, which affects one resource only. */
  public static void reach(String name, String resourceId) throws IOException {
    if (DIRECTORY != null) {
      reach(name);
      reach(name + "@" + URLEncoder.encode(resourceId, StandardCharsets.UTF_8));
    }
  }

  /**
   * Like {@link #reach(String, String)}, but {@code throw} raises an {@link UncheckedIOException}.
   */
  public static void reachUnchecked(String name, String resourceId) {
    try {
      reach(name, resourceId);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Like {@link #reachUnchecked} followed by {@code continuation}, but never blocks the caller. */
  public static <T> CompletableFuture<T> reachAsync(
      String name, String resourceId, Supplier<CompletableFuture<T>> continuation) {
    return isConfigured(name)
        ? CompletableFuture.runAsync(
                () -> reachUnchecked(name, resourceId), Thread::startVirtualThread)
            .thenCompose(_ -> continuation.get())
        : continuation.get();
  }

  /**
   * Returns whether a point whose name starts with {@code prefix} has a file. Code that must not
   * block then passes its request to a thread that may.
   */
  public static boolean isConfigured(String prefix) {
    if (DIRECTORY == null) {
      return false;
    }
    String[] names =
        new File(DIRECTORY)
            .list((_, name) -> name.startsWith(prefix) && !name.endsWith(".reached"));
    return names != null && names.length > 0;
  }

  static void performAction(Path directory, String name) throws IOException {
    Path file = directory.resolve(name);
    String action = readAction(file);
    if (action.isEmpty()) {
      return;
    }
    boolean isFirst = directory.resolve(name + ".reached").toFile().createNewFile();
    while (action.equals("block") || (isFirst && action.equals("block_first"))) {
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      action = readAction(file);
    }
    switch (action) {
      case "", "pass", "block_first" -> {}
      case "halt" -> throw Fatal.halt("failpoint " + name, null);
      case "throw" -> throw new IOException("injected failure at failpoint " + name);
      case "eio" -> throw new IOException("failpoint " + name + ": Input/output error");
      default ->
          throw new IOException("failpoint " + name + " has unknown action '" + action + "'");
    }
  }

  private static String readAction(Path file) throws IOException {
    try {
      return Files.exists(file) ? Files.readString(file).strip() : "";
    } catch (NoSuchFileException e) {
      return "";
    }
  }
}
