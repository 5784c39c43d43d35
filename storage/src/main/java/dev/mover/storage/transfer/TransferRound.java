package dev.mover.storage.transfer;

import com.google.protobuf.ByteString;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.TransferRoundResponse;
import dev.mover.protocol.transfer.BulkCopyOutcome;
import dev.mover.protocol.transfer.TransferFailure;
import dev.mover.protocol.transfer.TransferRoundProcedure;
import dev.mover.protocol.transfer.TransferRoundProcedure.Action;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaHandle;
import dev.mover.storage.spi.VersionedDigest;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Performs the actions of one {@link TransferRoundProcedure} on the destination's leader. */
final class TransferRound implements Runnable {
  @FunctionalInterface
  interface BulkCopier {
    BulkCopyOutcome restoreMembers(Replica replica, InboundMove move)
        throws IOException, InterruptedException;
  }

  private final NamespaceGroup group;
  private final BulkCopier copier;
  private final Replica replica;
  private final InboundMove move;
  private final boolean isAppendOnly;
  private final TransferRoundProcedure procedure;
  private volatile TransferRoundResponse result =
      TransferRoundResponse.newBuilder().setFailure("the round ended unexpectedly").build();

  TransferRound(
      NamespaceGroup group,
      BulkCopier copier,
      Replica replica,
      InboundMove move,
      boolean isAppendOnly) {
    this.copier = copier;
    this.group = group;
    this.replica = replica;
    this.move = move;
    this.isAppendOnly = isAppendOnly;
    procedure = new TransferRoundProcedure(replica.getId(), isAppendOnly, move.getConvergence());
  }

  /** Returns the outcome fields of the response, once the round has ended. */
  TransferRoundResponse getResult() {
    return result;
  }

  @Override
  public void run() {
    Action action;
    do {
      action = procedure.planNext(replica.getRecord(), System.nanoTime());
      try {
        performAction(action);
      } catch (IOException | InterruptedException e) {
        procedure.acceptFailure(TransferFailure.createTransient(String.valueOf(e.getMessage())));
      }
    } while (!(action instanceof Action.Finish));
  }

  private void performAction(Action action) throws IOException, InterruptedException {
    switch (action) {
      case Action.FetchChanges(long baseVersion, boolean includeReceipts) -> {
        // An idle store is closed, and opening it takes time proportional to its size.
        var _ = readReplicaState(replica);
        procedure.acceptChanges(move.fetchChanges(baseVersion, includeReceipts, isAppendOnly));
      }
      case Action.CopyInBulk _ -> procedure.acceptBulkCopy(copier.restoreMembers(replica, move));
      case Action.Propose(NamespaceCommand command) ->
          procedure.acceptResult(group.propose(command.toBuilder()), System.nanoTime());
      case Action.ReadReplica _ -> readReplica(replica, procedure);

      case Action.Finish(TransferRoundResponse outcome) -> result = outcome;
    }
  }

  static void readReplica(Replica replica, TransferRoundProcedure procedure) throws IOException {
    VersionedDigest state = readReplicaState(replica);
    if (state == null) {
      procedure.acceptReplica(-1, ByteString.EMPTY);
    } else {
      procedure.acceptReplica(state.version(), state.digest().toBytes());
    }
  }

  /** Returns null if the leader's replica is incomplete. */
  private static @Nullable VersionedDigest readReplicaState(Replica replica) throws IOException {

    if (replica.getFlushedVersion() < 0 || replica.getFault().isPresent()) {
      return null;
    }
    try (ReplicaHandle handle = replica.acquireHandle()) {
      return handle.getStore().getVersionedDigest();
    }
  }
}
