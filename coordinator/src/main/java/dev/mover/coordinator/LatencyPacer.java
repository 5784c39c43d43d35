package dev.mover.coordinator;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Spaces the work that drains and sweeps start in a namespace while its clients' writes commit
 * slowly. The interval is half of the latency above the target. Thread-safe.
 */
final class LatencyPacer {
  /** In a namespace that is slow for other reasons, drains and sweeps share 10 permits a second. */
  private static final Duration MAX_INTERVAL = Duration.ofMillis(100);

  private static final Duration LATENCY_EXPIRY = Duration.ofSeconds(1);

  private final Duration target;
  private final Cache<String, Duration> latencies;
  private final Map<String, ReentrantLock> queues = new ConcurrentHashMap<>();

  LatencyPacer(Duration target, Ticker ticker) {
    this.target = target;
    latencies = CacheBuilder.newBuilder().ticker(ticker).expireAfterWrite(LATENCY_EXPIRY).build();
  }

  /** Takes the latency of clients' writes from a reply of the namespace's leader. */
  void recordLatency(String namespace, long latencyMillis) {
    latencies.put(namespace, Duration.ofMillis(latencyMillis));
  }

  /** Returns when the work for one resource may start in {@code namespace}. */
  void awaitPermit(String namespace) {
    ReentrantLock queue =
        queues.computeIfAbsent(namespace, _ -> new ReentrantLock(/* fair= */ true));
    queue.lock();
    try {
      Uninterruptibles.sleepUninterruptibly(computeInterval(namespace));
    } finally {
      queue.unlock();
    }
  }

  Duration computeInterval(String namespace) {
    Duration excess = latencies.asMap().getOrDefault(namespace, Duration.ZERO).minus(target);
    return excess.isPositive() ? Comparators.min(excess.dividedBy(2), MAX_INTERVAL) : Duration.ZERO;
  }
}
