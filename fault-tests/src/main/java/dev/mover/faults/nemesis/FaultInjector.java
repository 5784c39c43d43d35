package dev.mover.faults.nemesis;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.cli.api.ApiClient;
import dev.mover.cli.api.ApiException;
import dev.mover.cli.cluster.LocalNode;
import dev.mover.faults.history.History;
import dev.mover.faults.history.Operation;
import dev.mover.faults.history.Outcome;
import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.injection.LinkCondition;
import dev.mover.faults.injection.NodeFailpoints;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.injection.Polling;
import dev.mover.faults.injection.ProxyNetwork;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.config.NodeConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;

/** Injects faults into one group. Each method returns when it has removed its fault. */
final class FaultInjector {
  private static final Duration FAILPOINT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration PREFERRED_FAILPOINT_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration REBUILD_TIMEOUT = Duration.ofMinutes(4);
  private static final int ARMED_FAILPOINT_COUNT = 8;

  /** Longer than a pause and than a gateway's hold. */
  private static final Duration LONG_FAULT = Duration.ofSeconds(25);

  private final FaultCluster cluster;
  private final NodeGroup group;
  private final Random random;
  private final History history;
  private final Set<String> haltedFailpoints;
  private final ReplicaCorruptor corruptor;

  /**
   * {@code haltedFailpoints} is shared by all groups, which prefer the failpoints not yet in it.
   */
  FaultInjector(
      FaultCluster cluster,
      NodeGroup group,
      Random random,
      History history,
      Set<String> haltedFailpoints,
      ReplicaCorruptor corruptor) {
    this.cluster = cluster;
    this.group = group;
    this.random = random;
    this.history = history;
    this.haltedFailpoints = haltedFailpoints;
    this.corruptor = corruptor;
  }

  /**
   * Injects and records one fault, and returns whether it had an effect. Nodes that it has stopped
   * remain stopped.
   */
  @CanIgnoreReturnValue
  boolean injectFault(FaultKind kind) throws IOException {
    Duration duration =
        random.nextInt(25) == 0 ? LONG_FAULT : Duration.ofMillis(random.nextLong(200, 6000));
    List<String> nodeIds = selectNodes(kind);
    long startMicros = history.getTimeMicros();
    Optional<String> detail = applyFault(kind, nodeIds, duration);
    detail.ifPresent(
        text ->
            history.recordCall(
                startMicros, "", "", new Operation.Fault(kind.name(), nodeIds), Outcome.OK, text));
    return detail.isPresent();
  }

  private List<String> selectNodes(FaultKind kind) {
    boolean preferLeader = random.nextBoolean();
    String randomId = group.nodeIds().get(random.nextInt(group.nodeIds().size()));
    return switch (kind) {
      case KILL_GROUP, FAILPOINT_HALT, FAILPOINT_THROW, FAILPOINT_BLOCK ->
          kind != FaultKind.KILL_GROUP && preferLeader
              ? List.of(findLeader().orElse(randomId))
              : group.nodeIds();
      case REBUILD_DIRECTORY -> group.nodeIds();
      // The first member is kept, because only its clock can be stepped.
      case REPLACE_NODE -> List.of(group.nodeIds().get(random.nextInt(1, group.nodeIds().size())));
      case CLOCK_STEP -> List.of(group.getClockStepNodeId());
      case CLOCK_RATE -> List.of(group.nodeIds().getLast());
      case KILL,
          CORRUPT_REPLICA,
          RELAY_FAILURE,
          TERMINATE,
          TORN_LOG_TAIL,
          WIPE_DISK,
          ROLL_BACK_DISK,
          LOSE_DISK_WHILE_PEER_LAGS,
          SUSPEND,
          ISOLATE,
          PARTITION_FROM_GROUP,
          PARTIAL_PARTITION,
          HOLD_OUTBOUND,
          HOLD_INBOUND,
          SLOW_LINKS,
          RESET_CONNECTIONS ->
          List.of(preferLeader ? findLeader().orElse(randomId) : randomId);
    };
  }

  private Optional<String> findLeader() {
    return group.hasReplicatedLog() ? cluster.findLeader(group.name()) : Optional.empty();
  }

