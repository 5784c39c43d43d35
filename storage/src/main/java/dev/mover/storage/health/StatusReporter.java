package dev.mover.storage.health;

import dev.mover.protocol.LeadershipReport;
import dev.mover.protocol.NodeBottleneck;
import dev.mover.protocol.StorageReport;
import dev.mover.protocol.leader.LeaderTracker;
import dev.mover.replication.LogStatus;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.config.NodeConfig;
import dev.mover.storage.lifecycle.IncarnationCheck;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.replica.DiskSpace;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaSet;
import dev.mover.storage.replica.SpacePriority;
import dev.mover.storage.state.NamespaceState;
import dev.mover.storage.transfer.ReplicaRepairer;
import java.security.SecureRandom;
import java.time.Duration;

/** Describes this node for the directory and for operators. */
public final class StatusReporter {
  private static final long MIN_SAMPLE_NANOS = Duration.ofSeconds(1).toNanos();

  private final NodeConfig config;
  private final NamespaceGroup group;
  private final IncarnationCheck incarnationCheck;
  private final NamespaceState state;
  private final ReplicaSet replicas;
  private final ReplicaRepairer repairer;
  private final DiskSpace diskSpace;
  private final DiskWatchdog diskWatchdog;
  private final LatencyProbe latencyProbe;
  private final long processId = new SecureRandom().nextLong();
  private volatile boolean isStopping;
  private long sampleNanos = System.nanoTime();
  private long sampleWriteCount;
  private double writesPerSecond;

  public StatusReporter(
      NodeConfig config,
      NamespaceGroup group,
      IncarnationCheck incarnationCheck,
      NamespaceState state,
      ReplicaSet replicas,
      ReplicaRepairer repairer,
      DiskSpace diskSpace,
      DiskWatchdog diskWatchdog) {
    this.diskWatchdog = diskWatchdog;
    this.config = config;
    this.group = group;
    this.incarnationCheck = incarnationCheck;
    this.state = state;
    this.replicas = replicas;
    this.repairer = repairer;
    this.diskSpace = diskSpace;
    latencyProbe = new LatencyProbe(group);
  }

  /** One thread calls this periodically. */
  public void sampleLatency() {
    latencyProbe.startSample();
  }

  /** Keeps this member from being chosen as a leader. */
  public void markStopping() {
    isStopping = true;
  }

  public StorageReport createReport() {
    LogStatus status = group.getStatus();
    return StorageReport.newBuilder()
        .setNamespace(config.namespace())
        .putAllLabels(config.labels())
        .setNodeId(group.getNodeId())
        .setIncarnationId(status.incarnationId())
        .setEstablished(state.isEstablished())
        .setUnusedSpareAddress(
            config.spare() && !state.isEstablished() ? config.advertisedAddress() : "")
        .setDirectoryId(state.getRecords().getBackup().getDirectoryId())
        .setVerdict(incarnationCheck.getVerdict())
        .setLeader(status.leader() && !diskWatchdog.isIsolated())
        .setReady(status.ready() && !group.getLog().isAwaitingState() && !diskWatchdog.isIsolated())
        .addAllMembers(status.members())
        .setVoterCount(status.voterCount())
        .setConfiguredReplicaCount(status.configuredReplicaCount())
        .setLearner(!status.voterIds().contains(group.getNodeId()))
        .setMembershipIndex(status.membershipIndex())
        .setFreeBytes(diskSpace.getFreeBytes())
        .setAcceptsEntries(diskSpace.hasSpace(SpacePriority.REPLICATION))
        .setFreeReplicaCount(diskSpace.getFreeReplicaCount())
        .setCapacityBytes(diskSpace.getCapacityBytes())
        .setCopyCount(replicas.getReplicas().size())
        .setWritesPerSecond(sampleWriteRate())
        .setBackup(state.getRecords().describeBackup(status.featureLevel()))
        .setRepairBacklog(repairer.getBacklogCount())
        .setBottleneck(getBottleneck())
        .setLeadership(
            LeadershipReport.newBuilder()
                .setTerm(status.term())
                .setAppliedIndex(status.appliedIndex())
                .setLatencyMicros(latencyProbe.getLatencyMicros())
                .setSlowestPeerMicros(latencyProbe.getSlowestPeerMicros())
                .setProcessId(processId)
                .addAllUnavailableCopies(
                    replicas.listUnavailableReplicas().stream()
                        .limit(LeaderTracker.MAX_UNAVAILABLE_COPY_COUNT)
                        .map(Replica::getId)
                        .toList())
                .setStopping(isStopping || diskWatchdog.isStalled()))
        .build();
  }

  private static NodeBottleneck getBottleneck() {
    return switch (BackgroundScheduler.PROCESS.getBottleneck()) {
      case NONE -> NodeBottleneck.NODE_BOTTLENECK_NONE;
      case DISK -> NodeBottleneck.NODE_BOTTLENECK_DISK;
      case UPLINK -> NodeBottleneck.NODE_BOTTLENECK_UPLINK;
      case PROCESSORS -> NodeBottleneck.NODE_BOTTLENECK_PROCESSORS;
    };
  }

  private synchronized double sampleWriteRate() {
    long nowNanos = System.nanoTime();
    if (nowNanos - sampleNanos >= MIN_SAMPLE_NANOS) {
      long writeCount = state.getWriteCount();
      writesPerSecond = (writeCount - sampleWriteCount) * 1e9 / (nowNanos - sampleNanos);
      sampleWriteCount = writeCount;
      sampleNanos = nowNanos;
    }
    return writesPerSecond;
  }
}
