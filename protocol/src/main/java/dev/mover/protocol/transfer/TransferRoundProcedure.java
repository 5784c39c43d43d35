package dev.mover.protocol.transfer;

import com.google.protobuf.ByteString;
import dev.mover.protocol.ChangeRange;
import dev.mover.protocol.CommandResult;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.GetChangesResponse;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.RestoreProgress;
import dev.mover.protocol.TransferRoundResponse;
import dev.mover.protocol.namespace.Copies;
import org.jspecify.annotations.Nullable;

/**
 * One round that brings a STAGING copy up to its source. The caller performs each action of {@link
 * #planNext} and passes its result to the matching accept method. Not thread-safe.
 *
 * <p>A round repeats one of these steps until the remainder is small:
 *
 * <pre>
 * verified:    FetchChanges → Propose(Append) → ReadReplica
 * unverified:  CopyInBulk → FetchChanges → Propose(Verify) → [ReadReplica]
 * </pre>
 *
 * If the source no longer retains the changes, Propose(Restage) follows FetchChanges instead, and
 * the next bulk copy is incremental.
 */
public final class TransferRoundProcedure {
  /** After this many Appends that each reached the source's version, any one Append is accepted. */
  private static final int MAX_COMPLETE_APPEND_COUNT = 3;

  private static final int MAX_PAUSED_APPEND_COUNT = 4;

  public sealed interface Action {
    /** Asks the source's leader for the changes after {@code baseVersion}. */
    record FetchChanges(long baseVersion, boolean includeReceipts) implements Action {}

    /** Runs a {@link BulkCopyProcedure}. */
    record CopyInBulk() implements Action {}

    /** Commits {@code command} to the destination's log. */
    record Propose(NamespaceCommand command) implements Action {}

    /** Reads the version and digest of the leader's own replica. */
    record ReadReplica() implements Action {}

    /** Ends the round. {@code outcome} has the outcome fields of the response. */
    record Finish(TransferRoundResponse outcome) implements Action {}
  }

  private final CopyId copy;
  private final boolean isAppendOnly;
  private final Convergence convergence;

  /** Null between steps. */
  private @Nullable Action action;

  /** The result of this step's bulk copy, if it has one. */
  private BulkCopyOutcome.@Nullable Copied restored;

  private GetChangesResponse changes = GetChangesResponse.getDefaultInstance();
  private long stepStartNanos;
  private long stepStartBytes;
  private long passEndVersion;
  private int stepCount;
  private int completeCount;
  private boolean hadRemainder;

  /** {@code isAppendOnly} means that the source is paused, so that the round must be short. */
  public TransferRoundProcedure(CopyId copy, boolean isAppendOnly, Convergence convergence) {
    this.copy = copy;
    this.isAppendOnly = isAppendOnly;
    this.convergence = convergence;
  }

  /** {@code record} is the leader's current record of the copy. */
  public Action planNext(CopyRecord record, long nowNanos) {
    if (action == null) {
      action = planStep(record, nowNanos);
    }
    return action;
  }

  public void acceptChanges(GetChangesResponse response) {
    if (response.getDeferred()) {
      return;
    }
    hadRemainder = changes.getRemainingBytes() > 0;
    changes = response;
    NamespaceCommand.Builder command = NamespaceCommand.newBuilder().setCopy(copy);
    if (!changes.hasRange()) {
      command.getRestageBuilder().setSourceVersion(changes.getVersion());
      action = new Action.Propose(command.build());
    } else if (restored != null) {
      action = planVerify(command, restored);
    } else if (changes.getRange().getChangesCount() > 0) {
      action = new Action.Propose(command.setAppend(changes.getRange()).build());
    } else {
      // The coordinator may have missed an earlier round's mismatch.
      action = new Action.ReadReplica();
    }
  }

  public void acceptBulkCopy(BulkCopyOutcome outcome) {
    switch (outcome) {
      case BulkCopyOutcome.Failed(TransferFailure failure) -> acceptFailure(failure);
      case BulkCopyOutcome.Copied copied -> {
        restored = copied;
        long baseVersion =
            copied.members().values().stream()
                .mapToLong(RestoreProgress::getVersion)
                .min()
                .orElseThrow();
        action = new Action.FetchChanges(baseVersion, /* includeReceipts= */ true);
      }
    }
  }

