package dev.mover.cli.cluster;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.cli.node.NodeProcess;
import dev.mover.runtime.config.NodeConfig;
import dev.mover.runtime.text.Durations;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** Starts and stops sets of local nodes and waits for the result. */
final class NodeSupervisor {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration START_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(30);

  /** Returns what is still awaited, or empty once the condition holds. */
  @FunctionalInterface
  interface StartCondition {
    Optional<String> findPendingReason(List<NodeStatus> statuses) throws IOException;
  }

  private NodeSupervisor() {}

  /**
   * Launches each stopped node and waits for {@code condition}. A node that was still exiting when
   * the call began is launched once it is gone; a node that exits after its launch fails the call.
   * Closes {@code probe}.
   */
  static void startNodes(
      List<LocalNode> nodes,
      NodeProbe probe,
      HeapSizing heapSizing,
      Function<NodeConfig, LaunchOptions> launchOptions,
      StartCondition condition)
      throws IOException {
    Set<LocalNode> launchedNodes = new HashSet<>();
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    try (probe) {
      while (true) {
        for (LocalNode node : nodes) {
          if (launchedNodes.contains(node)) {
            requireRunning(node);
          } else if (node.launchIfStopped(heapSizing, launchOptions.apply(node.getConfig()))) {
            launchedNodes.add(node);
          }
        }
        Optional<String> pendingReason = condition.findPendingReason(probe.probeNodes(nodes));
        if (pendingReason.isEmpty()) {
          return;
        }
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new IOException(
              "not ready after "
                  + Durations.format(START_TIMEOUT)
                  + ": "
                  + pendingReason.get()
                  + "; the nodes are still running, see 'mover cluster status'");
        }
        Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      }
    }
  }

  /** Sends SIGTERM, and SIGKILL to the nodes that have not exited after a timeout. */
  static void stopNodes(List<LocalNode> nodes) throws IOException {
    nodes.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroy));
    Duration timeout =
        nodes.stream()
            .map(node -> NodeProcess.getShutdownTimeout(node.getConfig()))
            .reduce(EXIT_TIMEOUT, Comparators::max);
    killNodes(awaitExit(nodes, timeout));
  }

  static void killNodes(List<LocalNode> nodes) throws IOException {
    nodes.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroyForcibly));
    List<LocalNode> runningNodes = awaitExit(nodes, EXIT_TIMEOUT);
    if (!runningNodes.isEmpty()) {
      throw new IOException(
          "node "
              + runningNodes.getFirst().getId()
              + " is still running "
              + Durations.format(EXIT_TIMEOUT)
              + " after SIGKILL");
    }
  }

  /** Returns the nodes that are still running at the timeout. */
  private static List<LocalNode> awaitExit(List<LocalNode> nodes, Duration timeout) {
    List<LocalNode> runningNodes = new ArrayList<>(nodes);
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!runningNodes.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL.dividedBy(10));
      runningNodes.removeIf(node -> node.findProcess().isEmpty());
    }
    return runningNodes;
  }

  private static void requireRunning(LocalNode node) throws IOException {
    if (node.findProcess().isEmpty()) {
      throw new IOException(
          "node "
              + node.getId()
              + " exited during start-up ("
              + node.readLastLogMessage()
              + "); see "
              + node.getLogFile());
    }
  }
}
