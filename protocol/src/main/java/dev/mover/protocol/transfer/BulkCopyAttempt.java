package dev.mover.protocol.transfer;

import dev.mover.protocol.RestoreProgress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Decides when the voters of a destination have restored enough replicas from one snapshot. Not
 * thread-safe.
 *
 * <p>Once the leader and a majority have finished, the others get as long again; a member that is
 * left out repairs its replica from its own namespace later. The leader is never left out, since
 * clients would wait for its replica after the cutover.
 */
public final class BulkCopyAttempt {
  private static final long MIN_GRACE_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long MAX_GRACE_NANOS = Duration.ofMinutes(5).toNanos();

  private final int voterCount;
  private final String leaderId;
  private final Convergence convergence;
  private final long startNanos;
  private final SortedMap<String, RestoreProgress> successes = new TreeMap<>();
  private final List<RestoreProgress> failures = new ArrayList<>();
  private OptionalLong deadlineNanos = OptionalLong.empty();
  private boolean hasLeaderFinished;
  private long transferredBytes;
  private int passCount;

  public BulkCopyAttempt(int voterCount, String leaderId, Convergence convergence, long nowNanos) {
    this.voterCount = voterCount;
    this.leaderId = leaderId;
    this.convergence = convergence;
    startNanos = nowNanos;
  }

  /** Takes a voter's report. Each voter reports at most once that it has finished. */
  public void acceptProgress(String nodeId, RestoreProgress progress, long nowNanos) {
    if (progress.getTransferredBytes() > transferredBytes) {
      convergence.addTransferredBytes(progress.getTransferredBytes() - transferredBytes);
      transferredBytes = progress.getTransferredBytes();
    }
    if (progress.getPassCount() > passCount) {
      passCount = progress.getPassCount();
      convergence.recordRemainder(progress.getRemainingBytes(), nowNanos);
    }
    if (!progress.getFinished()) {
      return;
    }
    hasLeaderFinished |= nodeId.equals(leaderId);
    if (progress.getFailure().isEmpty()) {
      successes.put(nodeId, progress);
    } else {
      failures.add(progress);
    }
    if (deadlineNanos.isEmpty() && hasMajority() && hasLeaderFinished) {
      deadlineNanos =
          OptionalLong.of(
              nowNanos + Math.clamp(nowNanos - startNanos, MIN_GRACE_NANOS, MAX_GRACE_NANOS));
    }
  }

  /** Returns how long the caller may wait for a report before it calls {@link #findOutcome}. */
  public long getTimeoutNanos(long nowNanos) {
    return deadlineNanos.isPresent() ? deadlineNanos.getAsLong() - nowNanos : Long.MAX_VALUE;
  }

  /** Returns empty while the attempt continues. */
  public Optional<BulkCopyOutcome> findOutcome(long nowNanos) {
    if (successes.size() + failures.size() < voterCount && getTimeoutNanos(nowNanos) > 0) {
      return Optional.empty();
    }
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

  private boolean hasMajority() {
    return successes.size() * 2 > voterCount;
  }

  private static Optional<BulkCopyOutcome> createFailure(
      TransferFailure.Kind kind, String message) {
    return Optional.of(new BulkCopyOutcome.Failed(new TransferFailure(kind, message)));
  }
}
