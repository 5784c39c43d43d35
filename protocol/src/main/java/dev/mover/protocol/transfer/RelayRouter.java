package dev.mover.protocol.transfer;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * One receiver's view of who fetches each piece of a copy from the source. Thread-safe.
 *
 * <p>Each piece orders the receivers by its hash. The first one that has not failed fetches the
 * piece, and the others fetch it from that one. A receiver asks only one that precedes it, so
 * requests form no cycle even while the receivers disagree about who has failed. Disagreement only
 * makes the source send a piece twice.
 */
public final class RelayRouter {
  private static final long BYPASS_NANOS = 10_000_000_000L;

  private final List<String> receivers;
  private final String self;
  private final Map<String, Long> failureNanos = new HashMap<>();

  /** {@code receivers} has the same order on each of them. */
  public RelayRouter(List<String> receivers, String self) {
    this.receivers = List.copyOf(receivers);
    this.self = self;
  }

  /** Returns the receiver to ask for a piece, or empty if this one asks the source. */
  public synchronized Optional<String> findRelay(int pieceHash, long nowNanos) {
    List<String> order = orderReceivers(pieceHash, nowNanos);
    return order.indexOf(self) <= 0 ? Optional.empty() : Optional.of(order.getFirst());
  }

  /** Returns the receivers that are expected to ask this one for a piece. */
  public synchronized List<String> listDependents(int pieceHash, long nowNanos) {
    List<String> order = orderReceivers(pieceHash, nowNanos);
    return order.indexOf(self) == 0 ? order.subList(1, order.size()) : List.of();
  }

  /** Returns the other receivers that have not failed. */
  public synchronized List<String> listPeers(long nowNanos) {
    return orderReceivers(0, nowNanos).stream().filter(peer -> !peer.equals(self)).toList();
  }

  /** Bypasses {@code receiver} for some time. */
  public synchronized void recordFailure(String receiver, long nowNanos) {
    failureNanos.put(receiver, nowNanos);
  }

  private List<String> orderReceivers(int pieceHash, long nowNanos) {
    failureNanos.values().removeIf(timeNanos -> nowNanos - timeNanos > BYPASS_NANOS);
    List<String> order = new ArrayList<>(receivers);
    Collections.rotate(order, pieceHash);
    order.removeAll(failureNanos.keySet());
    return order;
  }
}
