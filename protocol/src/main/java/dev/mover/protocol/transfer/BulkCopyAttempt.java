package dev.mover.protocol.transfer;

import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.RestoreProgress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Decides when the voters of a destination have restored enough replicas from one snapshot.
 * Thread-safe.
 *
 * <p>Once the leader and a majority have finished, the others get as long again, unless they are
 * known to be slow. A member that is left out completes its replica from its peers. The leader is
 * never left out, since clients would wait for its replica after the cutover, so a slow one should
 * let another member lead.
 */
public final class BulkCopyAttempt {
  /** Reports are a second old, so the members' bytes are compared only after this time. */
  private static final long MIN_COMPARISON_NANOS = Duration.ofSeconds(4).toNanos();

  /** The members of a slow transfer differ by the pieces in flight. */
  private static final long MIN_LEAD_BYTES = 16 << 20;

  /** A handover interrupts all moves of the leader, so it must not follow a short stall. */
  private static final long MIN_LEADER_GRACE_NANOS = Duration.ofSeconds(10).toNanos();

  private static final long MIN_GRACE_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long MAX_GRACE_NANOS = Duration.ofMinutes(5).toNanos();
  private static final long SLOW_MEMBER_GRACE_NANOS = Duration.ofMillis(50).toNanos();

  private final int voterCount;
  private final String leaderId;
  private final Convergence convergence;
  private final MemberLags lags;
  private final LateRelay lateRelay;
  private final long startNanos;
  private final Map<String, NodeAddress> unfinishedVoters = new TreeMap<>();
  private final SortedMap<String, RestoreProgress> successes = new TreeMap<>();
  private final Map<String, Long> receivedBytesByNodeId = new TreeMap<>();
  private final List<RestoreProgress> failures = new ArrayList<>();

  /** When the leader and a majority had finished. */
  private OptionalLong majorityNanos = OptionalLong.empty();

  /** When a majority, with or without the leader, had finished. */
  private OptionalLong firstMajorityNanos = OptionalLong.empty();

  private long graceNanos;
  private boolean hasOutcome;
  private long transferredBytes;
  private int passCount;

  public BulkCopyAttempt(
      List<NodeAddress> voters,
      String leaderId,
      Convergence convergence,
      MemberLags lags,
      LateRelay lateRelay,
      long nowNanos) {
    voterCount = voters.size();
    voters.forEach(voter -> unfinishedVoters.put(voter.getNodeId(), voter));
    this.leaderId = leaderId;
    this.convergence = convergence;
    this.lags = lags;
    this.lateRelay = lateRelay;
    startNanos = nowNanos;
  }

  /**
   * Takes a voter's report. Each reports once that it has finished, if need be after the outcome.
   */
  public synchronized void acceptProgress(String nodeId, RestoreProgress progress, long nowNanos) {
    if (!hasOutcome) {
      updateConvergence(progress, nowNanos);
    }
    receivedBytesByNodeId.put(
        nodeId,
        progress.getFailure().isEmpty() || !progress.getFinished()
            ? progress.getTransferredBytes()
            : 0);
    if (progress.getFinished()) {
      acceptResult(nodeId, progress, nowNanos);
    }
    if (!hasOutcome) {
      convergence.setLaggingBytes(computeLaggingBytes(nowNanos));
    }
  }

  private void acceptResult(String nodeId, RestoreProgress progress, long nowNanos) {
    unfinishedVoters.remove(nodeId);
    if (progress.getFailure().isEmpty()) {
      successes.put(nodeId, progress);
    } else {
      failures.add(progress);
    }
    if (hasMajority() && firstMajorityNanos.isEmpty()) {
      firstMajorityNanos = OptionalLong.of(nowNanos);
    }
    if (majorityNanos.isPresent()) {
      lags.endLag(nodeId, majorityNanos.getAsLong(), nowNanos);
    } else if (hasMajority() && !unfinishedVoters.containsKey(leaderId)) {
      beginGracePeriod(nowNanos);
    }
  }

  /** Returns how long the caller may wait for a report before it calls {@link #findOutcome}. */
  public synchronized long getTimeoutNanos(long nowNanos) {
    return majorityNanos.isPresent()
        ? majorityNanos.getAsLong() + graceNanos - nowNanos
        : Long.MAX_VALUE;
  }

