package dev.mover.storage.transfer;

import com.google.common.collect.Lists;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.GetChangesResponse;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.RestoreProgress;
import dev.mover.protocol.transfer.BulkCopyAttempt;
import dev.mover.protocol.transfer.BulkCopyOutcome;
import dev.mover.replication.LogStatus;
import dev.mover.rpc.RpcException;
import dev.mover.runtime.concurrent.WorkerThreads;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.peer.PeerMethods;
import dev.mover.storage.peer.RestoreRequest;
import dev.mover.storage.peer.TransferPlan;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * Has every voter of the destination restore its replica from one snapshot, and passes their
 * progress to a {@link BulkCopyAttempt}.
 */
final class BulkCopy {
  private record Update(String nodeId, RestoreProgress progress) {}

  private final NamespaceGroup group;
  private final InboundMove move;
  private final BlockingQueue<Update> updates = new LinkedBlockingQueue<>();
  private volatile boolean isFinished;

  BulkCopy(NamespaceGroup group, InboundMove move) {
    this.group = group;
    this.move = move;
  }

  BulkCopyOutcome run(CopyId copy, GetChangesResponse source, SnapshotSessions sessions)
      throws IOException, InterruptedException {
    LogStatus status = group.getStatus();
    List<NodeAddress> voters =
        status.members().stream()
            .filter(member -> status.voterIds().contains(member.getNodeId()))
            .toList();
    TransferPlan.Builder plan =
        sessions.getPlan().toBuilder()
            .setDestinationCopy(copy)
            .addAllReceivers(Lists.transform(voters, NodeAddress::getAddress));
    RestoreRequest request =
        RestoreRequest.newBuilder()
            .setCopy(copy)
            .setMinimumIndex(status.appliedIndex())
            .setMinimumVersion(source.getVersion())
            .setSizeBytes(source.getSizeBytes())
            .setPlan(plan)
            .setSnapshot(sessions.getSnapshot())
            .build();
    for (NodeAddress voter : voters) {
      WorkerThreads.startTask(() -> pollMember(voter, request));
    }
    try {
      return awaitOutcome(
          new BulkCopyAttempt(
              voters.size(), group.getNodeId(), move.getConvergence(), System.nanoTime()));
    } finally {
      isFinished = true;
    }
  }

  private BulkCopyOutcome awaitOutcome(BulkCopyAttempt attempt)
      throws IOException, InterruptedException {
    Optional<BulkCopyOutcome> outcome = attempt.findOutcome(System.nanoTime());
    while (outcome.isEmpty()) {
      Update update =
          updates.poll(attempt.getTimeoutNanos(System.nanoTime()), TimeUnit.NANOSECONDS);
      if (update != null) {
        attempt.acceptProgress(update.nodeId(), update.progress(), System.nanoTime());
        if (!update.progress().getFinished()) {
          long sourceBytes = move.fetchSourceState().getSizeBytes();
          move.getConvergence().recordGrowth(sourceBytes, System.nanoTime());
        }
      }
      outcome = attempt.findOutcome(System.nanoTime());
    }
    return outcome.get();
  }

  private void pollMember(NodeAddress member, RestoreRequest initialRequest) {
    RestoreProgress progress;
    do {
      RestoreRequest.Builder request = initialRequest.toBuilder();
      request.getPlanBuilder().setBandwidthLimit(move.getBandwidthLimit());
      try {
        progress =
            group
                .getClient()
                .call(
                    member.getAddress(),
                    PeerMethods.RESTORE_REPLICA,
                    request.build(),
                    NamespaceGroup.CALL_TIMEOUT);
      } catch (RpcException e) {
        progress =
            RestoreProgress.newBuilder()
                .setFinished(true)
                .setFailure("node " + member.getNodeId() + ": " + e.getMessage())
                .build();
      }
      updates.add(new Update(member.getNodeId(), progress));
    } while (!progress.getFinished() && !isFinished);
  }
}
