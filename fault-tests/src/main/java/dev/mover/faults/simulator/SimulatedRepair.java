package dev.mover.faults.simulator;

import static dev.mover.faults.simulator.InvariantViolation.checkInvariant;
import static dev.mover.protocol.replica.ReplicaState.NO_VERSION;

import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.ReplicaReport;
import dev.mover.protocol.replica.ReplicaFault;
import dev.mover.protocol.replica.ReplicaState;
import java.util.List;

/** One round of repair of a {@link SimulatedReplica}. It stands for {@code ReplicaRepairer}. */
final class SimulatedRepair {
  private static final int MAX_RESTORE_MILLIS = 400;

  private final ReplicaSimulation group;
  private final SimulatedReplica replica;
  private final SimulatedFiles files;

  SimulatedRepair(ReplicaSimulation group, SimulatedReplica replica) {
    this.group = group;
    this.replica = replica;
    files = replica.files;
  }

  void runRound() {
    if (replica.isAvailable()) {
      for (ReplicaState.RepairSource source : replica.state.listRepairSources(files.hasDirectory)) {
        if (tryRepair(source)) {
          return;
        }
      }
    }
  }

  private boolean tryRepair(ReplicaState.RepairSource source) {
    return switch (source) {
      case PEER_PATCHES -> patchFiles();
      case PEERS -> replica.getPeers().stream().anyMatch(this::restoreFromPeer);
      case LOG -> redoChanges();
      case OLD_COPY ->
          group.canReadOldCopy()
              && restoreFiles(group.getOldCopyVersion(), replica.state.record(), true);
    };
  }

  private boolean patchFiles() {
    List<SimulatedReplica> peers =
        replica.getPeers().stream().filter(SimulatedReplica::flushReplica).toList();
    if (!replica.flushReplica()
        || peers.isEmpty()
        || peers.stream().anyMatch(peer -> replica.state.isDiverged(peer.state.record()))) {
      return false;
    }
    files.checkUnmodified();
    files.damagedWrites.removeIf(
        version -> peers.stream().anyMatch(peer -> peer.files.holdsWrite(version)));
    if (files.isIntact()) {
      replica.state = replica.state.recordPatch();
      replica.recordEvent("repair: patch");
    }
    return files.isIntact();
  }

  private boolean restoreFromPeer(SimulatedReplica peer) {
    if (replica.state.needsVerifiedSource()
        && peer.inspectFiles(true).getCondition() != ReplicaReport.Condition.INTACT) {
      return false;
    }
    if (peer.state.record().getVersion() < replica.state.record().getVersion()
        || peer.state.fault() != null
        || !peer.catchUpStore()) {
      return false;
    }
    boolean isSourceUsable = peer.files.damagedWrites.stream().allMatch(files::holdsWrite);
    boolean hasStarted = restoreFiles(peer.storeVersion, peer.state.record(), isSourceUsable);
    if (hasStarted && !isSourceUsable) {
      peer.recordFault(ReplicaFault.Kind.DAMAGED);
    }
    return hasStarted;
  }

  private boolean redoChanges() {
    if (!replica.state.mayRedo()) {
      return false;
    }
    replica.closeStore();
    long baseVersion = replica.getRedoBaseVersion();
    if (!replica.openStore(baseVersion) || !replica.applyChanges(baseVersion)) {
      return false;
    }
    replica.flushStore();
    if (replica.state.isCorrupt() && !files.isIntact()) {
      replica.state = replica.state.recordDamageAfterRedo("");
      return false;
    }
    replica.state = replica.state.recordRepair(files.version);
    replica.recordEvent("repair: redo");
    return true;
  }

  /** Returns whether the repair has ended or continues in the background. */
  private boolean restoreFiles(
      long sourceVersion, CopyRecord sourceRecord, boolean isSourceUsable) {
    replica.closeStore();
    boolean isSealed = sourceRecord.hasSuccessor() || replica.state.record().hasSuccessor();
    if (isSealed && files.version != NO_VERSION && !files.isIntact()) {
      replica.state = replica.state.recordDivergence("");
    }
    if (replica.state.isDiverged(sourceRecord)) {
      return false;
    }
    long requiredVersion = replica.state.record().getVersion();
    return switch (replica.state.decideRestore(
        files.version,
        sourceVersion,
        replica.getRedoBaseVersion(),
        version -> version >= requiredVersion)) {
      case KEEP -> true;
      case REFUSE -> false;
      case REBASE -> rebaseFiles(sourceVersion);
      case REPLACE -> {
        replaceFiles(sourceVersion, isSourceUsable);
        yield true;
      }
    };
  }

  private void replaceFiles(long sourceVersion, boolean isSourceUsable) {
    checkInvariant(sourceVersion >= files.version, "a restore lowered a version", replica.name);
    replica.state = replica.state.invalidateFiles();
    files.overwriteFiles(NO_VERSION);
    replica.isRestoring = true;
    int crashCount = replica.crashCount;
    EventLoop loop = group.getLoop();
    loop.scheduleAction(
        loop.drawInteger(MAX_RESTORE_MILLIS),
        () -> {
          if (crashCount != replica.crashCount) {
            replica.recordEvent("repair: crash during a restore");
            return;
          }
          replica.isRestoring = false;
          if (isSourceUsable) {
            finishRestore(sourceVersion, "repair: restore");
          }
        });
  }

  private boolean rebaseFiles(long sourceVersion) {
    if (files.damagedWrites.higher(sourceVersion) != null) {
      replica.state = replica.state.recordFailedRebase(sourceVersion);
      replica.recordEvent("repair: rebase failed");
      return false;
    }
    finishRestore(files.version, "repair: rebase");
    return true;
  }

  private void finishRestore(long version, String event) {
    files.overwriteFiles(version);
    replica.state = replica.state.recordRepair(version);
    replica.recordEvent(event);
    replica.catchUpStore();
  }
}