  /**
   * Returns the member that should lead, if a majority is far ahead of the unfinished leader, or
   * has long finished.
   */
  public synchronized Optional<String> findSuccessor(long nowNanos) {
    if (!unfinishedVoters.containsKey(leaderId)) {
      return Optional.empty();
    }
    if (firstMajorityNanos.isPresent()
        && nowNanos - firstMajorityNanos.getAsLong()
            >= Math.clamp(
                firstMajorityNanos.getAsLong() - startNanos,
                MIN_LEADER_GRACE_NANOS,
                MAX_GRACE_NANOS)) {
      return Optional.of(successes.firstKey());
    }
    if (!isFarBehind(leaderId, nowNanos)) {
      return Optional.empty();
    }
    return receivedBytesByNodeId.entrySet().stream()
        .max(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey);
  }

  /** Returns empty while the attempt continues. */
  public synchronized Optional<BulkCopyOutcome> findOutcome(long nowNanos) {
    if (!unfinishedVoters.isEmpty() && getTimeoutNanos(nowNanos) > 0) {
      return Optional.empty();
    }
    hasOutcome = true;
    convergence.setLaggingBytes(0);
    for (RestoreProgress failure : failures) {
      if (failure.getFailureIsPermanent()) {
        return createFailure(TransferFailure.Kind.PERMANENT, failure.getFailure());
      }
    }
    if (hasMajority()) {
      return Optional.of(new BulkCopyOutcome.Copied(new TreeMap<>(successes), voterCount));
    }
    return createFailure(
        failures.stream().allMatch(RestoreProgress::getSourceIsCorrupt)
            ? TransferFailure.Kind.CORRUPT_SOURCE
            : TransferFailure.Kind.TRANSIENT,
        failures.stream()
            .map(RestoreProgress::getFailure)
            .distinct()
            .collect(Collectors.joining("; ")));
  }

  private void updateConvergence(RestoreProgress progress, long nowNanos) {
    if (progress.getTransferredBytes() > transferredBytes) {
      convergence.addTransferredBytes(progress.getTransferredBytes() - transferredBytes);
      transferredBytes = progress.getTransferredBytes();
    }
    if (progress.getPassCount() > passCount) {
      passCount = progress.getPassCount();
      convergence.recordRemainder(progress.getRemainingBytes(), nowNanos);
    }
  }

  private void beginGracePeriod(long nowNanos) {
    majorityNanos = OptionalLong.of(nowNanos);
    boolean areAllSlow =
        unfinishedVoters.values().stream()
            .allMatch(
                voter ->
                    lags.isSlow(voter.getNodeId(), nowNanos)
                        || isFarBehind(voter.getNodeId(), nowNanos)
                        || lateRelay.isLate(voter.getAddress(), nowNanos));
    graceNanos =
        areAllSlow
            ? SLOW_MEMBER_GRACE_NANOS
            : Math.clamp(nowNanos - startNanos, MIN_GRACE_NANOS, MAX_GRACE_NANOS);
    successes.keySet().forEach(lags::recordNoLag);
    unfinishedVoters.keySet().forEach(nodeId -> lags.beginLag(nodeId, nowNanos));
  }

  /** Returns 0 unless a member that is still restoring is far behind. */
  private long computeLaggingBytes(long nowNanos) {
    return unfinishedVoters.keySet().stream()
        .filter(nodeId -> isFarBehind(nodeId, nowNanos))
        .mapToLong(nodeId -> transferredBytes - receivedBytesByNodeId.getOrDefault(nodeId, 0L))
        .max()
        .orElse(0);
  }

  /** Returns whether a majority has received over twice as much as the member. */
  private boolean isFarBehind(String nodeId, long nowNanos) {
    long thresholdBytes = 2 * receivedBytesByNodeId.getOrDefault(nodeId, 0L) + MIN_LEAD_BYTES;
    return nowNanos - startNanos >= MIN_COMPARISON_NANOS
        && 2
                * receivedBytesByNodeId.values().stream()
                    .filter(bytes -> bytes > thresholdBytes)
                    .count()
            > voterCount;
  }

  private boolean hasMajority() {
    return successes.size() * 2 > voterCount;
  }

  private static Optional<BulkCopyOutcome> createFailure(
      TransferFailure.Kind kind, String message) {
    return Optional.of(new BulkCopyOutcome.Failed(new TransferFailure(kind, message)));
  }
}
