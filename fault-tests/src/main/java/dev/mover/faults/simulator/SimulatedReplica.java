package dev.mover.faults.simulator;

import static dev.mover.protocol.replica.ReplicaFault.Kind.DAMAGED;
import static dev.mover.protocol.replica.ReplicaFault.Kind.INCOMPLETE;
import static dev.mover.protocol.replica.ReplicaFault.Kind.UNREADABLE;
import static dev.mover.protocol.replica.ReplicaState.NO_VERSION;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.ReplicaReport;
import dev.mover.protocol.replica.ReplicaFault;
import dev.mover.protocol.replica.ReplicaState;
import dev.mover.protocol.replica.ReplicaState.TruncationRequirement;
import java.util.List;

/**
 * One member's replica in a {@link ReplicaSimulation}: the production {@link ReplicaState} with a
 * simulated store and log. It stands for the storage node's {@code Replica} and its checkpoints.
 */
final class SimulatedReplica {
  final String name;
  final SimulatedFiles files = new SimulatedFiles();
  private final ReplicaSimulation group;

  ReplicaState state;
  boolean isRunning = true;
  boolean isReady = true;
  boolean isRestoring;
  boolean isApplyFailing;
  int crashCount;

  /** The version of the open store, or NO_VERSION. Versions above the files' are in memory. */
  long storeVersion = NO_VERSION;

  /** The changes in memory lead from this version to the record's. */
  private long pendingBaseVersion;

  private int appliedIndex;
  private int checkpointIndex;

  SimulatedReplica(String name, ReplicaSimulation group) {
    this.name = name;
    this.group = group;
    state = ReplicaState.create(group.getRecord(0));
    pendingBaseVersion = getLogBaseVersion();
  }

  /** Returns the version up to which this member has truncated its log. */
  long getLogBaseVersion() {
    return group.getRecord(checkpointIndex).getVersion();
  }

  long getRedoBaseVersion() {
    return Math.min(pendingBaseVersion, getLogBaseVersion());
  }

  boolean isAvailable() {
    return isRunning && isReady && !isRestoring;
  }

  boolean hasAppliedLog() {
    return appliedIndex == group.getLastIndex();
  }

  void applyEntry() {
    if (isRunning && !hasAppliedLog()) {
      state = state.withRecord(group.getRecord(++appliedIndex));
    }
    isReady |= isRunning && hasAppliedLog();
  }

  void dropPendingChanges() {
    pendingBaseVersion = state.record().getVersion();
  }

  void crashProcess() {
    isRunning = false;
    isReady = false;
    isRestoring = false;
    crashCount++;
    storeVersion = NO_VERSION;
    appliedIndex = checkpointIndex;
    state = ReplicaState.create(group.getRecord(checkpointIndex));
    dropPendingChanges();
  }

  /** Returns whether the store is open, at the record's version or a later one. */
  @CanIgnoreReturnValue
  boolean catchUpStore() {
    if (!isRunning || isRestoring || !state.isUsable() || !openStore(pendingBaseVersion)) {
      return false;
    }
    return applyChanges(pendingBaseVersion);
  }

  boolean openStore(long redoBaseVersion) {
    if (storeVersion != NO_VERSION) {
      return true;
    }
    if (files.version != NO_VERSION) {
      storeVersion = files.version;
      state = state.recordFlush(storeVersion);
    } else if (state.mayCreate(redoBaseVersion)) {
      storeVersion = 0;
      state = state.recordCreation();
    } else {
      recordFault(INCOMPLETE);
    }
    return storeVersion != NO_VERSION;
  }

  /** Applies the changes that lead from {@code baseVersion} to the record's version. */
  boolean applyChanges(long baseVersion) {
    long version = state.record().getVersion();
    if (storeVersion < version && (storeVersion < baseVersion || isApplyFailing)) {
      recordFault(storeVersion < baseVersion ? INCOMPLETE : UNREADABLE);
      return false;
    }
    storeVersion = Math.max(storeVersion, version);
    dropPendingChanges();
    return true;
  }

  @CanIgnoreReturnValue
  boolean flushReplica() {
    if (!catchUpStore()) {
      return false;
    }
    flushStore();
    return true;
  }

  void flushStore() {
    files.version = storeVersion;
    files.hasDirectory = true;
    state = state.recordFlush(storeVersion);
  }

  void closeStore() {
    if (storeVersion != NO_VERSION && state.isUsable()) {
      flushStore();
    }
    storeVersion = NO_VERSION;
  }

  void writeCheckpoint() {
    long version = state.record().getVersion();
    if (isRunning && (version == getLogBaseVersion() || mayTruncateLog(version))) {
      checkpointIndex = appliedIndex;
    }
  }

  ReplicaReport inspectFiles(boolean checksContent) {
    ReplicaReport.Builder report = ReplicaReport.newBuilder().setNodeId(name);
    if (!isAvailable()) {
      return report.setCondition(ReplicaReport.Condition.UNREACHABLE).build();
    }
    if (flushReplica()) {
      if (!checksContent || files.isIntact()) {
        CopyRecord record = state.record();
        return report
            .setCondition(ReplicaReport.Condition.INTACT)
            .setVersion(storeVersion)
            .setDigest(record.getDigest())
            .build();
      }
      recordFault(DAMAGED);
    }
    return report.setCondition(state.classifyFailedInspection(files.hasDirectory)).build();
  }

  void recordFault(ReplicaFault.Kind kind) {
    ReplicaState next = state.recordFault(kind, "", isReady);
    if (!next.equals(state)) {
      recordEvent("replica " + kind);
    }
    state = next;
  }

  void recordEvent(String kind) {
    group.getLoop().recordEvent(name, kind, "files at version " + files.version);
  }

  List<SimulatedReplica> getPeers() {
    return group.getMembers().stream().filter(member -> !member.name.equals(name)).toList();
  }

  private boolean mayTruncateLog(long version) {
    if (state.decideTruncation(version) == TruncationRequirement.NONE
        || flushReplica()
        || state.decideTruncation(version) == TruncationRequirement.NONE) {
      return true;
    }
    boolean isFlushedByPeers =
        ReplicaState.isFlushedByAll(
            getPeers().stream().map(peer -> peer.inspectFiles(false)).toList(), version);
    recordEvent(isFlushedByPeers ? "log released by peers" : "log pinned");
    return isFlushedByPeers;
  }
}
