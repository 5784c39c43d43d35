package dev.mover.protocol.transfer;

import dev.mover.protocol.RelayVerdict;
import java.time.Duration;
import java.util.Comparator;

/**
 * The one member of a namespace that relays no pieces, because it was late. Thread-safe.
 *
 * <p>Members that disagree about it make the source send pieces twice, so each request and response
 * between them carries the sender's verdict, and the verdict with the highest sequence number wins.
 */
public final class LateRelay {
  /** One late answer may come from a pause or a handshake, so a first verdict is short. */
  private static final long MIN_EXPIRY_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long MAX_EXPIRY_NANOS = Duration.ofSeconds(30).toNanos();

  /** Applies if the previous verdict named the same member, and has just expired. */
  private static final int EXPIRY_FACTOR = 4;

  /** Each new verdict repeats some pieces, so this bounds the cost of two slow members. */
  private static final long MIN_AGE_NANOS = Duration.ofSeconds(1).toNanos();

  private static final Comparator<RelayVerdict> ORDER =
      Comparator.comparingLong(RelayVerdict::getSequence).thenComparing(RelayVerdict::getLateRelay);

  private RelayVerdict verdict = RelayVerdict.getDefaultInstance();
  private long adoptionNanos;

  /** The member that gave a verdict ends it. The others do so only if that one has failed. */
  private boolean isOwnVerdict;

  // Of the latest verdict that named a member.
  private String lastLateRelay = "";
  private long lastLatenessNanos;
  private long expiryNanos;

  public synchronized RelayVerdict getVerdict(long nowNanos) {
    if (!verdict.getLateRelay().isEmpty()
        && nowNanos - adoptionNanos > (isOwnVerdict ? expiryNanos : MAX_EXPIRY_NANOS)) {
      replaceVerdict("", nowNanos);
    }
    return verdict;
  }

  synchronized long getSequence() {
    return verdict.getSequence();
  }

  public boolean isLate(String receiver, long nowNanos) {
    return getVerdict(nowNanos).getLateRelay().equals(receiver);
  }

  /** Takes the verdict of another member. */
  public synchronized void mergeVerdict(RelayVerdict other, long nowNanos) {
    if (ORDER.compare(other, verdict) > 0) {
      adoptVerdict(other, nowNanos);
      isOwnVerdict = false;
    }
  }

  /** Does nothing if another member has just been found late. */
  synchronized void recordLateness(String receiver, long nowNanos) {
    String current = getVerdict(nowNanos).getLateRelay();
    if (current.isEmpty()
        || (!current.equals(receiver) && nowNanos - adoptionNanos >= MIN_AGE_NANOS)) {
      replaceVerdict(receiver, nowNanos);
    }
  }

  private void replaceVerdict(String receiver, long nowNanos) {
    adoptVerdict(
        RelayVerdict.newBuilder()
            .setSequence(verdict.getSequence() + 1)
            .setLateRelay(receiver)
            .build(),
        nowNanos);
    isOwnVerdict = true;
  }

  private void adoptVerdict(RelayVerdict next, long nowNanos) {
    verdict = next;
    adoptionNanos = nowNanos;
    if (!next.getLateRelay().isEmpty()) {
      boolean isRepeated =
          next.getLateRelay().equals(lastLateRelay)
              && nowNanos - lastLatenessNanos < 2 * expiryNanos + MIN_EXPIRY_NANOS;
      expiryNanos =
          isRepeated ? Math.min(EXPIRY_FACTOR * expiryNanos, MAX_EXPIRY_NANOS) : MIN_EXPIRY_NANOS;
      lastLateRelay = next.getLateRelay();
      lastLatenessNanos = nowNanos;
    }
  }
}