  /** Returns the fault's detail, such as the name of its failpoint; empty if it had no effect. */
  private Optional<String> applyFault(FaultKind kind, List<String> nodeIds, Duration duration)
      throws IOException {
    String nodeId = nodeIds.getFirst();
    List<String> allIds = cluster.getNodeIds();
    LinkCondition held = LinkCondition.HELD;
    switch (kind) {
      case FAILPOINT_HALT -> {
        return triggerFailpoint(nodeIds, Action.HALT, Duration.ZERO);
      }
      case FAILPOINT_THROW -> {
        return triggerFailpoint(nodeIds, Action.THROW, duration.dividedBy(4));
      }
      case FAILPOINT_BLOCK -> {
        return triggerFailpoint(nodeIds, Action.BLOCK, duration);
      }
      case RELAY_FAILURE -> {
        return failRelay(nodeId, duration);
      }
      case CORRUPT_REPLICA -> {
        return corruptor.corruptReplica(group.name(), nodeId, random);
      }
      // The new node starts with an empty disk, like a wiped one.
      case REPLACE_NODE -> corruptor.corruptedReplicas().addWipedNode(cluster.replaceNode(nodeId));
      case REBUILD_DIRECTORY -> rebuildDirectory();
      case KILL, KILL_GROUP -> {
        ParallelTasks.runAll(nodeIds, nodeIds.size(), cluster::killNode);
        Uninterruptibles.sleepUninterruptibly(duration);
      }
      case TERMINATE -> cluster.getCluster().stopNode(nodeId);
      case TORN_LOG_TAIL -> {
        cluster.killNode(nodeId);
        cluster.getDisk(nodeId).tearLogTail(random);
      }
      case WIPE_DISK -> wipeDisk(nodeId);
      case LOSE_DISK_WHILE_PEER_LAGS -> loseDiskWhilePeerLags(nodeId, duration);
      case ROLL_BACK_DISK -> rollBackDisk(nodeId, duration);
      case SUSPEND -> {
        cluster.suspendNode(nodeId);
        Uninterruptibles.sleepUninterruptibly(duration);
        cluster.resumeNode(nodeId);
      }
      case CLOCK_STEP -> stepClock(nodeId, duration);
      case CLOCK_RATE -> changeClockRate(nodeId, duration);
      case ISOLATE -> degradeLinks(nodeIds, allIds, held, held, duration);
      case PARTITION_FROM_GROUP -> degradeLinks(nodeIds, group.nodeIds(), held, held, duration);
      case PARTIAL_PARTITION -> degradeLinks(nodeIds, selectSubset(allIds), held, held, duration);
      case HOLD_OUTBOUND ->
          degradeLinks(nodeIds, selectSubset(allIds), held, LinkCondition.HEALTHY, duration);
      case HOLD_INBOUND ->
          degradeLinks(nodeIds, selectSubset(allIds), LinkCondition.HEALTHY, held, duration);
      case SLOW_LINKS -> {
        LinkCondition slow =
            LinkCondition.createSlow(Duration.ofMillis(random.nextLong(20, 900)), 2 << 20);
        degradeLinks(nodeIds, allIds, slow, slow, duration);
      }
      case RESET_CONNECTIONS -> cluster.getNetwork().resetConnections(nodeIds);
    }
    return Optional.of("");
  }

  private List<String> selectSubset(List<String> nodeIds) {
    return nodeIds.stream().filter(_ -> random.nextInt(5) < 3).toList();
  }

  private void degradeLinks(
      List<String> nodeIds,
      List<String> peerIds,
      LinkCondition outbound,
      LinkCondition inbound,
      Duration duration)
      throws IOException {
    ProxyNetwork network = cluster.getNetwork();
    network.setCondition(nodeIds, peerIds, outbound);
    network.setCondition(peerIds, nodeIds, inbound);
    Uninterruptibles.sleepUninterruptibly(duration);
    if (random.nextInt(3) == 0) {
      network.resetConnections(nodeIds);
    }
    network.healLinks(nodeIds, peerIds);
  }

