package dev.mover.protocol.transfer;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Chooses the source members that send the snapshots of one batch, one request at a time. The
 * leader, which also serves the clients, comes last. A member that omits most of its request is
 * replaced, since that is no property of single copies. Not thread-safe.
 *
 * <p>A destination receives too few batches to learn which follower is slow. A follower therefore
 * stops after {@link #TIME_LIMIT}, and leaves the remaining copies to another. No read is repeated.
 */
public final class BatchSenders {
  static final Duration TIME_LIMIT = Duration.ofMillis(500);

  /** {@code timeLimit} is zero if {@code sender} is to send all {@code copyCount} copies. */
  public record Request(String sender, Duration timeLimit, int copyCount, long startNanos) {}

  private final SenderSelector selector;
  private final List<String> senders;
  private final String leader;
  private final int tieBreaker;
  private String lateSender = "";

  /** See {@link SenderSelector#rankSenders} for {@code tieBreaker}. */
  public BatchSenders(
      SenderSelector selector, List<String> members, String leader, int tieBreaker) {
    this.selector = selector;
    this.senders = new ArrayList<>(members);
    this.leader = leader;
    this.tieBreaker = tieBreaker;
  }

  public boolean hasNext() {
    return !senders.isEmpty();
  }

  /** {@link #endRequest} must follow. */
  public Request beginRequest(int copyCount, long nowNanos) {
    List<String> followers = new ArrayList<>(senders);
    followers.remove(leader);
    Duration timeLimit = Duration.ZERO;
    if (followers.size() > 1) {
      timeLimit = TIME_LIMIT;
      followers.remove(lateSender);
    }
    String sender =
        selector.beginRequest(followers.isEmpty() ? senders : followers, tieBreaker, nowNanos);
    return new Request(sender, timeLimit, copyCount, nowNanos);
  }

  /** {@code missingCount} copies of {@code request} have not arrived. */
  public void endRequest(Request request, int missingCount, long nowNanos) {
    selector.endRequest(request.sender(), request.startNanos(), nowNanos);
    boolean isLate =
        request.timeLimit().isPositive()
            && nowNanos - request.startNanos() >= request.timeLimit().toNanos();
    if (isLate && missingCount > 0 && missingCount < request.copyCount()) {
      lateSender = request.sender();
    } else if (2 * missingCount <= request.copyCount()) {
      senders.clear();
    } else {
      senders.remove(request.sender());
      if (missingCount > 1) {
        selector.recordFailure(request.sender(), nowNanos);
      }
    }
  }
}
