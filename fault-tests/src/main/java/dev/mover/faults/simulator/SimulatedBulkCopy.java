package dev.mover.faults.simulator;

import static dev.mover.faults.simulator.CopyFiles.MEMBERS;
import static dev.mover.faults.simulator.InvariantViolation.checkInvariant;

import com.google.common.collect.Lists;
import dev.mover.protocol.Change;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.RestoreProgress;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.transfer.BulkCopyAttempt;
import dev.mover.protocol.transfer.BulkCopyOutcome;
import dev.mover.protocol.transfer.BulkCopyProcedure;
import dev.mover.protocol.transfer.Convergence;
import dev.mover.protocol.transfer.MemberLags;
import dev.mover.protocol.transfer.TransferFailure;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** Runs one {@link BulkCopyProcedure} as the destination's leader, and checks its outcome. */
final class SimulatedBulkCopy {
  private final EventLoop loop;
  private final Network network;
  private final NamespaceLog log;
  private final CopyId id;
  private final List<Change> snapshot;
  private final Consumer<BulkCopyOutcome> onOutcome;
  private final BulkCopyProcedure procedure = new BulkCopyProcedure(TransferFaults.SENDERS);
  private final MemberLags lags = new MemberLags();
  private final TransferFaults faults;
  private final Set<String> restoredMembers = new HashSet<>();
  private boolean hasFullDisk;

  SimulatedBulkCopy(
      SimulatedCluster cluster,
      NamespaceLog log,
      CopyId id,
      List<Change> snapshot,
      Consumer<BulkCopyOutcome> onOutcome) {
    this.loop = cluster.getLoop();
    this.network = cluster.getNetwork();
    this.log = log;
    this.id = id;
    this.snapshot = snapshot;
    this.onOutcome = onOutcome;
    this.faults = new TransferFaults(loop, network);
  }

  void startNextAttempt() {
    procedure.findOutcome().ifPresentOrElse(this::finishCopy, () -> new Attempt().startRestores());
  }

  private final class Attempt {
    private final SimulatedPieceTransfer transfer =
        new SimulatedPieceTransfer(loop, network, faults, procedure.getSenders());
    private final String leaderId = loop.drawElement(MEMBERS);
    private final BulkCopyAttempt decisions =
        new BulkCopyAttempt(
            Lists.transform(
                MEMBERS,
                member -> NodeAddress.newBuilder().setNodeId(member).setAddress(member).build()),
            leaderId,
            new Convergence(),
            lags,
            transfer.getLateRelay(leaderId),
            loop.getTimeNanos());
    private boolean isFinished;

    void startRestores() {
      for (String member : MEMBERS) {
        Consumer<RestoreProgress.Builder> report = progress -> reportProgress(member, progress);
        if (hasRetainedFiles()) {
          report.accept(restoreFiles());
        } else if (network.drawFault(0.005)) {
          hasFullDisk = true;
          report.accept(createFailure("the disk is full").setFailureIsPermanent(true));
        } else {
          transfer.downloadPieces(
              member,
              () -> report.accept(restoreFiles()),
              kind ->
                  report.accept(
                      createFailure(kind.name())
                          .setSourceIsCorrupt(kind == TransferFailure.Kind.CORRUPT_SOURCE)));
        }
      }
    }

    private void reportProgress(String member, RestoreProgress.Builder progress) {
      if (progress.getFailure().isEmpty()) {
        restoredMembers.add(member);
      }
      decisions.acceptProgress(member, progress.setFinished(true).build(), loop.getTimeNanos());
      pollOutcome();
    }

    private void pollOutcome() {
      if (isFinished) {
        return;
      }
      Optional<BulkCopyOutcome> outcome = decisions.findOutcome(loop.getTimeNanos());
      long timeoutNanos = decisions.getTimeoutNanos(loop.getTimeNanos());
      if (outcome.isPresent()) {
        isFinished = true;
        if (timeoutNanos <= 0) {
          loop.recordEvent(log.getName(), "transfer: slow member left out", id);
        }
        procedure.acceptAttempt(outcome.get());
        startNextAttempt();
      } else if (timeoutNanos != Long.MAX_VALUE) {
        loop.scheduleAction(Math.ceilDiv(timeoutNanos, 1_000_000), this::pollOutcome);
      }
    }
  }

  private void finishCopy(BulkCopyOutcome outcome) {
    switch (outcome) {
      case BulkCopyOutcome.Copied copied -> {
        checkInvariant(
            restoredMembers.containsAll(copied.members().keySet())
                && copied.members().size() * 2 > MEMBERS.size(),
            "a bulk copy succeeded without a majority of restored replicas",
            outcome);
        scheduleDelayedRestores();
      }
      case BulkCopyOutcome.Failed(TransferFailure failure) -> {
        loop.recordEvent(log.getName(), "transfer: " + failure.kind(), id);
        checkInvariant(
            failure.kind() != TransferFailure.Kind.PERMANENT
                || hasFullDisk
                || faults.hasPieceWithoutIntactSender(),
            "a bulk copy failed permanently although each piece has an intact sender",
            outcome);
      }
    }
    onOutcome.accept(outcome);
  }

  /** A deposed leader's restore request reaches the members later, whatever the record then is. */
  private void scheduleDelayedRestores() {
    loop.scheduleAction(
        network.drawDelayMillis(),
        () -> {
          if (log.getRecord(id).getState() == CopyState.STAGING && network.drawFault(0.95)) {
            var _ = restoreFiles();
            scheduleDelayedRestores();
          }
        });
  }

  private RestoreProgress.Builder restoreFiles() {
    CopyFiles files = log.getFiles(id);
    if (!hasRetainedFiles() && log.getRecord(id).getState() == CopyState.STAGING) {
      if (network.drawFault(0.2)) {
        loop.recordEvent(log.getName(), "fault: interrupted restore", id);
        files.invalidateFiles();
      } else {
        files.restoreSnapshot(snapshot);
      }
    }
    return hasRetainedFiles()
        ? RestoreProgress.newBuilder()
            .setVersion(files.getChanges().size())
            .setDigest(files.getDigest())
        : createFailure("the restored replica is incomplete or outdated");
  }

  private boolean hasRetainedFiles() {
    CopyFiles files = log.getFiles(id);
    return files.isComplete()
        && Copies.retainsReplica(log.getRecord(id), files.getChanges().size());
  }

  private static RestoreProgress.Builder createFailure(String message) {
    return RestoreProgress.newBuilder().setFailure(message);
  }
}