  public void acceptResult(CommandResult result, long nowNanos) {
    if (!changes.hasRange()) {
      acceptRestage(nowNanos);
    } else if (result.getRejection().isEmpty()) {
      convergence.addTransferredBytes(changes.getRange().getSerializedSize());
      // Without changes, planVerify has compared the digest of every member.
      action = changes.getRange().getChangesCount() == 0 ? null : new Action.ReadReplica();
    } else {
      acceptFailure(TransferFailure.createTransient(result.getRejection()));
    }
  }

  /** {@code version} is negative if the replica is incomplete; a verified member repairs it. */
  public void acceptReplica(long version, ByteString digest) {
    action = differsFromSource(version, digest) ? reportMismatch(version) : null;
  }

  /** Takes the failure of any action. */
  public void acceptFailure(TransferFailure failure) {
    action = failRound(failure);
  }

  private Action planStep(CopyRecord record, long nowNanos) {
    if (ChangeRanges.isComplete(changes)
        && (isAppendOnly
            || ++completeCount > MAX_COMPLETE_APPEND_COUNT
            || ChangeRanges.isSmallRemainder(changes))) {
      convergence.reset();
      return finishRound(/* isCaughtUp= */ true);
    }
    if (isAppendOnly && stepCount == MAX_PAUSED_APPEND_COUNT) {
      return failRound(TransferFailure.createTransient("the remainder is too large for a pause"));
    }
    if (changes.getRemainingBytes() > 0 && record.getVersion() >= passEndVersion) {
      passEndVersion = changes.getVersion();
      convergence.recordRemainder(changes.getRemainingBytes(), nowNanos);
    }
    if (record.getState() != CopyState.STAGING) {
      return finishRound(/* isCaughtUp= */ false);
    }
    if (stepCount++ == 0) {
      startMeasurement(nowNanos);
    }
    restored = null;
    return Copies.isVerified(record)
        ? new Action.FetchChanges(record.getVersion(), /* includeReceipts= */ false)
        : planBulkCopy(nowNanos);
  }

  private Action planBulkCopy(long nowNanos) {
    if (isAppendOnly) {
      return failRound(
          TransferFailure.createTransient(
              "the remainder needs a bulk copy, which does not fit a pause"));
    }
    startMeasurement(nowNanos);
    return new Action.CopyInBulk();
  }

  private void startMeasurement(long nowNanos) {
    stepStartNanos = nowNanos;
    stepStartBytes = convergence.getTransferredBytes();
  }

  private Action planVerify(NamespaceCommand.Builder command, BulkCopyOutcome.Copied copied) {
    for (RestoreProgress member : copied.members().values()) {
      if (differsFromSource(member.getVersion(), member.getDigest())) {
        return reportMismatch(member.getVersion());
      }
    }
    command
        .getVerifyBuilder()
        .addAllMembers(copied.members().keySet())
        .setVoterCount(copied.voterCount())
        .setRange(changes.getRange())
        .setReceipts(changes.getReceipts());
    return new Action.Propose(command.build());
  }

  /** A rejected Restage means that the copy has advanced, so the result is irrelevant. */
  private void acceptRestage(long nowNanos) {
    long copiedBytes = convergence.getTransferredBytes() - stepStartBytes;
    if (restored != null) {
      convergence.recordObsoleteRestore(copiedBytes, nowNanos - stepStartNanos, nowNanos);
      action = null;
      return;
    }
    // Without an earlier remainder, a payload or a new source leader is the cause, not the writers.
    if (hadRemainder) {
      convergence.recordDroppedChanges(copiedBytes, nowNanos - stepStartNanos, nowNanos);
    }
    action = planBulkCopy(nowNanos);
  }

  private boolean differsFromSource(long version, ByteString digest) {
    ChangeRange range = changes.getRange();
    return version == range.getBaseVersion() + range.getChangesCount()
        && !digest.equals(range.getDigest());
  }

  private static Action finishRound(boolean isCaughtUp) {
    return new Action.Finish(TransferRoundResponse.newBuilder().setCaughtUp(isCaughtUp).build());
  }

  private static Action reportMismatch(long version) {
    return failRound(
        new TransferFailure(
            TransferFailure.Kind.PERMANENT,
            "the destination's digest differs from the source's at version " + version));
  }

  private static Action failRound(TransferFailure failure) {
    return new Action.Finish(
        TransferRoundResponse.newBuilder()
            .setFailure(failure.message())
            .setFailureIsPermanent(failure.kind() == TransferFailure.Kind.PERMANENT)
            .build());
  }
}
