package dev.mover.faults.nemesis;

import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.faults.history.History;
import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.injection.Polling;
import dev.mover.protocol.GroupMember;
import dev.mover.protocol.GroupStatus;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.config.NodeRole;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Draws the faults of one group. A round has one fault, sometimes with a concurrent network fault
 * or a second crash during the recovery. The group must recover before its next round, so it never
 * has two lost disks. The rounds of different groups overlap freely.
 */
final class Nemesis {
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);
  private static final int MAX_GAP_MILLIS = 8000;

  private final FaultCluster cluster;
  private volatile NodeGroup group;
  private final Random random;
  private final History history;
  private final Set<String> haltedFailpoints;
  private final Set<FaultKind> injectedKinds;
  private final ReplicaCorruptor corruptor;

  /** {@code injectedKinds} is shared by all groups, which prefer the kinds not yet in it. */
  Nemesis(
      FaultCluster cluster,
      NodeGroup group,
      Random random,
      History history,
      Set<String> haltedFailpoints,
      Set<FaultKind> injectedKinds,
      ReplicaCorruptor corruptor) {
    this.cluster = cluster;
    this.group = group;
    this.random = random;
    this.history = history;
    this.haltedFailpoints = haltedFailpoints;
    this.injectedKinds = injectedKinds;
    this.corruptor = corruptor;
  }

  /**
   * Injects {@code kinds} of faults for {@code duration}, and returns when the group has recovered.
   */
  void injectFaults(Set<FaultKind> kinds, Duration duration) throws IOException {
    long deadlineNanos = System.nanoTime() + duration.toNanos();
    while (System.nanoTime() - deadlineNanos < 0 && kinds.stream().anyMatch(this::isApplicable)) {
      // A gateway's fault delays every client, which would leave the other faults without load.
      int gapMillis = random.nextInt(MAX_GAP_MILLIS) * (group.role() == NodeRole.GATEWAY ? 3 : 1);
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(gapMillis));
      Set<FaultKind> missingKinds = Sets.difference(kinds, Set.copyOf(injectedKinds));
      boolean prefersMissingKind =
          random.nextInt(3) == 0 && missingKinds.stream().anyMatch(this::isApplicable);
      runRound(drawFault((prefersMissingKind ? missingKinds : kinds)::contains));
    }
  }

  private void runRound(FaultKind kind) throws IOException {
    Map<FaultKind, FaultInjector> faults = new EnumMap<>(Map.of(kind, createInjector()));
    if (!kind.isNetworkFault() && random.nextInt(4) == 0) {
      faults.put(drawFault(FaultKind::isNetworkFault), createInjector());
    }
    ParallelTasks.runAll(
        faults.entrySet(),
        faults.size(),
        fault -> injectAndRestart(fault.getValue(), fault.getKey()));
    if (random.nextInt(kind.requiresReplicatedLog() ? 2 : 6) == 0) {
      createInjector().injectFault(FaultKind.KILL);
    }
    try {
      Polling.waitUntil(
          group.name() + " has recovered from " + faults.keySet(),
          RECOVERY_TIMEOUT,
          () -> {
            startStoppedNodes();
            return !group.hasReplicatedLog() || isRecovered();
          });
    } catch (IOException e) {
      throw new IOException(
          e.getMessage() + "; last failure: " + e.getCause() + "; members: " + listStatuses(), e);
    }
  }

  private void injectAndRestart(FaultInjector injector, FaultKind kind) throws IOException {
    if (injector.injectFault(kind)) {
      injectedKinds.add(kind);
    }
    if (kind == FaultKind.REPLACE_NODE) {
      group = new NodeGroup(group.name(), group.role(), cluster.getMemberIds(group.name()));
    }
    if (kind == FaultKind.WIPE_DISK && group.role() == NodeRole.STORAGE && random.nextInt(3) == 0) {
      for (String nodeId : group.nodeIds()) {
        if (!cluster.isRunning(nodeId)) {
          injector.interruptStateTransfer(nodeId);
        }
      }
    }
    if (!kind.isNetworkFault()) {
      startStoppedNodes();
    }
  }

  private void startStoppedNodes() throws IOException {
    ParallelTasks.runAll(group.nodeIds(), group.nodeIds().size(), cluster::startNode);
  }

  /** Returns whether every member is ready and knows the current disks as the only voters. */
  private boolean isRecovered() {
    List<GroupStatus> statuses = listStatuses();
    Set<String> diskIds = statuses.stream().map(GroupStatus::getDiskId).collect(Collectors.toSet());
    return statuses.size() == group.nodeIds().size()
        && statuses.stream()
            .allMatch(
                status ->
                    status.getPhase() == GroupStatus.Phase.READY
                        && getVoterDiskIds(status).equals(diskIds));
  }

  private static Set<String> getVoterDiskIds(GroupStatus status) {
    return status.getMembersList().stream()
        .filter(GroupMember::getVoter)
        .map(GroupMember::getDiskId)
        .collect(Collectors.toSet());
  }

  private List<GroupStatus> listStatuses() {
    return group.nodeIds().stream().flatMap(id -> cluster.findGroupStatus(id).stream()).toList();
  }

  private FaultInjector createInjector() {
    return new FaultInjector(
        cluster, group, new Random(random.nextLong()), history, haltedFailpoints, corruptor);
  }

  private boolean isApplicable(FaultKind kind) {
    return kind.isApplicable(group);
  }

  private FaultKind drawFault(Predicate<FaultKind> filter) {
    List<FaultKind> kinds =
        Stream.of(FaultKind.values())
            .filter(filter.and(this::isApplicable))
            .flatMap(kind -> Collections.nCopies(kind.weight, kind).stream())
            .toList();
    return kinds.get(random.nextInt(kinds.size()));
  }
}
