package dev.mover.cli.cluster;

import dev.mover.runtime.config.NodeConfig;
import dev.mover.runtime.config.SpareAssignment;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.runtime.file.JsonFiles;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * One node of a local cluster. Its directory holds {@code node.json}, {@code node.log}, the
 * identity of its last process and, separately, the data directory, so erasing the data keeps the
 * configuration.
 */
public final class LocalNode {
  private static final int LOG_TAIL_BYTES = 8192;

  private final Path directory;
  private volatile NodeConfig config;

  private LocalNode(Path directory, NodeConfig config) {
    this.directory = directory;
    this.config = config;
  }

  static LocalNode create(Path directory, NodeConfig config) throws IOException {
    LocalNode node = new LocalNode(directory, config);
    config.save(node.getConfigFile());
    return node;
  }

  static LocalNode open(Path directory) throws IOException {
    return new LocalNode(directory, NodeConfig.load(getConfigFile(directory)));
  }

  public String getId() {
    return config.id();
  }

  /** Includes the assignment that a spare has stored by now. */
  public NodeConfig getConfig() {
    try {
      return config.spare() ? SpareAssignment.applyStored(config) : config;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public Path getConfigFile() {
    return getConfigFile(directory);
  }

  private static Path getConfigFile(Path directory) {
    return directory.resolve("node.json");
  }

  public Path getLogFile() {
    return directory.resolve("node.log");
  }

  /**
   * Changes the stored configuration, for example its address overrides, from the next start on.
   */
  public synchronized void updateConfig(UnaryOperator<NodeConfig.Builder> update)
      throws IOException {
    NodeConfig updated = update.apply(config.toBuilder()).build();
    updated.save(getConfigFile());
    config = updated;
  }

  /** Returns the node's process if it is running, and never another process with the same pid. */
  public Optional<ProcessHandle> findProcess() {
    try {
      if (Files.notExists(getProcessFile())) {
        return Optional.empty();
      }
      ProcessIdentity identity = JsonFiles.read(getProcessFile(), ProcessIdentity.class);
      Optional<ProcessHandle> process = ProcessHandle.of(identity.pid());
      return identity.isRunning() ? process : Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Stores the identity of {@code process}, which runs this node, unless it has exited. */
  public void recordProcess(ProcessHandle process) throws IOException {
    Optional<ProcessIdentity> identity = ProcessIdentity.find(process.pid());
    if (identity.isPresent()) {
      JsonFiles.write(getProcessFile(), identity.get());
    }
  }

  /** Starts a detached process unless one is running, and returns whether it did. */
  boolean launchIfStopped(HeapSizing heapSizing, LaunchOptions options) throws IOException {
    return FileMutex.runLocked(
        directory.resolve("launch.lock"),
        () -> {
          if (findProcess().isPresent()) {
            return false;
          }
          launchProcess(heapSizing, options);
          return true;
        });
  }

  /** Returns the last line of the log that is not part of a stack trace. */
  String readLastLogMessage() throws IOException {
    try (InputStream log = Files.newInputStream(getLogFile())) {
      log.skipNBytes(Math.max(0, Files.size(getLogFile()) - LOG_TAIL_BYTES));
      return new String(log.readNBytes(LOG_TAIL_BYTES), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> !line.isBlank() && !line.startsWith("\t"))
          .reduce("the log is empty", (_, line) -> line);
    }
  }

  private void launchProcess(HeapSizing heapSizing, LaunchOptions options) throws IOException {
    Path temporaryDirectory = directory.resolve("tmp");
    DurableFiles.deleteRecursively(temporaryDirectory);
    Files.createDirectory(temporaryDirectory);
    Process process =
        NodeCommandLine.createProcessBuilder(
                config.role(), getConfigFile(), temporaryDirectory, heapSizing, options)
            .directory(directory.toFile())
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()))
            .start();
    try {
      recordProcess(process.toHandle());
    } catch (IOException e) {
      // No later command could stop a process that is not recorded.
      process.destroyForcibly();
      throw e;
    }
  }

  private Path getProcessFile() {
    return directory.resolve("process.json");
  }
}
