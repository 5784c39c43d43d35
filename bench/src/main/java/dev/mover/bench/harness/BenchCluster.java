package dev.mover.bench.harness;

import dev.mover.cli.api.ApiClient;
import dev.mover.cli.cluster.ClusterSpec;
import dev.mover.cli.cluster.LaunchOptions;
import dev.mover.cli.cluster.LocalCluster;
import dev.mover.cli.cluster.LocalNode;
import dev.mover.runtime.config.NodeConfig;
import dev.mover.runtime.config.NodeRole;
import dev.mover.runtime.config.Settings;
import dev.mover.runtime.file.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A temporary local cluster. Closing it, SIGINT and SIGTERM all end its processes and delete its
 * directory, unless the directory was retained for diagnosis.
 */
public final class BenchCluster implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(BenchCluster.class);

  /** The defaults, except that old copies are eligible for deletion at once. */
  public static final Settings STANDARD_SETTINGS =
      Settings.DEFAULTS.with("sweep.oldCopyRetention", "0s");

  private final Path directory;
  private final LocalCluster cluster;
  private final ApiClient api;
  private final String token;
  private final Lock startLock = new ReentrantLock();
  private final NodeController nodeController;
  private volatile boolean closed;
  private volatile boolean directoryRetained;

  /** Creates a stopped cluster in a new subdirectory of {@code parentDirectory}. */
  public BenchCluster(Path parentDirectory, ClusterSpec spec) throws IOException {
    Files.createDirectories(parentDirectory);
    directory = Files.createTempDirectory(parentDirectory.toRealPath(), "mover-bench-");
    cluster = LocalCluster.create(directory, spec);
    api = cluster.connect();
    token = cluster.getAdminToken();
    nodeController = new NodeController(cluster, api, startLock);
  }

  /** Returns when the cluster is ready. */
  public void start(List<String> nodeJvmOptions) throws IOException {
    Files.createDirectory(getScratchDirectory());
    Runtime.getRuntime().addShutdownHook(new Thread(this::handleShutdown, "bench-cleanup"));
    cluster.setLaunchOptions(
        _ -> {
          if (closed) {
            throw new CancellationException("the cluster was closed during start-up");
          }
          return new LaunchOptions(Map.of(), nodeJvmOptions);
        });
    startLock.lock();
    try {
      cluster.start();
    } finally {
      startLock.unlock();
    }
  }

  public void stopNodes() throws IOException {
    cluster.stop();
  }

  public ApiClient getApi() {
    return api;
  }

  public List<URI> getGatewayUrls() {
    return cluster.getGatewayUrls();
  }

  public NodeController getNodeController() {
    return nodeController;
  }

  public List<String> getNamespaces() {
    return cluster.getNamespaces();
  }

  public String getToken() {
    return token;
  }

  /** Returns a directory for clients' files, on the file system of the nodes. */
  public Path getScratchDirectory() {
    return directory.resolve("scratch");
  }

  /** Returns the data directories of the storage nodes whose namespace matches. */
  public List<Path> getDataDirectories(Predicate<String> namespaceFilter) {
    return cluster.getNodes(NodeRole.STORAGE).stream()
        .map(LocalNode::getConfig)
        .filter(config -> namespaceFilter.test(config.namespace()))
        .map(NodeConfig::dataDirectory)
        .toList();
  }

  /** Returns the user and system CPU time that the nodes have consumed. */
  public Map<String, Duration> getCpuTimeByRole() {
    return cluster.getNodes().stream()
        .collect(
            Collectors.toMap(
                node -> node.getConfig().role().toString(),
                nodeController::getCpuTime,
                Duration::plus));
  }

  public boolean hasCustomSettings() {
    return cluster.usesTls() || !cluster.getSettings().equals(STANDARD_SETTINGS);
  }

  public void checkNodesAlive() throws IOException {
    nodeController.checkNodesAlive();
  }

  /** Keeps the data and logs after closing, and reports where. Has no effect after a signal. */
  public void retainDirectory(Console console) {
    if (!closed) {
      directoryRetained = true;
      console.printStep("The cluster's data and logs are kept in " + directory);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    if (closed) {
      return;
    }
    closed = true;
    // The first kill makes a concurrent start fail; the second ends any node it launched meanwhile.
    cluster.kill();
    startLock.lock();
    try {
      cluster.kill();
    } finally {
      startLock.unlock();
    }
    stopClientProcesses();
    if (!directoryRetained) {
      DurableFiles.deleteRecursively(directory);
    }
  }

  private void stopClientProcesses() throws IOException {
    // No git client can start once its working directory has been renamed.
    Files.move(getScratchDirectory(), directory.resolve("clients"));
    List<ProcessHandle> clients =
        ProcessHandle.current()
            .children()
            .filter(process -> process.info().command().orElse("").endsWith("/git"))
            .toList();
    for (ProcessHandle client : clients) {
      client.descendants().forEach(ProcessHandle::destroyForcibly);
      client.destroyForcibly();
      client.onExit().join();
    }
  }

  private void handleShutdown() {
    try {
      close();
    } catch (IOException e) {
      LOG.error("cannot clean up {}: {}", directory, e.toString());
    }
  }
}
