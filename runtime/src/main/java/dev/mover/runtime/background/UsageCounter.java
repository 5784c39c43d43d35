package dev.mover.runtime.background;

/** The kernel's account of a resource, which includes clients and work that it has deferred. */
@FunctionalInterface
interface UsageCounter {
  /** For a resource without such an account. The estimates of the admitted work then stand. */
  UsageCounter NONE = _ -> {};

  /** Stores the cumulative use of each dimension, or leaves {@code totals} if it is unknown. */
  void readTotals(long[] totals);
}
