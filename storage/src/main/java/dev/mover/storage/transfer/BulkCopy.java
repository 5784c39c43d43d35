package dev.mover.storage.transfer;

import com.google.common.collect.Lists;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.NodeAddress;
import dev.mover.replication.LogStatus;
import dev.mover.rpc.RpcException;
import dev.mover.runtime.WorkerThreads;
import dev.mover.storage.peer.GetChangesResponse;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.peer.PeerMethods;
import dev.mover.storage.peer.RestoreProgress;
import dev.mover.storage.peer.RestoreRequest;
import dev.mover.storage.peer.TransferPlan;
import dev.mover.storage.spi.CorruptCopyException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Has every voter of the destination restore its replica from one snapshot, and follows their
 * progress. Once the leader and a majority have finished, the others get as long again; a member
 * that is left out repairs its replica from its own namespace later. The leader is never left out,
 * since clients would wait for its replica after the cutover.
 */
final class BulkCopy {
  private static final long MIN_GRACE_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long MAX_GRACE_NANOS = Duration.ofMinutes(5).toNanos();

  private record Update(String nodeId, RestoreProgress progress) {}

  private final NamespaceGroup group;
  private final InboundMove move;
  private final LogStatus status;
  private final BlockingQueue<Update> updates = new LinkedBlockingQueue<>();
  private final Map<String, RestoreProgress> successes = new TreeMap<>();
  private final List<RestoreProgress> failures = new ArrayList<>();
  private volatile boolean isFinished;
  private long transferredBytes;
  private int passCount;
  private boolean hasLeaderFinished;

  BulkCopy(NamespaceGroup group, InboundMove move, LogStatus status) {
    this.group = group;
    this.move = move;
    this.status = status;
  }

  /** Returns the result of each member that succeeded, by node id. They are a majority. */
  Map<String, RestoreProgress> run(
      CopyId copy, GetChangesResponse source, SnapshotSessions sessions)
      throws IOException, InterruptedException {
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
      awaitMembers(voters.size());
    } finally {
      isFinished = true;
    }
    checkResults(voters.size());

    return successes;
  }

  private void awaitMembers(int voterCount) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while ((successes.size() * 2 <= voterCount || !hasLeaderFinished)
        && successes.size() + failures.size() < voterCount) {
      handleUpdate(updates.take());
    }
    long deadlineNanos =
        System.nanoTime()
            + Math.clamp(System.nanoTime() - startNanos, MIN_GRACE_NANOS, MAX_GRACE_NANOS);
    while (successes.size() + failures.size() < voterCount) {
      Update update = updates.poll(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      if (update == null) {
        return;
      }
      handleUpdate(update);
    }
  }

  private void checkResults(int voterCount) throws IOException {
    for (RestoreProgress failure : failures) {
      if (failure.getFailureIsPermanent()) {
        throw new PermanentTransferException(failure.getFailure());
      }
    }
    if (successes.size() * 2 <= voterCount) {
      String message =
          failures.stream()
              .map(RestoreProgress::getFailure)
              .distinct()
              .collect(Collectors.joining("; "));
      throw failures.stream().allMatch(RestoreProgress::getSourceIsCorrupt)
          ? new CorruptCopyException(message)
          : new IOException(message);
    }
  }

  private void handleUpdate(Update update) throws IOException {
    RestoreProgress progress = update.progress();
    if (progress.getTransferredBytes() > transferredBytes) {
      move.addTransferredBytes(progress.getTransferredBytes() - transferredBytes);
      transferredBytes = progress.getTransferredBytes();
    }
    if (progress.getPassCount() > passCount) {
      passCount = progress.getPassCount();
      move.getConvergence().recordRemainder(progress.getRemainingBytes(), System.nanoTime());
    }
    if (!progress.getFinished()) {
      long sourceBytes = move.fetchSourceState().getSizeBytes();
      move.getConvergence()
          .recordGrowth(
              new Convergence.Sample(sourceBytes, move.getTransferredBytes(), System.nanoTime()));
    }
    hasLeaderFinished |= progress.getFinished() && update.nodeId().equals(group.getNodeId());
    if (progress.getFinished() && progress.getFailure().isEmpty()) {
      successes.put(update.nodeId(), progress);
    } else if (progress.getFinished()) {
      failures.add(progress);
    }
  }

  private void pollMember(NodeAddress member, RestoreRequest request) {
    RestoreProgress progress;
    do {
      long maxBytesPerSecond =
          move.getConvergence().isBandwidthLimitLifted()
              ? 0
              : move.getRequest().getMaxBytesPerSecond();
      try {
        progress =
            group
                .getClient()
                .call(
                    member.getAddress(),
                    PeerMethods.RESTORE_REPLICA,
                    request.toBuilder()
                        .setMaxBytesPerSecond(maxBytesPerSecond)
                        .setBandwidthGroup(move.getRequest().getBandwidthGroup())
                        .build(),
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
