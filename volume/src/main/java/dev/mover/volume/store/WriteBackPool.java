package dev.mover.volume.store;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.runtime.concurrent.WorkerThreads;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.storage.spi.InsufficientSpaceException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Keeps the pending changes of all replicas within {@link MemoryPool#VOLUME_WRITEBACK}.
 * Thread-safe.
 *
 * <pre>
 * above half of the limit   the replicas with most pending are swept, since theirs are densest
 * above three quarters      sweeps bypass the scheduler, and a leader holds those replicas' writes
 * above the limit           changes wait to be applied
 * </pre>
 */
final class WriteBackPool {
  static final WriteBackPool PROCESS = new WriteBackPool();

  private static final MemoryPool POOL = MemoryPool.VOLUME_WRITEBACK;
  private static final int MAX_SWEEP_COUNT = 16;

  /** The limit also falls while no change arrives, when other pools need memory. */
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(200);

  private final MemoryBudget budget = MemoryBudget.PROCESS;
  private final Set<WriteBack> replicas = ConcurrentHashMap.newKeySet();
  private final Set<WriteBack> sweptReplicas = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean isCheckScheduled = new AtomicBoolean();
  private final Semaphore progress = new Semaphore(0);

  private record Candidate(WriteBack replica, long heapBytes) {}

  private WriteBackPool() {}

  boolean isScarce() {
    return budget.getUsedBytes(POOL) > budget.getLimitBytes(POOL) / 4 * 3;
  }

  boolean isOverLimit() {
    return budget.isOverLimit(POOL);
  }

  void recordChange(WriteBack replica) {
    replicas.add(replica);
    startSweeps();
    scheduleCheck();
  }

  /** Follows each batch that a replica has written. */
  void recordProgress() {
    progress.release(progress.getQueueLength());
  }

  void removeReplica(WriteBack replica) {
    replicas.remove(replica);
    sweptReplicas.remove(replica);
  }

  /** Waits while the pool is over its limit, unless no replica can be written. */
  void awaitMemory() throws InsufficientSpaceException {
    while (isOverLimit()) {
      startSweeps();
      if (replicas.stream().noneMatch(replica -> replica.getHeapBytes() > 0 && replica.canWrite())
          && isOverLimit()) {
        throw new InsufficientSpaceException(
            "volume writes that cannot be stored hold %d bytes of memory"
                .formatted(budget.getUsedBytes(POOL)));
      }
      var _ = Uninterruptibles.tryAcquireUninterruptibly(progress, CHECK_INTERVAL);
    }
  }

  private void startSweeps() {
    long excessBytes = budget.getUsedBytes(POOL) - budget.getLimitBytes(POOL) / 2;
    if (excessBytes > 0) {
      startSweeps(excessBytes);
    }
  }

  private synchronized void startSweeps(long excessBytes) {
    sweptReplicas.removeIf(replica -> !replica.isSweeping());
    long remainingBytes =
        excessBytes - sweptReplicas.stream().mapToLong(WriteBack::getHeapBytes).sum();
    if (remainingBytes <= 0 || sweptReplicas.size() >= MAX_SWEEP_COUNT) {
      return;
    }
    List<Candidate> candidates =
        replicas.stream()
            .filter(replica -> replica.canWrite() && !sweptReplicas.contains(replica))
            .map(replica -> new Candidate(replica, replica.getHeapBytes()))
            .filter(candidate -> candidate.heapBytes > 0)
            .sorted(Comparator.comparingLong(Candidate::heapBytes).reversed())
            .limit(MAX_SWEEP_COUNT - sweptReplicas.size())
            .toList();
    for (int index = 0; index < candidates.size() && remainingBytes > 0; index++) {
      Candidate candidate = candidates.get(index);
      candidate.replica.startSweep();
      sweptReplicas.add(candidate.replica);
      remainingBytes -= candidate.heapBytes;
    }
  }

  private void scheduleCheck() {
    if (!isCheckScheduled.get() && isCheckScheduled.compareAndSet(false, true)) {
      CompletableFuture.delayedExecutor(
              CHECK_INTERVAL.toNanos(), TimeUnit.NANOSECONDS, WorkerThreads::startTask)
          .execute(this::runCheck);
    }
  }

  private void runCheck() {
    isCheckScheduled.set(false);
    if (budget.getUsedBytes(POOL) > 0) {
      startSweeps();
      scheduleCheck();
    }
  }
}
