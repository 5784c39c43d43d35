package dev.mover.faults.injection;

import com.google.common.collect.ImmutableList;
import com.google.common.io.MoreFiles;
import com.google.protobuf.Empty;
import dev.mover.cli.api.ApiException;
import dev.mover.cli.cluster.ClusterSpec;
import dev.mover.cli.cluster.LaunchOptions;
import dev.mover.cli.cluster.LocalCluster;
import dev.mover.cli.cluster.LocalNode;
import dev.mover.protocol.GroupStatus;
import dev.mover.protocol.HandoverRequest;
import dev.mover.rpc.client.GroupClient;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.service.GroupMethods;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.runtime.config.NodeConfig;
import dev.mover.runtime.config.NodeRole;
import dev.mover.runtime.failure.Failpoints;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/**
 * A {@link LocalCluster} whose network, processes, clocks, disks and failpoints a test controls.
 * Closing it kills every node. Thread-safe.
 */
public final class FaultCluster implements Closeable {
  /** Such a process would spend most of its CPU time verifying and optimizing its classes. */
  public static final ImmutableList<String> SHORT_LIVED_JVM_OPTIONS =
      ImmutableList.of(
          "-XX:TieredStopAtLevel=1",
          "-XX:+UnlockDiagnosticVMOptions",
          "-XX:-BytecodeVerificationRemote");

  /** The group name of the directory's members. A namespace's group has the namespace's name. */
  public static final String DIRECTORY_GROUP = "directory";

  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(2);

  private final LocalCluster cluster;
  private final RpcClient rpcClient;
  private final ProxyNetwork network = new ProxyNetwork();
  private final Map<String, NodeClock> clocks = new ConcurrentHashMap<>();
  private final List<LocalNode> replacedNodes = new CopyOnWriteArrayList<>();
  private final Thread shutdownHook = new Thread(this::killAllNodes);

  private FaultCluster(LocalCluster cluster) throws IOException {
    this.cluster = cluster;
    this.rpcClient = RpcClient.createWithCredentials(cluster.getNodes().getFirst().getConfig());
  }

  /** Creates a cluster without starting it, so that clocks and failpoints can be set first. */
  public static FaultCluster create(Path directory, ClusterSpec spec) throws IOException {
    FaultCluster created = new FaultCluster(LocalCluster.create(directory, spec));
    created.network.connectNodes(created.cluster.getNodes());
    created.cluster.setLaunchOptions(created::createLaunchOptions);
    Runtime.getRuntime().addShutdownHook(created.shutdownHook);
    return created;
  }

  /** Returns the cluster, which starts, stops and kills nodes. */
  public LocalCluster getCluster() {
    return cluster;
  }

  public ProxyNetwork getNetwork() {
    return network;
  }

  /** Returns a client whose calls are not affected by network faults. */
  public RpcClient getRpcClient() {
    return rpcClient;
  }

  public NodeClock getClock(String nodeId) {
    return clocks.computeIfAbsent(
        nodeId, id -> new NodeClock(createControlDirectory(id).resolve("clock-offset")));
  }

  public NodeDisk getDisk(String nodeId) throws IOException {
    return new NodeDisk(cluster.getNode(nodeId).getConfig().dataDirectory());
  }

  public NodeFailpoints getFailpoints(String nodeId) {
    return new NodeFailpoints(createControlDirectory(nodeId));
  }

  public List<String> getNodeIds() {
    return cluster.getNodes().stream().map(LocalNode::getId).toList();
  }

  public List<String> getNodeIds(NodeRole role) {
    return cluster.getNodes(role).stream().map(LocalNode::getId).toList();
  }

  /** Returns the namespaces and {@link #DIRECTORY_GROUP}. */
  public List<String> getGroups() {
    return Stream.concat(cluster.getNamespaces().stream(), Stream.of(DIRECTORY_GROUP)).toList();
  }

  public List<String> getMemberIds(String group) {
    return group.equals(DIRECTORY_GROUP)
        ? getNodeIds(NodeRole.DIRECTORY)
        : cluster.getNamespaceNodes(group).stream().map(LocalNode::getId).toList();
  }

  public boolean isRunning(String nodeId) throws IOException {
    return cluster.getNode(nodeId).findProcess().isPresent();
  }

  /** Starts a stopped node, waits until it listens, and verifies that its clock fault is active. */
  public void startNode(String nodeId) throws IOException {
    if (!isRunning(nodeId)) {
      cluster.startNode(nodeId);
      getClock(nodeId).verifyLibraryLoaded(getPid(nodeId));
    }
  }

  /** Sends SIGKILL and waits for the exit. */
  public void killNode(String nodeId) throws IOException {
    cluster.killNode(nodeId);
  }

