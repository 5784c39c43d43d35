package dev.mover.faults.simulator;

import static dev.mover.faults.simulator.InvariantViolation.checkInvariant;

import com.google.protobuf.ByteString;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.ReplicaReport;
import dev.mover.protocol.namespace.Copies;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * The three replicas of one copy, from its creation or activation to its deletion as an old copy.
 * Members apply the log, flush, truncate and repair at their own pace, under {@link ReplicaFaults}.
 * No committed write may be lost and no modified old copy overwritten or deleted, and once the
 * faults stop every replica must be repaired.
 */
final class ReplicaSimulation {
  private static final int FAULT_PHASE_MILLIS = 10_000;
  private static final int CONVERGENCE_MILLIS = 10_000;
  private static final ByteString DIGEST = ByteString.copyFromUtf8("digest");

  private final EventLoop loop;

  /** The copy's record after each entry. */
  private final List<CopyRecord> log = new ArrayList<>();

  private final List<SimulatedReplica> members = new ArrayList<>();
  private final ReplicaFaults faults;

  /** The sealed version of the predecessor, or 0 if there is none. */
  private final long oldCopyVersion;

  private boolean hasOldCopy;

  ReplicaSimulation(EventLoop loop) {
    this.loop = loop;
    hasOldCopy = loop.drawBoolean(0.7);
    oldCopyVersion = hasOldCopy ? 3 : 0;
    CopyRecord.Builder record =
        CopyRecord.newBuilder()
            .setId(Copies.createId(loop.generateId(), 2))
            .setState(CopyState.ACTIVE)
            .setVersion(oldCopyVersion);
    if (hasOldCopy) {
      record.getPredecessorBuilder().setEpoch(1);
    }
    log.add(record.build());
    for (String name : CopyFiles.MEMBERS) {
      members.add(new SimulatedReplica("member-" + name, this));
      if (hasOldCopy) {
        members.getLast().files.overwriteFiles(oldCopyVersion);
      }
    }
    faults = new ReplicaFaults(this);
  }

  void runPhases() {
    for (SimulatedReplica member : members) {
      repeatStep(20, member::applyEntry);
      repeatStep(60, member::catchUpStore);
      repeatStep(400 << loop.drawInteger(3), member::flushReplica);
      repeatStep(150 << loop.drawInteger(4), member::writeCheckpoint);
      repeatStep(300 << loop.drawInteger(3), () -> member.inspectFiles(true));
      repeatStep(150, new SimulatedRepair(this, member)::runRound);
    }
    repeatStep(100 << loop.drawInteger(4), this::commitWrite);
    repeatStep(3_000, this::sweepOldCopy);
    repeatStep(200, this::reclaimCopy);
    if (loop.drawBoolean(0.4)) {
      repeatStep(2_000, this::retireCopy);
    }
    faults.startFaults();
    loop.advanceTime(FAULT_PHASE_MILLIS);
    faults.healFaults();
    members.forEach(member -> repeatStep(200, () -> member.inspectFiles(true)));
    loop.advanceTime(CONVERGENCE_MILLIS);
    checkConvergence();
  }

  EventLoop getLoop() {
    return loop;
  }

  List<SimulatedReplica> getMembers() {
    return members;
  }

  CopyRecord getRecord(int index) {
    return log.get(index);
  }

  int getLastIndex() {
    return log.size() - 1;
  }

  boolean isSealed() {
    return log.getLast().hasSuccessor();
  }

  long getOldCopyVersion() {
    return oldCopyVersion;
  }

  boolean hasOldCopy() {
    return hasOldCopy;
  }

  boolean canReadOldCopy() {
    return hasOldCopy && (faults.isHealed() || loop.drawBoolean(0.3));
  }

  private void repeatStep(int meanIntervalMillis, Runnable step) {
    loop.repeatAction(
        meanIntervalMillis,
        () -> log.getLast().getState() != CopyState.DELETED,
        () -> {
          step.run();
          checkDurability();
        });
  }

  private void commitCommand(Consumer<NamespaceCommand.Builder> operation) {
    NamespaceCommand.Builder command = NamespaceCommand.newBuilder();
    operation.accept(command);
    CopyRecord next = Copies.predictResult(log.getLast(), command.build()).getRecord();
    if (!next.equals(log.getLast())) {
      log.add(next);
      loop.recordEvent("replicas", "replica log: " + next.getState(), next.getVersion());
    }
  }

  private void commitWrite() {
    if (!faults.isHealed() && members.stream().filter(member -> member.isReady).count() >= 2) {
      long version = log.getLast().getVersion();
      commitCommand(
          command -> command.getWriteBuilder().setBaseVersion(version).addChangesBuilder());
    }
  }

  private void sweepOldCopy() {
    hasOldCopy &= !members.stream().allMatch(ReplicaSimulation::isIntact);
  }

  private void retireCopy() {
    if (!faults.isHealed() && faults.areProtectedMembers(this::isCaughtUp)) {
      long version = log.getLast().getVersion();
      commitCommand(command -> command.getPinBuilder().setMoveEpoch(3));
      commitCommand(
          command ->
              command
                  .getSealBuilder()
                  .setVersion(version)
                  .setDigest(DIGEST)
                  .setSourceDigest(DIGEST)
                  .getDestinationBuilder()
                  .setEpoch(3));
      commitCommand(command -> command.getRetireBuilder().setMoveEpoch(3));
    }
  }

  private void reclaimCopy() {
    if (!faults.isHealed() && !loop.drawBoolean(0.05)) {
      return;
    }
    commitCommand(command -> command.getQuarantineBuilder().setDigest(DIGEST));
    if (log.getLast().getState() != CopyState.QUARANTINED
        || !members.stream().allMatch(SimulatedReplica::hasAppliedLog)) {
      return;
    }
    commitCommand(
        command ->
            members.forEach(
                member ->
                    command
                        .getReclaimBuilder()
                        .addMembers(member.name)
                        .addReports(member.inspectFiles(true))));
    CopyState state = log.getLast().getState();
    checkInvariant(
        state != CopyState.DELETED || members.stream().noneMatch(member -> member.files.isModified),
        "a modified old copy was deleted",
        log.getLast());
    checkInvariant(
        state != CopyState.DIVERGED || faults.mayHaveDiverged(),
        "an old copy that only lagged has diverged",
        log.getLast());
  }

  /** After Seal, the destination holds every write. */
  private void checkDurability() {
    if (isSealed()) {
      return;
    }
    long logBaseVersion =
        members.stream().mapToLong(SimulatedReplica::getLogBaseVersion).min().orElseThrow();
    LongStream.rangeClosed(hasOldCopy ? oldCopyVersion + 1 : 1, logBaseVersion)
        .forEach(
            version ->
                checkInvariant(
                    members.stream().anyMatch(member -> member.files.holdsWrite(version)),
                    "no log and no replica holds the write with version",
                    version));
  }

  private void checkConvergence() {
    CopyState state = log.getLast().getState();
    if (isSealed()) {
      checkInvariant(
          state == CopyState.DELETED || state == CopyState.DIVERGED,
          "an old copy was not reclaimed",
          state);
    } else {
      members.forEach(
          member -> checkInvariant(isCaughtUp(member), "a replica was not repaired", member.state));
    }
  }

  private boolean isCaughtUp(SimulatedReplica member) {
    return isIntact(member)
        && member.state.fault() == null
        && !member.isApplyFailing
        && member.files.version == log.getLast().getVersion();
  }

  private static boolean isIntact(SimulatedReplica member) {
    return member.inspectFiles(true).getCondition() == ReplicaReport.Condition.INTACT;
  }
}
