package dev.mover.protocol.transfer;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * One receiver's view of who fetches each piece of a copy from the source. Thread-safe.
 *
 * <p>Each piece orders the receivers by its hash. The first one that has not failed and is not the
 * {@link LateRelay} fetches the piece, and the others fetch it from that one. Only a request to a
 * receiver that precedes the requester may wait for a further relay, so requests form no cycle even
 * while the receivers disagree. Disagreement only makes the source send a piece twice.
 */
public final class RelayRouter {
  private static final long BYPASS_NANOS = Duration.ofSeconds(10).toNanos();

  /** A relay is late after this time plus a multiple of the source's response time. */
  private static final long MIN_LATE_NANOS = Duration.ofMillis(100).toNanos();

  private static final int LATE_FACTOR = 3;

  private final List<String> receivers;
  private final String self;
  private final LateRelay lateRelay;
  private final long initialSequence;
  private boolean hasMetFailure;
  private final Map<String, Long> failureNanos = new HashMap<>();

  /** {@code receivers} has the same order on each of them. */
  public RelayRouter(List<String> receivers, String self, LateRelay lateRelay) {
    this.receivers = List.copyOf(receivers);
    this.self = self;
    this.lateRelay = lateRelay;
    initialSequence = lateRelay.getSequence();
  }

  /** Returns the receiver to ask for a piece, or empty if this one asks the source. */
  public synchronized Optional<String> findRelay(int pieceHash, long nowNanos) {
    List<String> order = orderReceivers(pieceHash, nowNanos);
    return order.indexOf(self) <= 0 ? Optional.empty() : Optional.of(order.getFirst());
  }

  /** Returns whether a request to {@code relay} may wait for a further relay. */
  public boolean allowsForwarding(String relay, int pieceHash) {
    List<String> order = rotateReceivers(pieceHash);
    return order.indexOf(relay) < order.indexOf(self);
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

  /**
   * Returns the peers that may have received a piece from another relay than its present one. The
   * late relay is left out, since it would delay every piece.
   */
  public synchronized List<String> listPeersOfEarlierRoutes(long nowNanos) {
    String late = lateRelay.getVerdict(nowNanos).getLateRelay();
    return hasMetFailure || lateRelay.getSequence() != initialSequence
        ? listPeers(nowNanos).stream().filter(peer -> !peer.equals(late)).toList()
        : List.of();
  }

  /** Bypasses {@code receiver} for some time. */
  public synchronized void recordFailure(String receiver, long nowNanos) {
    failureNanos.put(receiver, nowNanos);
    hasMetFailure = true;
  }

  /**
   * Returns whether to abandon an unanswered request to {@code relay}, which is then bypassed.
   *
   * @param waitedNanos excludes pauses of this process
   * @param sourceNanos see {@link SenderSelector#getSlowestResponseNanos}
   */
  public boolean abandonIfLate(String relay, long waitedNanos, long sourceNanos, long nowNanos) {
    if (waitedNanos <= MIN_LATE_NANOS + LATE_FACTOR * sourceNanos) {
      return false;
    }
    // The late member fetches nothing from the source, and so cannot tell that it is the slow one.
    if (!lateRelay.isLate(self, nowNanos)) {
      lateRelay.recordLateness(relay, nowNanos);
    }
    return lateRelay.isLate(relay, nowNanos);
  }

  private List<String> orderReceivers(int pieceHash, long nowNanos) {
    failureNanos.values().removeIf(timeNanos -> nowNanos - timeNanos > BYPASS_NANOS);
    List<String> order = rotateReceivers(pieceHash);
    order.removeAll(failureNanos.keySet());
    String late = lateRelay.getVerdict(nowNanos).getLateRelay();
    if (order.remove(late)) {
      order.add(late);
    }
    return order;
  }

  private List<String> rotateReceivers(int pieceHash) {
    List<String> order = new ArrayList<>(receivers);
    Collections.rotate(order, pieceHash);
    return order;
  }
}
