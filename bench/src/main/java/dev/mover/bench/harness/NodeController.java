package dev.mover.bench.harness;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.cli.api.ApiClient;
import dev.mover.cli.cluster.LocalCluster;
import dev.mover.cli.cluster.LocalNode;
import dev.mover.runtime.config.NodeRole;
import dev.mover.runtime.text.Durations;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;

/** Stops and restores the nodes of a temporary cluster, and detects any other exit. Thread-safe. */
public final class NodeController {
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private final LocalCluster cluster;
  private final ApiClient api;
  private final Lock startLock;
  private final Set<String> stoppedNodeIds = ConcurrentHashMap.newKeySet();
  private final Map<String, Duration> exitedCpuTimeByNodeId = new ConcurrentHashMap<>();

  /** {@code startLock} is held while a node is launched. */
  NodeController(LocalCluster cluster, ApiClient api, Lock startLock) {
    this.cluster = cluster;
    this.api = api;
    this.startLock = startLock;
  }

  /** Returns the storage nodes first, so that their restarts overlap a short drain. */
  public List<String> getNodeIds() {
    return cluster.getNodes().stream()
        .sorted(Comparator.comparing(node -> node.getConfig().role() != NodeRole.STORAGE))
        .map(LocalNode::getId)
        .toList();
  }

  /** Returns the gateway that serves the API calls and the NBD attachments. */
  public String getFirstGatewayId() {
    return cluster.getNodes(NodeRole.GATEWAY).getFirst().getId();
  }

  public String findLeaderId(String namespace) throws IOException {
    return api.list("/nodes", Map.of()).stream()
        .filter(
            node ->
                node.path("namespace").asText().equals(namespace)
                    && node.path("leader").asBoolean())
        .map(node -> node.path("id").asText())
        .findFirst()
        .orElseThrow(() -> new IOException("namespace " + namespace + " has no leader"));
  }

  public void killNode(String nodeId) throws IOException {
    prepareExit(nodeId);
    cluster.killNode(nodeId);
  }

  /** Sends SIGTERM and waits for the exit. */
  public void stopNode(String nodeId) throws IOException {
    prepareExit(nodeId);
    cluster.stopNode(nodeId);
  }

  /** Returns when the node is ready. */
  public void startNode(String nodeId) throws IOException {
    startLock.lock();
    try {
      cluster.startNode(nodeId);
    } finally {
      startLock.unlock();
    }
    awaitReady(nodeId);
    stoppedNodeIds.remove(nodeId);
  }

  public void suspendNode(String nodeId) throws IOException {
    sendSignal("STOP", nodeId);
  }

  /** Returns when the node is ready. */
  public void resumeNode(String nodeId) throws IOException {
    sendSignal("CONT", nodeId);
    awaitReady(nodeId);
  }

  void checkNodesAlive() throws IOException {
    for (LocalNode node : cluster.getNodes()) {
      if (node.findProcess().isEmpty() && !stoppedNodeIds.contains(node.getId())) {
        throw new IOException("node " + node.getId() + " exited; see " + node.getLogFile());
      }
    }
  }

  /** Includes the node's earlier processes. */
  Duration getCpuTime(LocalNode node) {
    return node.findProcess()
        .flatMap(process -> process.info().totalCpuDuration())
        .orElse(Duration.ZERO)
        .plus(exitedCpuTimeByNodeId.getOrDefault(node.getId(), Duration.ZERO));
  }

  private void prepareExit(String nodeId) throws IOException {
    stoppedNodeIds.add(nodeId);
    exitedCpuTimeByNodeId.put(nodeId, getCpuTime(cluster.getNode(nodeId)));
  }

  private void sendSignal(String signal, String nodeId) throws IOException {
    long pid =
        cluster
            .getNode(nodeId)
            .findProcess()
            .orElseThrow(() -> new IOException("node " + nodeId + " is not running"))
            .pid();
    // The shell's built-in needs no procps package.
    Process kill = new ProcessBuilder("sh", "-c", "kill -" + signal + " " + pid).start();
    if (kill.onExit().join().exitValue() != 0) {
      throw new IOException("cannot send SIG" + signal + " to node " + nodeId);
    }
  }

  private void awaitReady(String nodeId) throws IOException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (!isReady(cluster.getNode(nodeId))) {
      if (stopwatch.elapsed().compareTo(READY_TIMEOUT) > 0) {
        throw new IOException(
            "node " + nodeId + " is not ready after " + Durations.format(READY_TIMEOUT));
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  /** Applies the checks of the documented rolling restart. */
  private boolean isReady(LocalNode node) throws IOException {
    int gatewayIndex = cluster.getNodes(NodeRole.GATEWAY).indexOf(node);
    if (gatewayIndex >= 0) {
      return ApiClient.isHealthy(
          cluster.getGatewayUrls().get(gatewayIndex).resolve("/readyz"), api.getTrust());
    }
    return api.list("/nodes", Map.of()).stream()
        .anyMatch(
            item ->
                item.path("id").asText().equals(node.getId()) && item.path("ready").asBoolean());
  }
}
