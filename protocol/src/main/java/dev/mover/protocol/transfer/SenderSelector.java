package dev.mover.protocol.transfer;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Shares a node's requests among the members that can answer them, so that every sender has work
 * and a slow one has less. Thread-safe.
 *
 * <p>A sender's cost is its recent response time, times its outstanding requests plus one. The
 * response time decays while the sender is unused, so a sender that was slow or down is tried
 * again.
 */
public final class SenderSelector {
  private static final double DECAY_NANOS = 2e9;
  private static final double SAMPLE_WEIGHT = 0.25;

  /** Below this, response times say nothing about a sender's load. */
  private static final double MIN_RESPONSE_NANOS = 2e6;

  /** A leader also serves clients and every move's commands, so it sends what the others cannot. */
  private static final int LEADER_COST_FACTOR = 4;

  /** It decays to a busy sender's cost in about 7 s, which is the time of a restart. */
  private static final long FAILURE_PENALTY_NANOS = 10_000_000_000L;

  /** A request is late after this time plus a multiple of another sender's response time. */
  private static final long MIN_LATE_NANOS = 100_000_000L;

  private static final int LATE_FACTOR = 4;

  /** An idle sender's last response says nothing after this time. */
  private static final long MAX_SAMPLE_AGE_NANOS = 5_000_000_000L;

  /** Stands for the response time of a source without a recent sample. */
  private static final long UNKNOWN_RESPONSE_NANOS = 500_000_000L;

  private static final class Load {
    final Queue<Long> outstandingStartNanos = new PriorityQueue<>();
    double responseNanos;
    long updateNanos;
    boolean isLeader;

    /** Rises with a slow full piece at once, and falls with each faster one. 0 before the first. */
    double peakNanos;

    long peakUpdateNanos;

    double getResponseNanos(long nowNanos) {
      return responseNanos * Math.exp(Math.min(0, updateNanos - nowNanos) / DECAY_NANOS);
    }

    boolean hasRecentSample(long nowNanos) {
      return peakNanos > 0 && nowNanos - peakUpdateNanos < MAX_SAMPLE_AGE_NANOS;
    }

    /** Returns how long a request may take without being unusual. */
    long getUpperBoundNanos(long nowNanos) {
      return Math.max(
          hasRecentSample(nowNanos) ? (long) peakNanos : 0,
          outstandingStartNanos.isEmpty() ? 0 : nowNanos - outstandingStartNanos.element());
    }
  }

  private final Map<String, Load> loads = new HashMap<>();

  /** Returns {@code senders}, cheapest first. {@code tieBreaker} rotates those of equal cost. */
  public synchronized List<String> rankSenders(
      List<String> senders, int tieBreaker, long nowNanos) {
    List<String> ranked = new ArrayList<>(senders);
    Collections.rotate(ranked, tieBreaker);
    ranked.sort(Comparator.comparingDouble(sender -> computeCost(sender, nowNanos)));
    return ranked;
  }

  /** Returns the cheapest of {@code senders}, and counts a request to it as outstanding. */
  public synchronized String beginRequest(List<String> senders, int tieBreaker, long nowNanos) {
    String sender = rankSenders(senders, tieBreaker, nowNanos).getFirst();
    getLoad(sender).outstandingStartNanos.add(nowNanos);
    return sender;
  }

  /** Ends a request that {@code sender} answered or refused, or that was abandoned. */
  public synchronized void endRequest(String sender, long startNanos, long nowNanos) {
    Load load = getLoad(sender);
    double previousNanos = load.getResponseNanos(nowNanos);
    load.outstandingStartNanos.remove(startNanos);
    load.responseNanos = previousNanos + SAMPLE_WEIGHT * (nowNanos - startNanos - previousNanos);
    load.updateNanos = nowNanos;
  }

  public synchronized void recordRole(String sender, boolean isLeader) {
    getLoad(sender).isLeader = isLeader;
  }

  /** Makes {@code sender} the last choice for some time. */
  public synchronized void recordFailure(String sender, long nowNanos) {
    Load load = getLoad(sender);
    load.responseNanos = FAILURE_PENALTY_NANOS;
    load.updateNanos = nowNanos;
  }

