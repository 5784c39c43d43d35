package dev.mover.storage.transfer;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.RestoreProgress;
import dev.mover.protocol.transfer.BulkCopyAttempt;
import dev.mover.protocol.transfer.BulkCopyOutcome;
import dev.mover.protocol.transfer.Convergence;
import dev.mover.protocol.transfer.LateRelay;
import dev.mover.protocol.transfer.MemberLags;
import dev.mover.protocol.transfer.TransferFailure;
import dev.mover.replication.LogStatus;
import dev.mover.rpc.client.RpcCall;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.time.Deadline;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.peer.PeerMethods;
import dev.mover.storage.peer.RestoreBatchRequest;
import dev.mover.storage.peer.RestoreBatchResponse;
import dev.mover.storage.peer.WholeSnapshot;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Has every voter of the destination restore the replicas of a {@link TransferBatch}. One {@link
 * BulkCopyAttempt} decides for the whole batch which members are awaited. Thread-safe.
 */
final class BatchCopier {
  /** The copies of a batch that takes longer get rounds of their own. */
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** A call that its batch has left behind holds the snapshots without a reservation. */
  private static final int MAX_LATE_CALLS_PER_MEMBER = 4;

  private final NamespaceGroup group;
  private final BatchRestoreService restores;
  private final LateRelay lateRelay;
  private final MemberLags lags = new MemberLags();
  private final LeftOutMembers leftOutMembers;
  private final Multiset<String> lateNodeIds = ConcurrentHashMultiset.create();

  BatchCopier(NamespaceGroup group, BatchRestoreService restores, LateRelay lateRelay) {
    this.group = group;
    this.restores = restores;
    this.lateRelay = lateRelay;
    leftOutMembers = new LeftOutMembers(group);
  }

  /** Returns the outcome of each copy that a majority has answered for, and none has failed. */
  Map<CopyId, BulkCopyOutcome.Copied> restoreMembers(List<WholeSnapshot> snapshots)
      throws IOException, InterruptedException {
    if (snapshots.isEmpty()) {
      return Map.of();
    }
    LogStatus status = group.getStatus();
    List<NodeAddress> voters =
        status.members().stream()
            .filter(member -> status.voterIds().contains(member.getNodeId()))
            .toList();
    RestoreBatchRequest request =
        RestoreBatchRequest.newBuilder()
            .setMinimumIndex(status.appliedIndex())
            .setSizeBytes(snapshots.stream().mapToLong(WholeSnapshot::getSerializedSize).sum())
            .build();
    BulkCopyAttempt attempt =
        new BulkCopyAttempt(
            voters, group.getNodeId(), new Convergence(), lags, lateRelay, System.nanoTime());
    Map<String, RestoreBatchResponse> responses = new ConcurrentHashMap<>();
    Semaphore updates = new Semaphore(0);
    List<CompletableFuture<String>> calls =
        NamespaceGroup.startCalls(
            voters,
            voter -> {
              RestoreProgress.Builder progress = RestoreProgress.newBuilder().setFinished(true);
              try {
                responses.put(voter.getNodeId(), callMember(voter, request, snapshots));
              } catch (IOException e) {
                progress.setFailure("node " + voter.getNodeId() + ": " + e.getMessage());
              }
              attempt.acceptProgress(voter.getNodeId(), progress.build(), System.nanoTime());
              updates.release();
              return voter.getNodeId();
            });
    try {
      return switch (leftOutMembers.checkDiskSpace(awaitOutcome(attempt, updates), voters)) {
        case BulkCopyOutcome.Failed(TransferFailure failure) ->
            throw new IOException(failure.message());
        case BulkCopyOutcome.Copied copied -> splitOutcome(copied, responses, snapshots);
      };
    } finally {
      for (int index = 0; index < voters.size(); index++) {
        String nodeId = voters.get(index).getNodeId();
        lateNodeIds.add(nodeId);
        var _ = calls.get(index).whenComplete((_, _) -> lateNodeIds.remove(nodeId));
      }
    }
  }

  private static BulkCopyOutcome awaitOutcome(BulkCopyAttempt attempt, Semaphore updates)
      throws IOException, InterruptedException {
    Deadline deadline = Deadline.after(TIMEOUT);
    while (!deadline.isExpired()) {
      Optional<BulkCopyOutcome> outcome = attempt.findOutcome(System.nanoTime());
      if (outcome.isPresent()) {
        return outcome.get();
      }
      long timeoutNanos =
          Math.min(attempt.getTimeoutNanos(System.nanoTime()), deadline.getRemainingNanos());
      var _ = updates.tryAcquire(timeoutNanos, TimeUnit.NANOSECONDS);
    }
    throw new IOException("the restores have not ended within " + TIMEOUT.toSeconds() + " s");
  }

  private static Map<CopyId, BulkCopyOutcome.Copied> splitOutcome(
      BulkCopyOutcome.Copied copied,
      Map<String, RestoreBatchResponse> responses,
      List<WholeSnapshot> snapshots) {
    Map<CopyId, BulkCopyOutcome.Copied> outcomes = new HashMap<>();
    for (int index = 0; index < snapshots.size(); index++) {
      SortedMap<String, RestoreProgress> members = new TreeMap<>();
      for (String nodeId : copied.members().keySet()) {
        members.put(nodeId, Objects.requireNonNull(responses.get(nodeId)).getResults(index));
      }
      if (members.values().stream().allMatch(result -> result.getFailure().isEmpty())) {
        outcomes.put(
            snapshots.get(index).getCopy(),
            new BulkCopyOutcome.Copied(members, copied.voterCount()));
      }
    }
    return outcomes;
  }

  private RestoreBatchResponse callMember(
      NodeAddress member, RestoreBatchRequest request, List<WholeSnapshot> snapshots)
      throws IOException {
    if (member.getNodeId().equals(group.getNodeId())) {
      return restores.restoreReplicas(request, snapshots);
    }
    if (lateNodeIds.count(member.getNodeId()) >= MAX_LATE_CALLS_PER_MEMBER) {
      throw new IOException("it has too many unfinished restores");
    }
    try (RpcCall<RestoreBatchResponse> call =
        group.getClient().open(member.getAddress(), PeerMethods.RESTORE_BATCH, request, TIMEOUT)) {
      OutputStream body =
          BackgroundScheduler.PROCESS.paceOutput(call.getRequestBody(), System.nanoTime());
      for (WholeSnapshot snapshot : snapshots) {
        snapshot.writeDelimitedTo(body);
      }
      return call.awaitResponse();
    }
  }
}
