package dev.mover.protocol.plan;

import dev.mover.protocol.CommandResult;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.TransferRoundRequest;
import dev.mover.protocol.TransferRoundResponse;
import dev.mover.protocol.directory.Resources;
import dev.mover.protocol.namespace.Copies;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * One coordinator's attempt to finish a fork: the resource that {@code repo copy} or {@code volume
 * copy} has reserved and staged. It holds nothing that a successor needs. Not thread-safe.
 *
 * <pre>
 * TransferRound… (its leader proposes FinishFork) → CommitCreate
 * source purged, placement rule, permanent failure, or stall:  Discard → AbortCreate
 * </pre>
 *
 * <p>The fork's own log decides between FinishFork and Discard. The source's log takes no part, so
 * the source may be written, moved and forked again meanwhile.
 */
public final class ForkProcedure {
  private static final String DISCARD_REASON = "it was cancelled, or a recovery has interrupted it";

  private final CopyAddress fork;
  private final Duration stallTimeout;
  private ResourceRecord source = ResourceRecord.getDefaultInstance();
  private CopyRecord copy = CopyRecord.getDefaultInstance();
  private boolean isDone;
  private String abortReason = "";
  private String failure = "";
  private long transferredBytes;
  private OptionalLong stallStartMillis = OptionalLong.empty();

  public ForkProcedure(ResourceRecord reservation, Duration stallTimeout) {
    fork = new CopyAddress(reservation.getId(), reservation.getRoute());
    this.stallTimeout = stallTimeout;
  }

  /** Takes the directory's record of the source, first and after each failure. */
  public void acceptSource(ResourceRecord record) {
    source = record;
    if (!Resources.isLive(record)) {
      requestAbort("its source was purged or lost");
    }
  }

  /** Has no effect on a fork that FinishFork has activated. The first {@code reason} is kept. */
  public void requestAbort(String reason) {
    if (abortReason.isEmpty()) {
      abortReason = reason;
    }
  }

  /** Returns empty once the directory has recorded the outcome. */
  public Optional<Step> planNext() {
    if (isDone) {
      return Optional.empty();
    }
    if (Copies.wasActivated(copy)) {
      return Optional.of(new Step.UpdateDirectory(Resources.createCommit(copy).build()));
    }
    if (copy.getState() == CopyState.DELETED) {
      DirectoryCommand.Builder command = DirectoryCommand.newBuilder();
      command
          .getAbortCreateBuilder()
          .setResourceId(fork.id().getResourceId())
          .setReason(abortReason.isEmpty() ? DISCARD_REASON : abortReason);
      return Optional.of(new Step.UpdateDirectory(command.build()));
    }
    return Optional.of(
        abortReason.isEmpty()
            ? new Step.TransferRound(fork.namespace(), fork.id())
            : new Step.Execute(fork.namespace(), Copies.createDiscard(fork.id())));
  }

  /** Returns the fields of a TransferRound request that its step lacks. */
  public TransferRoundRequest createRoundRequest() {
    return TransferRoundRequest.newBuilder()
        .setForkSource(Copies.createId(source.getId(), source.getRoute().getEpoch()))
        .setForkSourceNamespace(source.getRoute().getNamespace())
        .setSourceIsUpgraded(true)
        .build();
  }

  public void acceptReply(Reply reply, long nowMillis) {
    failure = "";
    switch (reply) {
      case Reply.CopyReply(CommandResult result) -> copy = result.getRecord();
      case Reply.TransferReply(TransferRoundResponse response) -> acceptRound(response, nowMillis);
      case Reply.DirectoryReply _ -> isDone = true;
      case Reply.Failure(String message) -> acceptFailure(message, nowMillis);
      case Reply.InspectReply _ -> throw new IllegalArgumentException("a fork sends no Inspect");
    }
  }

  /** Returns why the latest step made no progress, or an empty string. */
  public String getFailure() {
    return failure;
  }

  private void acceptRound(TransferRoundResponse response, long nowMillis) {
    copy = response.getRecord();
    // The poll of a running round has no failure either, so that alone is no progress.
    if (response.getTransferredBytes() > transferredBytes) {
      stallStartMillis = OptionalLong.empty();
    }
    transferredBytes = response.getTransferredBytes();
    if (copy.getState() == CopyState.ABSENT) {
      acceptFailure("its gateway has not staged it", nowMillis);
    } else if (response.getFailureIsPermanent()) {
      abortReason = response.getFailure();
    } else if (!response.getFailure().isEmpty() && copy.getState() == CopyState.STAGING) {
      acceptFailure(response.getFailure(), nowMillis);
    }
  }

  private void acceptFailure(String message, long nowMillis) {
    failure = message;
    long startMillis = stallStartMillis.orElse(nowMillis);
    stallStartMillis = OptionalLong.of(startMillis);
    if (abortReason.isEmpty() && nowMillis - startMillis > stallTimeout.toMillis()) {
      abortReason = "no progress for %d s: %s".formatted(stallTimeout.toSeconds(), message);
    }
  }
}