  private void wipeDisk(String nodeId) throws IOException {
    cluster.killNode(nodeId);
    corruptor.corruptedReplicas().addWipedNode(nodeId);
    cluster.getDisk(nodeId).wipeData();
  }

  /** Leaves the writes of {@code lag} on a single disk, and sometimes kills every member. */
  private void loseDiskWhilePeerLags(String nodeId, Duration lag) throws IOException {
    List<String> peerIds = group.nodeIds().stream().filter(id -> !id.equals(nodeId)).toList();
    List<String> laggingIds = List.of(peerIds.get(random.nextInt(peerIds.size())));
    cluster.getNetwork().partitionNodes(laggingIds, group.nodeIds());
    if (random.nextBoolean()) {
      rollBackDisk(nodeId, lag);
    } else {
      Uninterruptibles.sleepUninterruptibly(lag);
      wipeDisk(nodeId);
    }
    if (random.nextBoolean()) {
      ParallelTasks.runAll(peerIds, peerIds.size(), cluster::killNode);
    }
    cluster.getNetwork().resetConnections(laggingIds);
    cluster.getNetwork().healLinks(laggingIds, group.nodeIds());
  }

  private void rollBackDisk(String nodeId, Duration age) throws IOException {
    cluster.suspendNode(nodeId);
    try {
      cluster.getDisk(nodeId).saveSnapshot();
    } finally {
      cluster.resumeNode(nodeId);
    }
    Uninterruptibles.sleepUninterruptibly(age);
    cluster.killNode(nodeId);
    cluster.getDisk(nodeId).restoreSnapshot();
  }

  /** Crashes, fails or stalls a destination member while it relays a piece to a peer. */
  private Optional<String> failRelay(String nodeId, Duration duration) throws IOException {
    List<String> names = List.of("storage.relayPiece");
    List<NodeFailpoints> nodes = List.of(cluster.getFailpoints(nodeId));
    Action action = List.of(Action.HALT, Action.THROW, Action.BLOCK).get(random.nextInt(3));
    setActions(nodes, names, action);
    Optional<String> reached =
        NodeFailpoints.awaitAny(nodes, names, FAILPOINT_TIMEOUT.multipliedBy(2));
    if (reached.isPresent()) {
      Uninterruptibles.sleepUninterruptibly(duration);
    }
    disarmFailpoints(nodeId, names, action);
    return reached.map(_ -> action.name());
  }

  private void rebuildDirectory() throws IOException {
    ParallelTasks.runAll(group.nodeIds(), group.nodeIds().size(), this::wipeDisk);
    // As the runbook requires, because the configured peers may include a replaced member.
    List<LocalNode> members = cluster.getCluster().getNodes(group.role());
    List<NodeConfig.Peer> peers =
        members.stream()
            .map(node -> new NodeConfig.Peer(node.getId(), node.getConfig().advertisedAddress()))
            .toList();
    for (LocalNode member : members) {
      member.updateConfig(config -> config.setPeers(peers));
    }
    ParallelTasks.runAll(group.nodeIds(), group.nodeIds().size(), cluster::startNode);
    ApiClient api = cluster.getCluster().connect();
    Polling.waitUntil(
        "the directory is rebuilt",
        REBUILD_TIMEOUT,
        () -> {
          try {
            api.post("/directory/rebuild");
          } catch (ApiException e) {
            // An earlier attempt may have succeeded without a response.
            if (!e.toString().contains("nothing to rebuild")) {
              throw e;
            }
          }
          return true;
        });
  }

  private void stepClock(String nodeId, Duration duration) throws IOException {
    long seconds = (random.nextBoolean() ? 1 : -1) * (1L << random.nextInt(2, 20));
    cluster.getClock(nodeId).setWallClockOffset(Duration.ofSeconds(seconds));
    Uninterruptibles.sleepUninterruptibly(duration.plusSeconds(2));
    cluster.getClock(nodeId).setWallClockOffset(Duration.ZERO);
  }

  private void changeClockRate(String nodeId, Duration duration) throws IOException {
    cluster.killNode(nodeId);
    cluster.getClock(nodeId).setRate(random.nextBoolean() ? 0.3 : 3);
    try {
      cluster.startNode(nodeId);
      Uninterruptibles.sleepUninterruptibly(duration.plusSeconds(5));
    } finally {
      cluster.killNode(nodeId);
      cluster.getClock(nodeId).useRealClocks();
    }
  }

