package dev.mover.storage.replica;

import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;

/**
 * The disk space that the leader's volume writes in flight will allocate, which no measurement
 * shows yet. A write is charged for its log entry and its image until it is committed. The memory
 * budget then counts it until it is applied, and its store from then on. Thread-safe.
 */
public final class WriteCharges {
  private static final int COPIES_PER_WRITE = 2;

  private final MemoryBudget budget;

  /** The part of the reserve that writes in flight may use, so that they stay concurrent. */
  private final long allowanceBytes;

  private long totalChargedBytes;
  private long totalReleasedBytes;

  /** The value of {@link #totalChargedBytes} at which the followers reach their reserve. */
  private long followerLimitBytes = Long.MAX_VALUE;

  WriteCharges(MemoryBudget budget, long reservedBytes) {
    this.budget = budget;
    allowanceBytes = reservedBytes / 4;
  }

  /**
   * Charges a write unless those in flight exhaust {@code freeBytes}, or the followers' space, and
   * the allowance. If this returns true, {@link #releaseWrite} must follow.
   *
   * @param freeBytes this member's space above the reserve, which is negative below it
   */
  synchronized boolean tryChargeWrite(long bodyBytes, long freeBytes) {
    long inFlightBytes =
        totalChargedBytes - totalReleasedBytes + budget.getUsedBytes(MemoryPool.PENDING_CHANGES);
    if (inFlightBytes - allowanceBytes >= freeBytes
        || totalChargedBytes - allowanceBytes >= followerLimitBytes) {
      return false;
    }
    totalChargedBytes += COPIES_PER_WRITE * bodyBytes;
    return true;
  }

  public synchronized void releaseWrite(long bodyBytes) {
    totalReleasedBytes += COPIES_PER_WRITE * bodyBytes;
  }

  public synchronized long getTotalReleasedBytes() {
    return totalReleasedBytes;
  }

  /**
   * Records that the followers which a majority needs have {@code freeBytes} above their reserve.
   *
   * @param releasedBytes the result of {@link #getTotalReleasedBytes} before they were asked
   */
  public synchronized void setFollowerSpace(long freeBytes, long releasedBytes) {
    followerLimitBytes = releasedBytes + freeBytes;
  }

  public synchronized void clearFollowerSpace() {
    followerLimitBytes = Long.MAX_VALUE;
  }
}
