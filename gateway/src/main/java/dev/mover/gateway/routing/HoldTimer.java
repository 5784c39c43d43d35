package dev.mover.gateway.routing;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.rpc.RpcException;
import dev.mover.runtime.time.Backoff;
import java.time.Duration;

/**
 * The time budget of one request across its attempts.
 *
 * <p>A large body also has a transfer allowance. Time inside attempts is charged to the allowance
 * until that is spent, so sending the body does not count as being held. Neither does the time for
 * which storage reports work on it.
 */
final class HoldTimer {
  /** An attempt with less time would turn a definite refusal into an unknown outcome. */
  private static final long MIN_ATTEMPT_NANOS = Duration.ofMillis(100).toNanos();

  /** A write is validated again after a move or an election, but not without end. */
  private static final int MAX_CREDITED_ATTEMPT_COUNT = 3;

  private final Backoff backoff = new Backoff();
  private final long overloadReserveNanos;
  private long deadlineNanos;
  private long allowanceNanos;
  private int creditedAttemptCount;

  HoldTimer(Duration holdTimeout, Duration transferAllowance) {
    // The last 1% is reserved for delivering the refusal within holdTimeout.
    deadlineNanos = System.nanoTime() + holdTimeout.toNanos() / 100 * 99;
    overloadReserveNanos = holdTimeout.toNanos() / 10;
    allowanceNanos = transferAllowance.toNanos();
  }

  Duration getAttemptTimeout() {
    return Duration.ofNanos(Math.max(getRemainingNanos(), MIN_ATTEMPT_NANOS) + allowanceNanos);
  }

  void recordAttempt(long elapsedNanos) {
    long chargedNanos = Math.min(elapsedNanos, allowanceNanos);
    allowanceNanos -= chargedNanos;
    deadlineNanos += chargedNanos;
  }

  /** Extends the hold by the {@code work} that storage has reported for one attempt. */
  void recordWork(Duration work) {
    if (work.isPositive() && creditedAttemptCount++ < MAX_CREDITED_ATTEMPT_COUNT) {
      deadlineNanos += work.toNanos();
    }
  }

  boolean isExpired() {
    return getRemainingNanos() < MIN_ATTEMPT_NANOS;
  }

  /**
   * Like {@link #isExpired}, but a hold whose {@code cause} is OVERLOADED ends a tenth earlier. An
   * overloaded node would finish a later attempt only after its deadline.
   */
  boolean isExpiredFor(RpcException.Status cause) {
    return isExpired()
        || (cause == RpcException.Status.OVERLOADED && getRemainingNanos() < overloadReserveNanos);
  }

  /** Sleeps for a jittered, growing time. The first call returns at once. */
  void waitBeforeRetry() {
    Uninterruptibles.sleepUninterruptibly(backoff.computeNextDelay(deadlineNanos));
  }

  private long getRemainingNanos() {
    return deadlineNanos - System.nanoTime();
  }
}