  /** Arms several failpoints and returns the first that is reached. */
  private Optional<String> triggerFailpoint(List<String> nodeIds, Action action, Duration duration)
      throws IOException {
    List<String> candidates = new ArrayList<>(FailpointCatalog.listFailpoints(group.role()));
    Collections.shuffle(candidates, random);
    if (action == Action.HALT && random.nextInt(4) > 0) {
      Set<String> halted = Set.copyOf(haltedFailpoints);
      candidates.sort(Comparator.comparing(name -> halted.contains(qualifyName(name))));
    }
    List<String> names =
        candidates.subList(0, Math.min(ARMED_FAILPOINT_COUNT, Math.ceilDiv(candidates.size(), 2)));
    List<NodeFailpoints> nodes = nodeIds.stream().map(cluster::getFailpoints).toList();
    Optional<String> reached = armFailpoints(nodes, names, action).map(this::qualifyName);
    if (reached.isPresent()) {
      Uninterruptibles.sleepUninterruptibly(duration);
    }
    for (String nodeId : nodeIds) {
      disarmFailpoints(nodeId, names, action);
    }
    reached.filter(_ -> action == Action.HALT).ifPresent(haltedFailpoints::add);
    return reached;
  }

  /** Arms the failpoints without a halt so far first, because a frequent one would preempt them. */
  private Optional<String> armFailpoints(
      List<NodeFailpoints> nodes, List<String> names, Action action) throws IOException {
    Map<Boolean, List<String>> namesByPreference =
        names.stream()
            .collect(
                Collectors.partitioningBy(
                    name ->
                        action == Action.HALT && !haltedFailpoints.contains(qualifyName(name))));
    List<String> preferredNames = namesByPreference.getOrDefault(true, List.of());
    if (!preferredNames.isEmpty()) {
      setActions(nodes, preferredNames, action);
      Optional<String> reached =
          NodeFailpoints.awaitAny(nodes, preferredNames, PREFERRED_FAILPOINT_TIMEOUT);
      if (reached.isPresent()) {
        return reached;
      }
    }
    setActions(nodes, namesByPreference.getOrDefault(false, List.of()), action);
    return NodeFailpoints.awaitAny(nodes, names, FAILPOINT_TIMEOUT);
  }

  private static void setActions(List<NodeFailpoints> nodes, List<String> names, Action action)
      throws IOException {
    for (NodeFailpoints node : nodes) {
      for (String name : names) {
        node.setAction(name, action);
      }
    }
  }

  private void disarmFailpoints(String nodeId, List<String> names, Action action)
      throws IOException {
    NodeFailpoints node = cluster.getFailpoints(nodeId);
    for (String name : names) {
      node.clearAction(name);
    }
    if (action == Action.HALT && names.stream().anyMatch(node::isReached)) {
      cluster.killNode(nodeId);
    }
    for (String name : names) {
      node.resetReached(name);
    }
  }

  /** Starts a node whose disk is empty, and halts it while it installs the leader's checkpoint. */
  void interruptStateTransfer(String nodeId) throws IOException {
    List<String> names = List.of("storage.installCheckpoint");
    long startMicros = history.getTimeMicros();
    cluster.getFailpoints(nodeId).setAction(names.getFirst(), Action.BLOCK);
    cluster.startNode(nodeId);
    Optional<String> reached =
        NodeFailpoints.awaitAny(List.of(cluster.getFailpoints(nodeId)), names, FAILPOINT_TIMEOUT)
            .map(this::qualifyName);
    if (reached.isPresent()) {
      cluster.killNode(nodeId);
      haltedFailpoints.add(reached.get());
      history.recordCall(
          startMicros,
          "",
          "",
          new Operation.Fault(FaultKind.FAILPOINT_HALT.name(), List.of(nodeId)),
          Outcome.OK,
          reached.get());
    }
    disarmFailpoints(nodeId, names, Action.BLOCK);
  }

  private String qualifyName(String failpoint) {
    return group.role() + ":" + failpoint;
  }
}
