package dev.mover.runtime.memory;

import java.util.concurrent.atomic.AtomicLong;

/** The usage of a consumer that measures its total instead of each allocation. Thread-safe. */
public final class MeasuredUsage {
  private final MemoryBudget budget;
  private final MemoryPool pool;
  private final AtomicLong usedBytes = new AtomicLong();

  public MeasuredUsage(MemoryBudget budget, MemoryPool pool) {
    this.budget = budget;
    this.pool = pool;
  }

  public void setBytes(long sizeBytes) {
    budget.addUsage(pool, sizeBytes - usedBytes.getAndSet(sizeBytes));
  }

  /** See {@link MemoryBudget#getLimitBytes}. */
  public long getLimitBytes() {
    return budget.getLimitBytes(pool);
  }
}
