package dev.mover.storage.replica;

import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import java.util.Optional;

/**
 * Admits writes to the log by this member's {@link DiskSpace} and by what the others have reported
 * of theirs. Thread-safe.
 */
public final class GroupSpace {
  /** A write takes its size in the log, and again in its replica. */
  private static final int COPIES_PER_WRITE = 2;

  private static final long SCARCE_RESERVE_FACTOR = 4;
  private static final long MAX_SMALL_ENTRY_BYTES = 128 << 10;
  private static final long MIN_BYTES_AFTER_ENTRY = 1 << 20;

  /** What the voters can still store. */
  public enum Level {
    /** A majority accepts content. */
    AMPLE,
    /** No majority accepts content, but the others can commit what is in the leader's log. */
    FULL,
    /** The log commits nothing more unless this member appends. */
    BLOCKED
  }

  private final DiskSpace disk;
  private final MemoryBudget budget;
  private final long reservedBytes;

  /** The part of the reserve that writes in flight may use, so that they stay concurrent. */
  private final long allowanceBytes;

  private volatile Level level = Level.AMPLE;
  private long totalReservedBytes;
  private long totalReleasedBytes;

  /** The value of {@link #totalReservedBytes} at which the followers reach their reserve. */
  private long followerLimitBytes = Long.MAX_VALUE;

  GroupSpace(DiskSpace disk, MemoryBudget budget, long reservedBytes) {
    this.disk = disk;
    this.budget = budget;
    this.reservedBytes = reservedBytes;
    allowanceBytes = reservedBytes / 4;
  }

  public void setLevel(Level level) {
    this.level = level;
  }

  /** Returns whether this member, as the leader, may accept new content. */
  public boolean acceptsContent() {
    return level == Level.AMPLE && disk.hasSpace(SpacePriority.CONTENT);
  }

  /**
   * Reserves the space of a write until it is applied, unless those in flight exhaust the allowance
   * and this member's or the followers' space. One write of any size fits above the reserve.
   */
  public synchronized Optional<DiskSpace.Reservation> tryReserveWrite(long bodyBytes) {
    if (totalReservedBytes - allowanceBytes >= followerLimitBytes) {
      return Optional.empty();
    }
    long byteCount = COPIES_PER_WRITE * bodyBytes;
    long availableBytes =
        disk.getAvailableBytes(SpacePriority.CONTENT)
            - budget.getUsedBytes(MemoryPool.PENDING_CHANGES);
    Optional<DiskSpace.Reservation> claim =
        disk.tryReserveWithin(byteCount, availableBytes + allowanceBytes);
    totalReservedBytes += claim.isPresent() ? byteCount : 0;
    return claim.map(reservation -> () -> releaseWrite(reservation, byteCount));
  }

  /**
   * Returns whether this member, as a follower, may append an entry with content. While a majority
   * is full, the leader proposes only trims, but those and the entries in its log precede the
   * deletions that would free space. A small one needs no more space than a deletion. A larger one
   * leaves the space for checkpoints if the others can commit it, and for deletions otherwise.
   */
  public boolean acceptsEntry(long sizeBytes) {
    if (disk.hasSpace(SpacePriority.REPLICATION)) {
      return true;
    }
    boolean fits =
        sizeBytes <= MAX_SMALL_ENTRY_BYTES
            || disk.getAvailableBytes(SpacePriority.FLUSH) >= sizeBytes;
    return switch (level) {
      case AMPLE -> false;
      case FULL -> fits;
      case BLOCKED -> fits || disk.getUsableBytes() - sizeBytes >= MIN_BYTES_AFTER_ENTRY;
    };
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

  /**
   * Sets the followers' space that this member assumes as a new leader, until they report. If its
   * own is scarce, its predecessor has probably handed over for lack of space.
   */
  public synchronized void resetFollowerSpace() {
    boolean isScarce = disk.getFreeBytes() / SCARCE_RESERVE_FACTOR < reservedBytes;
    followerLimitBytes = isScarce ? totalReleasedBytes : Long.MAX_VALUE;
  }

  private synchronized void releaseWrite(DiskSpace.Reservation reservation, long byteCount) {
    reservation.close();
    totalReleasedBytes += byteCount;
  }
}
