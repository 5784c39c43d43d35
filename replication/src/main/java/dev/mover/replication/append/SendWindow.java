package dev.mover.replication.append;

import dev.mover.replication.proto.AppendResponse;
import java.time.Duration;

/**
 * The unanswered requests to one follower in one term. It only decides what to send: a commit
 * depends on the acknowledged indexes alone. Not thread-safe.
 *
 * <p>One request with entries may be in flight at first, and after the follower has rejected or
 * withheld one. Once it has accepted a request, further ones follow without waiting. Responses
 * arrive in the order of their requests, so each also ends the earlier requests, which were lost.
 */
final class SendWindow {
  static final int MAX_REQUEST_COUNT = 32;
  static final long MAX_BYTES = 8 << 20;

  /** The least interval between heartbeats while a request is unanswered. */
  static final Duration PROBE_INTERVAL = Duration.ofMillis(100);

  private long sentSequence;
  private long answeredSequence;

  /** The last request with entries that the follower can still accept, or 0. */
  private long entriesSequence;

  /** The last index of that request. */
  private long sentIndex;

  /** The requests up to this one continued a rejected request, so their rejection is expected. */
  private long abandonedSequence;

  private long lastSendNanos;
  private boolean pipelining;
  private boolean blocked;

  /** Returns the index that the next entries follow. */
  long getSentIndex(long acknowledgedIndex) {
    return hasEntriesInFlight() ? Math.max(sentIndex, acknowledgedIndex) : acknowledgedIndex;
  }

  boolean permitsEntries(long inFlightBytes) {
    boolean hasCapacity =
        sentSequence - answeredSequence < MAX_REQUEST_COUNT && inFlightBytes < MAX_BYTES;
    return !blocked && (!hasEntriesInFlight() || (pipelining && hasCapacity));
  }

  boolean permitsHeartbeat(long nowNanos) {
    return isEmpty() || nowNanos - lastSendNanos >= PROBE_INTERVAL.toNanos();
  }

  boolean isEmpty() {
    return answeredSequence >= sentSequence;
  }

  /** Returns the request's sequence number. */
  long recordRequest(long previousIndex, int entryCount, long nowNanos) {
    sentSequence++;
    lastSendNanos = nowNanos;
    if (entryCount > 0) {
      entriesSequence = sentSequence;
      sentIndex = previousIndex + entryCount;
    }
    return sentSequence;
  }

  void recordResponse(AppendResponse response) {
    blocked = response.getBlocked();
    answeredSequence = Math.max(answeredSequence, response.getFlowSequence());
    if (response.getSuccess() && !blocked) {
      if (!hasEntriesInFlight()) {
        pipelining = response.getMergesRequests();
      }
    } else if (response.getFlowSequence() > abandonedSequence) {
      pipelining = false;
      entriesSequence = 0;
      abandonedSequence = sentSequence;
    }
  }

  private boolean hasEntriesInFlight() {
    return entriesSequence > answeredSequence;
  }
}