  /**
   * Starts to fetch one piece from {@code senders}.
   *
   * @param isStriped if false, the senders are tried in order, and none is abandoned
   */
  public Search beginSearch(List<String> senders, boolean isStriped, int tieBreaker) {
    return new Search(senders, isStriped, tieBreaker);
  }

  private synchronized void recordFullPiece(String sender, long durationNanos, long nowNanos) {
    Load load = getLoad(sender);
    double decayedNanos =
        load.hasRecentSample(nowNanos) ? load.peakNanos * (1 - SAMPLE_WEIGHT / 2) : 1;
    load.peakNanos = Math.max((double) durationNanos, decayedNanos);
    load.peakUpdateNanos = nowNanos;
  }

  private synchronized boolean isAnyFaster(
      List<String> otherSenders, long waitedNanos, long nowNanos) {
    return otherSenders.stream()
        .map(this::getLoad)
        .anyMatch(
            load ->
                load.hasRecentSample(nowNanos)
                    && waitedNanos
                        > MIN_LATE_NANOS + LATE_FACTOR * load.getUpperBoundNanos(nowNanos));
  }

  /** Returns how long another receiver may be waiting for one of {@code senders}. */
  public synchronized long getSlowestResponseNanos(List<String> senders, long nowNanos) {
    boolean isKnown = senders.stream().anyMatch(each -> getLoad(each).hasRecentSample(nowNanos));
    return senders.stream()
        .mapToLong(sender -> getLoad(sender).getUpperBoundNanos(nowNanos))
        .reduce(isKnown ? 0 : UNKNOWN_RESPONSE_NANOS, Math::max);
  }

  private double computeCost(String sender, long nowNanos) {
    Load load = getLoad(sender);
    return (load.outstandingStartNanos.size() + 1)
        * (load.isLeader ? LEADER_COST_FACTOR : 1)
        * Math.max(load.getResponseNanos(nowNanos), MIN_RESPONSE_NANOS);
  }

  private Load getLoad(String sender) {
    return loads.computeIfAbsent(sender, _ -> new Load());
  }

  /** The senders that may still have one piece. One request runs at a time. Not thread-safe. */
  public final class Search {
    private final List<String> candidates;

    /** They are asked again, for as long as they need, if no other sender has the piece. */
    private final List<String> lateSenders = new ArrayList<>();

    private final boolean isStriped;
    private final int tieBreaker;
    private String sender = "";
    private long startNanos;

    private Search(List<String> senders, boolean isStriped, int tieBreaker) {
      candidates = new ArrayList<>(senders);
      this.isStriped = isStriped;
      this.tieBreaker = tieBreaker;
    }

    public boolean hasCandidates() {
      return !candidates.isEmpty() || !lateSenders.isEmpty();
    }

    /** Returns the sender to ask. {@link #endRequest} must follow. */
    public String beginRequest(long nowNanos) {
      if (candidates.isEmpty()) {
        candidates.add(lateSenders.removeFirst());
      }
      startNanos = nowNanos;
      sender =
          SenderSelector.this.beginRequest(
              isStriped ? candidates : candidates.subList(0, 1), tieBreaker, nowNanos);
      return sender;
    }

    /**
     * Returns whether to abandon the request, because another sender has lately answered several
     * times as fast. {@code waitedNanos} excludes pauses of this process.
     */
    public boolean isLate(long waitedNanos, long nowNanos) {
      List<String> others = candidates.stream().filter(other -> !other.equals(sender)).toList();
      return isStriped && isAnyFaster(others, waitedNanos, nowNanos);
    }

    /** Follows an answer of the usual size. A short one or a refusal says nothing about speed. */
    public void recordFullPiece(long nowNanos) {
      SenderSelector.this.recordFullPiece(sender, nowNanos - startNanos, nowNanos);
    }

    /** Follows an abandoned request. */
    public void postponeSender(long nowNanos) {
      recordFullPiece(nowNanos);
      candidates.remove(sender);
      lateSenders.add(sender);
    }

    /** Follows a failed request. */
    public void removeSender() {
      candidates.remove(sender);
    }

    public void endRequest(long nowNanos) {
      SenderSelector.this.endRequest(sender, startNanos, nowNanos);
    }
  }
}
