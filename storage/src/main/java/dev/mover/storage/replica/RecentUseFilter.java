package dev.mover.storage.replica;

import java.util.function.Predicate;

/**
 * Selects the open replicas that one run of a periodic task examines. Examining a store costs
 * several microseconds of cache misses, and most of thousands have not changed. Not thread-safe.
 */
final class RecentUseFilter {
  private static final int REPLICAS_PER_RUN = 128;

  /** Bounds the delay of a change without a use, such as a checkpoint's flush. */
  private static final int MAX_RUNS_PER_FULL_SCAN = 10;

  private int runsSinceFullScan = MAX_RUNS_PER_FULL_SCAN;
  private long previousRunNanos = System.nanoTime();
  private long earlierRunNanos = previousRunNanos;

  /**
   * Accepts every replica in some runs, and otherwise those used since the run before the previous
   * one, because a use may have lasted beyond the previous run.
   */
  Predicate<Replica> beginRun(int replicaCount) {
    long sinceNanos = earlierRunNanos;
    earlierRunNanos = previousRunNanos;
    previousRunNanos = System.nanoTime();
    if (++runsSinceFullScan >= Math.min(replicaCount / REPLICAS_PER_RUN, MAX_RUNS_PER_FULL_SCAN)) {
      runsSinceFullScan = 0;
      return _ -> true;
    }
    return replica -> replica.getLastUseNanos() - sinceNanos >= 0;
  }
}
