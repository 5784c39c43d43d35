package dev.mover.runtime.memory;

import com.google.common.base.Preconditions;
import com.google.common.collect.ImmutableList;
import dev.mover.runtime.memory.OwnerNode.Waiter;
import dev.mover.runtime.text.Sizes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The sum of every consumer of a process's memory: the {@link MemoryPool}s, and within each the
 * owners that {@link PoolState} treats fairly. Thread-safe. There are three kinds of consumer:
 *
 * <ul>
 *   <li>One that can wait or be refused reserves through a {@link MemoryAccount}.
 *   <li>One that can do neither calls {@link #addUsage}, which takes no lock, and sheds memory by
 *       its own means while {@link #isOverLimit}.
 *   <li>Recomputable data is in the {@link MemoryCache}.
 * </ul>
 */
public final class MemoryBudget {
  public static final MemoryBudget PROCESS = new MemoryBudget(Runtime.getRuntime().maxMemory());

  private final long heapBytes;
  private final long capacityBytes;
  private final PoolState[] pools;
  private final MemoryCache cache;
  private volatile int waiterCount;

  public MemoryBudget(long heapBytes) {
    this.heapBytes = heapBytes;
    capacityBytes = heapBytes / 100 * MemoryPool.CAPACITY_PERCENT;
    pools =
        Arrays.stream(MemoryPool.values())
            .map(pool -> new PoolState(pool, heapBytes))
            .toArray(PoolState[]::new);
    cache = new MemoryCache(this, getState(MemoryPool.CACHE));
  }

  /** See {@link MemoryAccount#ownerPath}. */
  public MemoryAccount getAccount(MemoryPool pool, String... ownerPath) {
    return new MemoryAccount(this, pool, ImmutableList.copyOf(ownerPath));
  }

  public MemoryCache getCache() {
    return cache;
  }

  /** Records memory that is already allocated, or freed if {@code byteCount} is negative. */
  public void addUsage(MemoryPool pool, long byteCount) {
    getState(pool).usedBytes.addAndGet(byteCount);
    if (byteCount > 0) {
      cache.trimToBudget();
    } else if (byteCount < 0 && waiterCount > 0) {
      grantWaiters();
    }
  }

  /** Like {@link #addUsage}, unless that would exceed the pool's limit. */
  public boolean tryAddUsage(MemoryPool pool, long byteCount) {
    PoolState state = getState(pool);
    long usedBytes = state.usedBytes.addAndGet(byteCount);
    if (usedBytes > state.guaranteedBytes && usedBytes > getLimitBytes(pool)) {
      addUsage(pool, -byteCount);
      countRefusal(pool);
      return false;
    }
    cache.trimToBudget();
    return true;
  }

  public boolean isOverLimit(MemoryPool pool) {
    PoolState state = getState(pool);
    long usedBytes = state.usedBytes.get();
    return usedBytes > state.guaranteedBytes && usedBytes > getLimitBytes(pool);
  }

  /**
   * Returns what {@code pool} may hold now. That falls from its maximum toward its guarantee as
   * other pools hold or await memory.
   */
  public long getLimitBytes(MemoryPool pool) {
    PoolState state = getState(pool);
    long limitBytes = computeAvailableBytes(state);
    for (int index = 0; waiterCount > 0 && index < pools.length; index++) {
      limitBytes -= pools[index] == state ? 0 : pools[index].demandBytes;
    }
    return Math.clamp(limitBytes, state.guaranteedBytes, state.maxBytes);
  }

  public long getMaxBytes(MemoryPool pool) {
    return getState(pool).maxBytes;
  }

  public long getUsedBytes(MemoryPool pool) {
    return getState(pool).usedBytes.get();
  }

  public int getWaiterCount(MemoryPool pool) {
    return getState(pool).waiterCount;
  }

  public long getRefusalCount(MemoryPool pool) {
    return getState(pool).refusalCount.get();
  }

  public long getHeapBytes() {
    return heapBytes;
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  long getMaxReservationBytes(MemoryPool pool) {
    return getState(pool).getMaxReservationBytes();
  }

  void countRefusal(MemoryPool pool) {
    getState(pool).refusalCount.incrementAndGet();
  }

  MemoryUnavailableException refuseAtDeadline(MemoryPool pool, long sizeBytes) {
    countRefusal(pool);
    return new MemoryUnavailableException(
        "timed out waiting for %s of memory for %s; retry later"
            .formatted(Sizes.format(sizeBytes), pool.getDescription()),
        /* permanent= */ false);
  }

  CompletableFuture<MemoryReservation> enqueue(MemoryReservation reservation, long sizeBytes) {
    if (tryResize(reservation, sizeBytes)) {
      return CompletableFuture.completedFuture(reservation);
    }
    Waiter waiter = new Waiter(reservation, sizeBytes, new CompletableFuture<>());
    synchronized (this) {
      findOwner(reservation).addWaiter(waiter);
      addWaiterCount(reservation, 1);
    }
    var _ =
        waiter
            .grant()
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    withdrawWaiter(waiter);
                  }
                });
    grantWaiters();
    return waiter.grant();
  }

  boolean tryResize(MemoryReservation reservation, long newSizeBytes) {
    Preconditions.checkArgument(newSizeBytes >= 0, "the size is %s", newSizeBytes);
    long addedBytes;
    synchronized (this) {
      addedBytes = newSizeBytes - reservation.sizeBytes;
      if (addedBytes == 0) {
        return true;
      }
      OwnerNode owner = findOwner(reservation);
      if (addedBytes > 0 && !admitGrowth(reservation, owner, addedBytes)) {
        owner.pruneUnused();
        return false;
      }
      addReservedBytes(reservation, owner, addedBytes);
    }
    if (addedBytes > 0) {
      cache.trimToBudget();
    } else if (waiterCount > 0) {
      grantWaiters();
    }
    return true;
  }

  void release(MemoryReservation reservation) {
    synchronized (this) {
      reservation.isClosed = true;
      if (reservation.sizeBytes > 0) {
        addReservedBytes(reservation, findOwner(reservation), -reservation.sizeBytes);
      }
    }
    if (waiterCount > 0) {
      grantWaiters();
    }
  }

  synchronized boolean hasOwners() {
    return Arrays.stream(pools).anyMatch(pool -> !pool.root.isUnused());
  }

  private boolean admitGrowth(MemoryReservation reservation, OwnerNode owner, long addedBytes) {
    PoolState pool = getState(reservation.account.pool());
    long availableBytes = computeAvailableBytes(pool);
    if (reservation.isClosed) {
      return false;
    }
    if ((reservation.hasPassedQueue || !pool.isBehindWaiter(owner))
        && pool.admitsInTurn(owner, reservation.sizeBytes, addedBytes, availableBytes)) {
      reservation.hasPassedQueue = true;
      return true;
    }
    return pool.admitsAsSmall(owner, reservation.sizeBytes, addedBytes, availableBytes);
  }

  private void addReservedBytes(MemoryReservation reservation, OwnerNode owner, long byteCount) {
    reservation.sizeBytes += byteCount;
    getState(reservation.account.pool()).usedBytes.addAndGet(byteCount);
    long headroomBytes = reservation.hasPassedQueue ? 0 : reservation.sizeBytes;
    owner.addUsedBytes(byteCount, headroomBytes - reservation.headroomBytes);
    reservation.headroomBytes = headroomBytes;
    owner.pruneUnused();
  }

  private void withdrawWaiter(Waiter waiter) {
    synchronized (this) {
      OwnerNode owner = findOwner(waiter.reservation());
      if (owner.removeWaiter(waiter, /* endsTurn= */ false)) {
        addWaiterCount(waiter.reservation(), -1);
      }
      owner.pruneUnused();
    }
    grantWaiters();
  }

  /** Completes the grants outside the monitor, because their dependent actions run then. */
  private void grantWaiters() {
    List<Waiter> granted = admitWaiters();
    cache.trimToBudget();
    for (Waiter waiter : granted) {
      if (!waiter.grant().complete(waiter.reservation())) {
        waiter.reservation().close();
      }
    }
  }

  private synchronized List<Waiter> admitWaiters() {
    List<Waiter> granted = new ArrayList<>(0);
    // Later pools go first, because holders of earlier ones may be waiting for them.
    for (PoolState pool : Arrays.asList(pools).reversed()) {
      Waiter waiter;
      while (pool.waiterCount > 0
          && (waiter = pool.findAdmissibleWaiter(computeAvailableBytes(pool))) != null) {
        MemoryReservation reservation = waiter.reservation();
        OwnerNode owner = findOwner(reservation);
        reservation.hasPassedQueue =
            !pool.isBehindWaiter(owner)
                && pool.admitsInTurn(owner, 0, waiter.sizeBytes(), computeAvailableBytes(pool));
        owner.removeWaiter(waiter, /* endsTurn= */ true);
        addWaiterCount(reservation, -1);
        addReservedBytes(reservation, owner, waiter.sizeBytes());
        granted.add(waiter);
      }
    }
    return granted;
  }

  private synchronized void addWaiterCount(MemoryReservation reservation, int count) {
    PoolState pool = getState(reservation.account.pool());
    pool.waiterCount = pool.waiterCount + count;
    waiterCount = waiterCount + count;
    if (pool.waiterCount == 0) {
      pool.demandBytes = 0;
    }
  }

  /** Returns what {@code pool} can use beside the other pools, once the cache has been evicted. */
  private long computeAvailableBytes(PoolState pool) {
    PoolState cachePool = getState(MemoryPool.CACHE);
    long availableBytes = capacityBytes;
    for (PoolState other : pools) {
      if (other != pool) {
        availableBytes -= other == cachePool ? other.guaranteedBytes : other.getCommittedBytes();
      }
    }
    return Math.max(availableBytes, pool.guaranteedBytes);
  }

  private OwnerNode findOwner(MemoryReservation reservation) {
    MemoryAccount account = reservation.account;
    return getState(account.pool()).root.getDescendant(account.ownerPath());
  }

  @SuppressWarnings("EnumOrdinal")
  private PoolState getState(MemoryPool pool) {
    return pools[pool.ordinal()];
  }
}
