package dev.mover.volume.nbd;

import dev.mover.runtime.time.Deadline;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;

/**
 * Gives each request of a connection one hold timeout, for all of its queues and calls.
 * Thread-safe.
 *
 * <p>The hold starts when the request reaches the gateway. Time in a queue does not count while
 * storage completes earlier requests of the same kind, or while the connection waits only for its
 * client.
 */
final class HoldClock {
  /** A call ends up to this long, and a hundredth of its timeout, before its deadline. */
  private static final long EXPIRY_MARGIN_NANOS = Duration.ofSeconds(1).toNanos();

  /** A shorter time without a request in progress is a step between two queued requests. */
  private static final long MAX_GAP_NANOS = Duration.ofSeconds(1).toNanos();

  /** A full namespace completes reads, and trims of whole chunks, while it holds writes. */
  enum Kind {
    READ,
    WRITE,
    TRIM
  }

  private final long timeoutNanos;
  private final LongSupplier nanoClock;
  private final Map<Kind, Long> progressNanos = new EnumMap<>(Kind.class);
  private int requestCount;
  private long idleStartNanos;

  HoldClock(Duration holdTimeout, LongSupplier nanoClock) {
    this.timeoutNanos = Math.min(holdTimeout.toNanos(), Deadline.NONE.getRemainingNanos());
    this.nanoClock = nanoClock;
    idleStartNanos = nanoClock.getAsLong();
    restartHolds(idleStartNanos);
  }

  /** The caller closes the result when the request has its outcome. */
  synchronized Hold startHold(Kind kind, long arrivalNanos) {
    long nowNanos = nanoClock.getAsLong();
    if (requestCount++ == 0 && nowNanos - idleStartNanos > MAX_GAP_NANOS) {
      restartHolds(nowNanos);
    }
    return new Hold(kind, arrivalNanos);
  }

  private void restartHolds(long nowNanos) {
    for (Kind kind : Kind.values()) {
      progressNanos.put(kind, nowNanos);
    }
  }

  /** One request in progress. */
  final class Hold implements AutoCloseable {
    private final Kind kind;
    private long arrivalNanos;

    private Hold(Kind kind, long arrivalNanos) {
      this.kind = kind;
      this.arrivalNanos = arrivalNanos;
    }

    /** Returns the deadline that applies if the request leaves its queue now. */
    Deadline computeDeadline() {
      synchronized (HoldClock.this) {
        return new Deadline(getStartNanos() + timeoutNanos);
      }
    }

    /** Returns whether a call for this request would time out after about one attempt. */
    boolean isExpiring() {
      long remainingNanos = computeDeadline().expiryNanos() - nanoClock.getAsLong();
      return remainingNanos < EXPIRY_MARGIN_NANOS + timeoutNanos / 100;
    }

    /** Excludes the time that the client took to send the payload. */
    void excludeUpload(long elapsedNanos) {
      synchronized (HoldClock.this) {
        long startNanos = getStartNanos();
        arrivalNanos = startNanos + Math.min(elapsedNanos, nanoClock.getAsLong() - startNanos);
      }
    }

    /** Records that storage has completed the request, or a part of it. */
    void recordProgress() {
      synchronized (HoldClock.this) {
        long nowNanos = nanoClock.getAsLong();
        progressNanos.put(kind, nowNanos);
        if (kind == Kind.WRITE) {
          // A trim may be queued behind writes that a move throttles.
          progressNanos.put(Kind.TRIM, nowNanos);
        }
      }
    }

    @Override
    public void close() {
      synchronized (HoldClock.this) {
        requestCount--;
        idleStartNanos = nanoClock.getAsLong();
      }
    }

    private long getStartNanos() {
      return arrivalNanos
          + Math.max(0, Objects.requireNonNull(progressNanos.get(kind)) - arrivalNanos);
    }
  }
}
