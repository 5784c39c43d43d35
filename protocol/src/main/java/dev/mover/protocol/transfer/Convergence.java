package dev.mover.protocol.transfer;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Decides how much to slow a resource's writers so that its move ends. The limit drops to half the
 * copy rate or half its previous value whenever the copy falls behind: a pass fails to halve the
 * remainder, a repeated restore is not half as large as the previous one, or the source grows
 * faster than it is copied. The duration of a short pass reflects latency, not bandwidth, so
 * writers are unlimited until such passes have taken {@link #GRACE_NANOS} in all. Thread-safe.
 */
public final class Convergence {
  private static final long MIN_LIMIT_BYTES_PER_SECOND = 64 << 10;
  private static final long NEGLIGIBLE_BYTES = 1 << 20;
  private static final int MAX_REDUCTION_COUNT = 3;
  private static final long GRACE_NANOS = Duration.ofSeconds(5).toNanos();

  private static final long MIN_GROWTH_WINDOW_NANOS = Duration.ofSeconds(10).toNanos();

  /** The source's size and the bytes that the move has transferred, at one time. */
  private record Sample(long sourceBytes, long transferredBytes, long timeNanos) {}

  private @Nullable Sample growthBaseline;
  private long previousRestoreBytes = Long.MAX_VALUE;
  private long previousRemainingBytes;
  private long previousNanos;
  private long limitBytesPerSecond;
  private int reductionCount;
  private long laggingNanos;
  private long transferredBytes;
  private boolean isFallingBehind;
  private boolean isPassLimited;
  private boolean grewDespiteLimit;

  /** Returns the bytes that one replica has received. */
  public synchronized long getTransferredBytes() {
    return transferredBytes;
  }

  synchronized void addTransferredBytes(long byteCount) {
    transferredBytes += byteCount;
  }

  /** Takes the source's size before each bulk copy. Only the first one starts a pass. */
  public synchronized void beginBulkCopy(long sourceBytes, long nowNanos) {
    if (transferredBytes == 0) {
      reset();
      recordRemainder(sourceBytes, nowNanos);
    }
  }

  /** Records that {@code remainingBytes} are still to be copied at {@code nowNanos}. */
  synchronized void recordRemainder(long remainingBytes, long nowNanos) {
    // Each such pass is longer than the previous one, so further reductions would take too long.
    grewDespiteLimit =
        isPassLimited
            && remainingBytes > Math.max(previousRemainingBytes, NEGLIGIBLE_BYTES)
            && nowNanos - previousNanos >= MIN_GROWTH_WINDOW_NANOS;
    if (previousRemainingBytes > 0
        && remainingBytes > Math.max(previousRemainingBytes / 2, NEGLIGIBLE_BYTES)) {
      reduceLimit(previousRemainingBytes, nowNanos - previousNanos);
    } else {
      isFallingBehind = false;
    }
    previousRemainingBytes = remainingBytes;
    previousNanos = nowNanos;
    isPassLimited = limitBytesPerSecond > 0;
  }

  /**
   * Compares the source's growth with the bytes copied since the last reduction. Waiting for the
   * end of the pass instead would make each pass longer than the previous one.
   */
  public synchronized void recordGrowth(long sourceBytes, long nowNanos) {
    Sample sample = new Sample(sourceBytes, transferredBytes, nowNanos);
    if (growthBaseline == null) {
      growthBaseline = sample;
      return;
    }
    long copiedBytes = sample.transferredBytes() - growthBaseline.transferredBytes();
    long elapsedNanos = sample.timeNanos() - growthBaseline.timeNanos();
    long growthBytes = sample.sourceBytes() - growthBaseline.sourceBytes();
    if (elapsedNanos >= MIN_GROWTH_WINDOW_NANOS
        && copiedBytes > 0
        && growthBytes > Math.max(copiedBytes, NEGLIGIBLE_BYTES)) {
      reduceLimit(copiedBytes, elapsedNanos);
      growthBaseline = sample;
    }
  }

  /** Records a restore that must be repeated because the source dropped the changes after it. */
  synchronized void recordObsoleteRestore(long copiedBytes, long elapsedNanos) {
    if (copiedBytes == 0) {
      // The members reported replicas of an earlier round, which says nothing about the copy rate.
      return;
    }
    if (copiedBytes >= previousRestoreBytes / 2) {
      reduceLimit(copiedBytes, elapsedNanos);
    } else {
      isFallingBehind = false;
    }
    previousRestoreBytes = copiedBytes;
  }

  /** Records that the source dropped changes while the copy was still appending earlier ones. */
  synchronized void recordDroppedChanges(long copiedBytes, long elapsedNanos) {
    grewDespiteLimit = isPassLimited && elapsedNanos >= MIN_GROWTH_WINDOW_NANOS;
    reduceLimit(copiedBytes, elapsedNanos);
  }

  /**
   * Removes the limit once the destination has caught up. The cutover may still fail, so the
   * reductions keep counting toward {@link #cannotConverge}.
   */
  synchronized void reset() {
    isFallingBehind = false;
    isPassLimited = false;
    grewDespiteLimit = false;
    growthBaseline = null;
    previousRemainingBytes = 0;
    limitBytesPerSecond = 0;
    laggingNanos = 0;
    if (reductionCount == 0) {
      previousRestoreBytes = Long.MAX_VALUE;
    }
  }

  /** Returns the limit for the writers, or 0 for none. */
  public synchronized long getWriterLimitBytesPerSecond() {
    return limitBytesPerSecond;
  }

  /**
   * Returns whether the copy still falls behind after repeated reductions, or the remainder grew
   * during a whole pass under a limit. No write is delayed for long, so enough concurrent writers
   * can outrun a slow copy however they are throttled.
   */
  public synchronized boolean cannotConverge() {
    return isFallingBehind && (grewDespiteLimit || reductionCount > MAX_REDUCTION_COUNT);
  }

  private void reduceLimit(long copiedBytes, long elapsedNanos) {
    laggingNanos += elapsedNanos;
    if (laggingNanos < GRACE_NANOS) {
      return;
    }
    long copyBytesPerSecond = (long) (copiedBytes * 1e9 / Math.max(elapsedNanos, 1));
    long ceiling =
        limitBytesPerSecond == 0
            ? copyBytesPerSecond
            : Math.min(copyBytesPerSecond, limitBytesPerSecond);
    limitBytesPerSecond = Math.max(ceiling / 2, MIN_LIMIT_BYTES_PER_SECOND);
    reductionCount++;
    isFallingBehind = true;
    growthBaseline = null;
  }
}
