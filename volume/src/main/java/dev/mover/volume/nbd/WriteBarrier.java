package dev.mover.volume.nbd;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;

/**
 * Tracks one connection's writes by their position in its input, so that a new connection to the
 * same attachment can wait for them. A client that reconnects then reads the effect of every write
 * that had reached the gateway.
 */
final class WriteBarrier {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(1);

  /** After this long without a byte, the rest of a request counts as still in the network. */
  private static final Duration SILENCE_TIMEOUT = Duration.ofMillis(100);

  /** How long unread replies may keep delivered requests from being read. */
  private static final Duration SEND_STALL_TIMEOUT = Duration.ofSeconds(1);

  private final NbdTransport transport;
  private final ReplyQueue replies;
  private final NavigableSet<Long> pendingPositions = new ConcurrentSkipListSet<>();

  /** Every request that starts before this position is finished or in {@link #pendingPositions}. */
  private volatile long dispatchedPosition = Long.MAX_VALUE;

  WriteBarrier(NbdTransport transport, ReplyQueue replies) {
    this.replies = replies;
    this.transport = transport;
  }

  /** Records the position of the next request, or {@code Long.MAX_VALUE} if none will be read. */
  void setDispatchedPosition(long position) {
    dispatchedPosition = position;
  }

  void addWrite(long position) {
    pendingPositions.add(position);
  }

  void removeWrite(long position) {
    pendingPositions.remove(position);
  }

  /** Waits for every write that has reached this host, including those in the socket's buffer. */
  void awaitDeliveredWrites() {
    // A closed client socket keeps sending its buffered data until a reply resets it. The second
    // round covers what arrived before the replies of the first.
    for (int round = 0; round < 2; round++) {
      long deliveredPosition = transport.getDeliveredPosition();
      do {
        Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        if (hasUnreadRequests(deliveredPosition) && replies.isSendStalled(SEND_STALL_TIMEOUT)) {
          transport.close();
        }
      } while (hasUnreadRequests(deliveredPosition)
          || pendingPositions.lower(deliveredPosition) != null);
    }
  }

  /** Returns whether the client sent part of a request and then nothing for {@code timeout}. */
  boolean isRequestStalled(Duration timeout) {
    return transport.isReadBlockedAfter(dispatchedPosition, timeout);
  }

  private boolean hasUnreadRequests(long deliveredPosition) {
    return dispatchedPosition < deliveredPosition
        && !transport.isReadBlockedAfter(deliveredPosition - 1, SILENCE_TIMEOUT);
  }
}
