package dev.mover.protocol.transfer;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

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

  /** It decays to a busy sender's cost in about 7 s, which is the time of a restart. */
  private static final long FAILURE_PENALTY_NANOS = 10_000_000_000L;

  private static final class Load {
    int outstandingCount;
    double responseNanos;
    long updateNanos;

    double getResponseNanos(long nowNanos) {
      return responseNanos * Math.exp(Math.min(0, updateNanos - nowNanos) / DECAY_NANOS);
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
    getLoad(sender).outstandingCount++;
    return sender;
  }

  /** Ends a request that {@code sender} answered, with data or with a refusal. */
  public synchronized void endRequest(String sender, long startNanos, long nowNanos) {
    Load load = getLoad(sender);
    double previousNanos = load.getResponseNanos(nowNanos);
    load.outstandingCount--;
    load.responseNanos = previousNanos + SAMPLE_WEIGHT * (nowNanos - startNanos - previousNanos);
    load.updateNanos = nowNanos;
  }

  /** Makes {@code sender} the last choice for some time. */
  public synchronized void recordFailure(String sender, long nowNanos) {
    Load load = getLoad(sender);
    load.responseNanos = FAILURE_PENALTY_NANOS;
    load.updateNanos = nowNanos;
  }

  private double computeCost(String sender, long nowNanos) {
    Load load = getLoad(sender);
    return (load.outstandingCount + 1)
        * Math.max(load.getResponseNanos(nowNanos), MIN_RESPONSE_NANOS);
  }

  private Load getLoad(String sender) {
    return loads.computeIfAbsent(sender, _ -> new Load());
  }
}
