package dev.mover.faults.simulator;

import static dev.mover.protocol.replica.ReplicaState.NO_VERSION;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The faults of a {@link ReplicaSimulation}, limited to those that must be survived. Any member may
 * crash, fail to apply changes or drop them from memory, and all may have damage in what the old
 * copy holds. Only one member, the unprotected one, loses other data or is modified.
 */
final class ReplicaFaults {
  private static final int MAX_OUTAGE_MILLIS = 1_500;

  private final ReplicaSimulation group;
  private final EventLoop loop;
  private final List<SimulatedReplica> members;
  private final SimulatedReplica unprotected;
  private boolean isHealed;
  private boolean hasCorruptedUnprotected;

  ReplicaFaults(ReplicaSimulation group) {
    this.group = group;
    loop = group.getLoop();
    members = group.getMembers();
    unprotected = loop.drawElement(members);
  }

  void startFaults() {
    repeatFault(400, () -> applyToSome(members, this::crashMember));
    repeatFault(400, () -> applyToSome(listTargets(), SimulatedReplica::dropPendingChanges));
    repeatFault(800, () -> applyToSome(listTargets(), this::failApplies));
    repeatFault(500, this::damageCopiedData);
    repeatFault(400, this::damageAnyData);
    repeatFault(1_500, this::deleteFiles);
    repeatFault(300, this::modifyOldCopy);
  }

  void healFaults() {
    isHealed = true;
  }

  boolean isHealed() {
    return isHealed;
  }

  boolean areProtectedMembers(Predicate<SimulatedReplica> condition) {
    return unprotected.getPeers().stream().allMatch(condition);
  }

  /** Returns whether a fault other than lagging has affected a member that Seal did not check. */
  boolean mayHaveDiverged() {
    return hasCorruptedUnprotected;
  }

  private void repeatFault(int minIntervalMillis, Runnable fault) {
    if (loop.drawBoolean(0.7)) {
      loop.repeatAction(minIntervalMillis << loop.drawInteger(3), () -> !isHealed, fault);
    }
  }

  private List<SimulatedReplica> listTargets() {
    return group.isSealed() ? List.of(unprotected) : members;
  }

  private void applyToSome(List<SimulatedReplica> targets, Consumer<SimulatedReplica> fault) {
    (loop.drawBoolean(0.4) ? targets : List.of(loop.drawElement(targets))).forEach(fault);
  }

  private void crashMember(SimulatedReplica member) {
    if (member.isRunning) {
      boolean hasUnflushedChanges = member.storeVersion > member.files.version;
      member.recordEvent(hasUnflushedChanges ? "fault: crash before a flush" : "fault: crash");
      member.crashProcess();
      loop.scheduleAction(loop.drawInteger(MAX_OUTAGE_MILLIS), () -> member.isRunning = true);
    }
  }

  private void failApplies(SimulatedReplica member) {
    recordCorruption(member, "fault: apply fails");
    member.isApplyFailing = true;
    loop.scheduleAction(loop.drawInteger(MAX_OUTAGE_MILLIS), () -> member.isApplyFailing = false);
  }

  private void damageCopiedData() {
    if (group.hasOldCopy() && canLoseData()) {
      long version = 1L + loop.drawInteger((int) group.getOldCopyVersion());
      applyToSome(listTargets(), member -> damageWrite(member, version));
    }
  }

  private void damageAnyData() {
    if (unprotected.files.version > 0 && canLoseData()) {
      damageWrite(unprotected, 1L + loop.drawInteger((int) unprotected.files.version));
    }
  }

  private void damageWrite(SimulatedReplica member, long version) {
    if (member.files.holdsWrite(version)) {
      recordCorruption(member, "fault: damaged write");
      member.files.damagedWrites.add(version);
    }
  }

  private void deleteFiles() {
    if (!unprotected.files.isModified && canLoseData()) {
      crashMember(unprotected);
      unprotected.recordEvent("fault: deleted files");
      unprotected.files.overwriteFiles(NO_VERSION);
      unprotected.files.hasDirectory = false;
    }
  }

  /** A ready member that has not applied Seal cannot tell a modification from damage. */
  private void modifyOldCopy() {
    if (group.isSealed()
        && unprotected.files.version != NO_VERSION
        && !unprotected.state.isCorrupt()
        && (!unprotected.isReady || unprotected.state.record().hasSuccessor())) {
      recordCorruption(unprotected, "fault: modified replica");
      unprotected.files.isModified = true;
    }
  }

  /** A member whose restore has not finished depends on its source. */
  private boolean canLoseData() {
    return areProtectedMembers(member -> member.files.version != NO_VERSION);
  }

  private void recordCorruption(SimulatedReplica member, String event) {
    member.recordEvent(event);
    hasCorruptedUnprotected |= member.name.equals(unprotected.name);
  }
}
