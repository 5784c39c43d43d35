package dev.mover.protocol.transfer;

import java.time.Duration;
import java.util.OptionalLong;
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
  private long laggingBytes;
  private boolean isFallingBehind;
  private boolean grewDespiteLimit;

  /** The limit at the start of the current pass, which a later reduction may have lowered. */
  private long passLimitBytesPerSecond;

  private long longestPassNanos;

  /** Present once non-convergence is established. Each further reduction postpones it. */
  private OptionalLong warningEndNanos = OptionalLong.empty();

  /** Returns the bytes that one replica has received. */
  public synchronized long getTransferredBytes() {
    return transferredBytes;
  }

  /** Returns how many of the transferred bytes a slow member still lacks. */
  public synchronized long getLaggingBytes() {
    return laggingBytes;
  }

  synchronized void setLaggingBytes(long byteCount) {
    laggingBytes = byteCount;
  }

  public synchronized void addTransferredBytes(long byteCount) {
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
        passLimitBytesPerSecond > 0
            && remainingBytes > Math.max(previousRemainingBytes, NEGLIGIBLE_BYTES)
            && nowNanos - previousNanos >= MIN_GROWTH_WINDOW_NANOS;
    if (previousRemainingBytes > 0
        && remainingBytes > Math.max(previousRemainingBytes / 2, NEGLIGIBLE_BYTES)) {
      reduceLimit(previousRemainingBytes, remainingBytes, nowNanos - previousNanos, nowNanos);
    } else {
      isFallingBehind = false;
    }
    previousRemainingBytes = remainingBytes;
    previousNanos = nowNanos;
    passLimitBytesPerSecond = limitBytesPerSecond;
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
      reduceLimit(copiedBytes, growthBytes, elapsedNanos, nowNanos);
      growthBaseline = sample;
    }
  }

  /** Records a restore that must be repeated because the source dropped the changes after it. */
  synchronized void recordObsoleteRestore(long copiedBytes, long elapsedNanos, long nowNanos) {
    if (copiedBytes == 0) {
      // The members reported replicas of an earlier round, which says nothing about the copy rate.
      return;
    }
    if (copiedBytes >= previousRestoreBytes / 2) {
      reduceLimit(copiedBytes, copiedBytes, elapsedNanos, nowNanos);
    } else {
      isFallingBehind = false;
    }
    previousRestoreBytes = copiedBytes;
  }

  /** Records that the source dropped changes while the copy was still appending earlier ones. */
  synchronized void recordDroppedChanges(long copiedBytes, long elapsedNanos, long nowNanos) {
    grewDespiteLimit = passLimitBytesPerSecond > 0 && elapsedNanos >= MIN_GROWTH_WINDOW_NANOS;
    reduceLimit(copiedBytes, copiedBytes, elapsedNanos, nowNanos);
  }

  /**
   * Removes the limit once the destination has caught up. The cutover may still fail, so the
   * reductions keep counting toward {@link #cannotConverge}.
   */
  synchronized void reset() {
    isFallingBehind = false;
    passLimitBytesPerSecond = 0;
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
   * Returns whether writers that exceed their limit keep the copy behind: after repeated
   * reductions, or because the remainder grew during a whole pass. No write is delayed for long, so
   * enough concurrent writers can outrun a slow copy however they are throttled. Single passes of
   * such a copy do shrink, so the answer holds until it has gained for two of its longest passes.
   */
  public synchronized boolean cannotConverge(long nowNanos) {
    return warningEndNanos.isPresent()
        && (isFallingBehind || nowNanos - warningEndNanos.getAsLong() < 0);
  }

  /** Discards the evidence of non-convergence, because the copy may now use more bandwidth. */
  public synchronized void recordRaisedBandwidth() {
    warningEndNanos = OptionalLong.empty();
    reductionCount = 0;
    passLimitBytesPerSecond = 0;
    grewDespiteLimit = false;
  }

  /** {@code writtenBytes} is a lower bound of what the writers added in {@code elapsedNanos}. */
  private void reduceLimit(long copiedBytes, long writtenBytes, long elapsedNanos, long nowNanos) {
    laggingNanos += elapsedNanos;
    if (laggingNanos < GRACE_NANOS) {
      return;
    }
    long copyBytesPerSecond = (long) (copiedBytes * 1e9 / Math.max(elapsedNanos, 1));
    // Writers that keep to their limit are slowed by this reduction, so the copy may yet converge.
    boolean isLimitIneffective =
        limitBytesPerSecond == MIN_LIMIT_BYTES_PER_SECOND
            || writtenBytes * 1e9 / Math.max(elapsedNanos, 1)
                >= 2.0 * Math.max(limitBytesPerSecond, passLimitBytesPerSecond);
    long ceiling =
        limitBytesPerSecond == 0
            ? copyBytesPerSecond
            : Math.min(copyBytesPerSecond, limitBytesPerSecond);
    limitBytesPerSecond = Math.max(ceiling / 2, MIN_LIMIT_BYTES_PER_SECOND);
    reductionCount++;
    longestPassNanos = Math.max(longestPassNanos, elapsedNanos);
    if (cannotConverge(nowNanos)
        || (isLimitIneffective && (grewDespiteLimit || reductionCount > MAX_REDUCTION_COUNT))) {
      warningEndNanos = OptionalLong.of(nowNanos + 2 * longestPassNanos);
    } else {
      warningEndNanos = OptionalLong.empty();
    }
    isFallingBehind = true;
    growthBaseline = null;
  }
}
