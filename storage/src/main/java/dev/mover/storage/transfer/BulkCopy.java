package dev.mover.storage.transfer;

import com.google.common.collect.Lists;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.GetChangesResponse;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.RestoreProgress;
import dev.mover.protocol.transfer.BulkCopyAttempt;
import dev.mover.protocol.transfer.BulkCopyOutcome;
import dev.mover.protocol.transfer.LateRelay;
import dev.mover.protocol.transfer.MemberLags;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has every voter of the destination restore its replica from one snapshot, and passes their
 * progress to a {@link BulkCopyAttempt}.
 */
final class BulkCopy {
  private static final Logger LOG = LoggerFactory.getLogger(BulkCopy.class);

  private final NamespaceGroup group;
  private final InboundMove move;
  private final MemberLags lags;
  private final LateRelay lateRelay;
  private final LeftOutMembers leftOutMembers;

  /** The reports that the attempt has taken. */
  private final BlockingQueue<RestoreProgress> updates = new LinkedBlockingQueue<>();

  private volatile boolean isAbandoned;

  BulkCopy(
      NamespaceGroup group,
      InboundMove move,
      MemberLags lags,
      LateRelay lateRelay,
      LeftOutMembers leftOutMembers) {
    this.group = group;
    this.move = move;
    this.lags = lags;
    this.lateRelay = lateRelay;
    this.leftOutMembers = leftOutMembers;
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
            .setUsesBulkStreams(
                sessions.getPlan().getUsesBulkStreams()
                    && status.featureLevel() >= FeatureLevel.RELEASE_0_4)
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
    BulkCopyAttempt attempt =
        new BulkCopyAttempt(
            voters, group.getNodeId(), move.getConvergence(), lags, lateRelay, System.nanoTime());
    for (NodeAddress voter : voters) {
      String nodeId = voter.getNodeId();
      if (!nodeId.equals(group.getNodeId()) && lags.isBacklogFull(nodeId, System.nanoTime())) {
        attempt.acceptProgress(
            nodeId, createFailure(voter, "it has too many unfinished restores"), System.nanoTime());
      } else {
        WorkerThreads.startTask(() -> pollMember(voter, request, attempt));
      }
    }
    try {
      return leftOutMembers.checkDiskSpace(awaitOutcome(attempt), voters);
    } catch (IOException | InterruptedException | RuntimeException e) {
      isAbandoned = true;
      throw e;
    }
  }

  private BulkCopyOutcome awaitOutcome(BulkCopyAttempt attempt)
      throws IOException, InterruptedException {
    Optional<BulkCopyOutcome> outcome = attempt.findOutcome(System.nanoTime());
    while (outcome.isEmpty()) {
      RestoreProgress update =
          updates.poll(attempt.getTimeoutNanos(System.nanoTime()), TimeUnit.NANOSECONDS);
      if (update != null && !update.getFinished()) {
        long sourceBytes = move.fetchSourceState().getSizeBytes();
        move.getConvergence().recordGrowth(sourceBytes, System.nanoTime());
        attempt.findSuccessor(System.nanoTime()).ifPresent(this::handOverLeadership);
      }
      outcome = attempt.findOutcome(System.nanoTime());
    }
    return outcome.get();
  }

  private void handOverLeadership(String nodeId) {
    if (!group.getStatus().leader() || !lags.tryBeginHandover(System.nanoTime())) {
      return;
    }
    try {
      group.getLog().transferLeadership(nodeId);
      LOG.info("Node {} leads, because it restores copies over twice as fast", nodeId);
    } catch (IOException e) {
      LOG.info("Cannot let node {} lead: {}", nodeId, e.getMessage());
    }
  }

  /** Also follows a member that is left out, to measure its lag. */
  private void pollMember(NodeAddress member, RestoreRequest request, BulkCopyAttempt attempt) {
    RestoreProgress progress;
    RestoreRequest.Builder nextRequest = request.toBuilder();
    do {
      progress =
          isAbandoned
              ? createFailure(member, "the attempt was abandoned")
              : requestProgress(member, nextRequest);
      attempt.acceptProgress(member.getNodeId(), progress, System.nanoTime());
      updates.add(progress);
      // The running restore has the first answer, and another can fetch it from the open session.
      if (!request.getSnapshot().getInline().getIsComplete()) {
        nextRequest.getSnapshotBuilder().clearInline();
      }
    } while (!progress.getFinished());
  }

  private RestoreProgress requestProgress(NodeAddress member, RestoreRequest.Builder request) {
    request.getPlanBuilder().setBandwidthLimit(move.getBandwidthLimit());
    boolean isMultiplexed =
        request.getPlan().getUsesBulkStreams()
            && request.getSnapshot().getSerializedSize() <= BulkCopyService.MAX_TINY_COPY_BYTES;
    try {
      return group
          .getClient()
          .call(
              member.getAddress(),
              isMultiplexed
                  ? PeerMethods.RESTORE_REPLICA.toMultiplexed()
                  : PeerMethods.RESTORE_REPLICA,
              request.build(),
              NamespaceGroup.CALL_TIMEOUT);
    } catch (RpcException e) {
      return createFailure(member, String.valueOf(e.getMessage()));
    }
  }

  private static RestoreProgress createFailure(NodeAddress member, String reason) {
    return RestoreProgress.newBuilder()
        .setFinished(true)
        .setFailure("node " + member.getNodeId() + ": " + reason)
        .build();
  }
}
