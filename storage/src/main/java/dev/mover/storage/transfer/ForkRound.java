package dev.mover.storage.transfer;

import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.RestoreProgress;
import dev.mover.protocol.TransferRoundResponse;
import dev.mover.protocol.transfer.BulkCopyOutcome;
import dev.mover.protocol.transfer.ForkReplicas;
import dev.mover.protocol.transfer.TransferFailure;
import dev.mover.rpc.RpcException;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.failure.Failpoints;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.peer.PeerMethods;
import dev.mover.storage.peer.RestoreRequest;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.state.NamespaceState;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * One attempt of a fork's leader to fill and activate it: the bulk copy of a move, then the
 * agreement of {@link ForkReplicas}, then FinishFork.
 */
final class ForkRound implements Runnable {
  private final NamespaceGroup group;
  private final NamespaceState state;
  private final TransferRound.BulkCopier copier;
  private final Replica replica;
  private final InboundMove move;
  private volatile TransferRoundResponse result =
      TransferRoundResponse.newBuilder().setFailure("the round ended unexpectedly").build();

  ForkRound(
      NamespaceGroup group,
      NamespaceState state,
      TransferRound.BulkCopier copier,
      Replica replica,
      InboundMove move) {
    this.group = group;
    this.state = state;
    this.copier = copier;
    this.replica = replica;
    this.move = move;
  }

  /** Returns the outcome fields of the response, once the round has ended. */
  TransferRoundResponse getResult() {
    return result;
  }

  @Override
  public void run() {
    TransferRoundResponse.Builder outcome = TransferRoundResponse.newBuilder();
    try {
      state.requireSealCheck();
      move.beginFork();
      switch (copier.restoreMembers(replica, move)) {
        case BulkCopyOutcome.Failed(TransferFailure failure) ->
            outcome
                .setFailure(failure.message())
                .setFailureIsPermanent(failure.kind() == TransferFailure.Kind.PERMANENT);
        case BulkCopyOutcome.Copied copied ->
            outcome.setFailure(finishFork(new ForkReplicas(copied.members(), copied.voterCount())));
      }
    } catch (IOException | InterruptedException e) {
      outcome.setFailure(String.valueOf(e.getMessage()));
    }
    result = outcome.build();
  }

  /** Returns the failure, or an empty string. */
  private String finishFork(ForkReplicas restored) throws IOException {
    ForkReplicas agreed = restored.listOtherMembers().isEmpty() ? restored : alignMembers(restored);
    if (!agreed.canFinish()) {
      return "no majority has a replica at version " + agreed.getLatestPoint().getVersion();
    }
    Failpoints.reach("storage.beforeFinishFork", replica.getId().getResourceId());
    state.requireSealCheck();
    return group.propose(createCommand().setFinishFork(agreed.getLatestPoint())).getRejection();
  }

  /** Only Restage permits a member to replace its replica, which a FinishFork may have counted. */
  private ForkReplicas alignMembers(ForkReplicas restored) throws IOException {
    long version = restored.getLatestPoint().getVersion();
    NamespaceCommand.Builder restage = createCommand();
    restage.getRestageBuilder().setSourceVersion(version);
    group.propose(restage);
    RestoreRequest request =
        RestoreRequest.newBuilder()
            .setCopy(replica.getId())
            .setMinimumIndex(group.getStatus().appliedIndex())
            .setPeer(group.getMember(restored.findLatestMember()))
            .build();
    Map<String, RestoreProgress> members = new ConcurrentHashMap<>(restored.members());
    ParallelTasks.runAll(
        restored.listOtherMembers(),
        restored.voterCount(),
        nodeId -> {
          members.remove(nodeId);
          restoreMember(nodeId, request).ifPresent(progress -> members.put(nodeId, progress));
        });
    return new ForkReplicas(members, restored.voterCount());
  }

  private Optional<RestoreProgress> restoreMember(String nodeId, RestoreRequest request) {
    try {
      RestoreProgress progress;
      do {
        progress =
            group
                .getClient()
                .call(
                    group.getMember(nodeId).getAddress(),
                    PeerMethods.RESTORE_REPLICA,
                    request,
                    NamespaceGroup.CALL_TIMEOUT);
      } while (!progress.getFinished());
      return Optional.of(progress).filter(finished -> finished.getFailure().isEmpty());
    } catch (RpcException _) {
      // A repair completes the replica, if the others are a majority.
      return Optional.empty();
    }
  }

  private NamespaceCommand.Builder createCommand() {
    return NamespaceCommand.newBuilder().setCopy(replica.getId());
  }
}