  /**
   * Replaces a member with a new node, and deletes its data. A running node connects to the new one
   * without a proxy until its next start.
   *
   * @return the id of the new node
   */
  public String replaceNode(String nodeId) throws IOException {
    LocalNode oldNode = cluster.getNode(nodeId);
    NodeConfig newNode = cluster.createReplacement(nodeId).getConfig();
    network.connectNodes(cluster.getNodes());
    startNode(newNode.id());
    Polling.waitUntil(
        newNode.id() + " has replaced " + nodeId,
        WAIT_TIMEOUT.multipliedBy(2),
        () -> {
          try {
            cluster
                .connect()
                .post(
                    "/nodes/" + nodeId + "/replace",
                    Map.of("newNodeId", newNode.id(), "newAddress", newNode.advertisedAddress()));
          } catch (ApiException e) {
            // An earlier attempt may have succeeded without a response.
            if (e.getStatus() != HttpURLConnection.HTTP_NOT_FOUND) {
              throw e;
            }
          }
          return true;
        });
    cluster.removeNodes(List.of(oldNode));
    replacedNodes.add(oldNode);
    new NodeDisk(oldNode.getConfig().dataDirectory()).wipeData();
    return newNode.id();
  }

  public List<LocalNode> getReplacedNodes() {
    return List.copyOf(replacedNodes);
  }

  /** Sends SIGSTOP and waits until every thread has stopped. */
  public void suspendNode(String nodeId) throws IOException {
    long pid = getPid(nodeId);
    sendSignal("STOP", pid);
    Polling.waitUntil(nodeId + " is suspended", WAIT_TIMEOUT, () -> isSuspended(pid));
  }

  /** Sends SIGCONT. */
  public void resumeNode(String nodeId) throws IOException {
    sendSignal("CONT", getPid(nodeId));
  }

  /** Returns the local view of a storage or directory node. */
  public GroupStatus getGroupStatus(String nodeId) throws IOException {
    return rpcClient.call(
        cluster.getNode(nodeId).getConfig().listenAddress(),
        GroupMethods.GET_STATUS,
        Empty.getDefaultInstance(),
        STATUS_TIMEOUT);
  }

  public void handOverLeadership(String leaderId, String targetId) throws IOException {
    rpcClient.call(
        cluster.getNode(leaderId).getConfig().listenAddress(),
        StorageMethods.HAND_OVER_LEADERSHIP,
        HandoverRequest.newBuilder()
            .setTerm(getGroupStatus(leaderId).getTerm())
            .setTargetNodeId(targetId)
            .build(),
        GroupClient.FAILOVER_TIMEOUT);
  }

  /** Returns the responsive member that claims leadership in the highest term. */
  public Optional<String> findLeader(String group) {
    return getMemberIds(group).stream()
        .flatMap(
            id ->
                findGroupStatus(id).filter(status -> status.getLeaderNodeId().equals(id)).stream())
        .max(Comparator.comparingLong(GroupStatus::getTerm))
        .map(GroupStatus::getLeaderNodeId);
  }

  public String awaitLeader(String group) throws IOException {
    List<String> leaderIds = new ArrayList<>();
    Polling.waitUntil(
        group + " has a leader",
        WAIT_TIMEOUT,
        () -> findLeader(group).map(leaderIds::add).isPresent());
    return leaderIds.getFirst();
  }

  /** Returns the local view of a storage or directory node, or empty if it does not respond. */
  public Optional<GroupStatus> findGroupStatus(String nodeId) {
    try {
      return Optional.of(getGroupStatus(nodeId));
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  @Override
  public void close() throws IOException {
    try (network;
        rpcClient) {
      killAllNodes();
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    }
  }

  private void killAllNodes() {
    try {
      // A command in another process may have added nodes.
      cluster.reloadNodes();
      cluster.kill();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private LaunchOptions createLaunchOptions(NodeConfig config) {
    Map<String, String> environment = new HashMap<>(getClock(config.id()).getEnvironment());
    environment.put(Failpoints.DIRECTORY_VARIABLE, createControlDirectory(config.id()).toString());
    return new LaunchOptions(environment, SHORT_LIVED_JVM_OPTIONS);
  }

  private Path createControlDirectory(String nodeId) {
    try {
      return Files.createDirectories(cluster.getDirectory().resolve("faults").resolve(nodeId));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private long getPid(String nodeId) throws IOException {
    return cluster
        .getNode(nodeId)
        .findProcess()
        .orElseThrow(() -> new IOException("node " + nodeId + " is not running"))
        .pid();
  }

  private static void sendSignal(String signal, long pid) throws IOException {
    Subprocesses.runCommand("sh", "-c", "kill -" + signal + " " + pid);
  }

  private static boolean isSuspended(long pid) throws IOException {
    for (Path task : MoreFiles.listFiles(Path.of("/proc/" + pid + "/task"))) {
      if (!Files.readString(task.resolve("status")).contains("State:\tT")) {
        return false;
      }
    }
    return true;
  }
}
