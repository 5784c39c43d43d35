package dev.mover.replication.append;

import com.google.common.math.LongMath;
import dev.mover.replication.ReplicatedStateMachine;
import dev.mover.replication.context.MemberContext;
import dev.mover.replication.microraft.FollowerProgress;
import dev.mover.replication.store.LogStore;
import dev.mover.runtime.config.Settings;
import dev.mover.runtime.file.FileSystemUsage;
import java.io.IOException;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Decides how much of the checkpointed log is kept for lagging members. The leader computes the
 * index and sends it to the followers, so that its successor has the same entries. Thread-safe.
 */
public final class LogRetention {
  /** A member that responds is catching up, and would start over if its entries were discarded. */
  private static final int RESPONSIVE_SIZE_FACTOR = 16;

  /** Bounds the heap that the handles of checkpointed entries use, at about 80 bytes each. */
  private static final long MAX_ENTRY_COUNT = 1_000_000;

  private final MemberContext context;
  private final ReplicatedStateMachine<?> stateMachine;
  private final LongSupplier durableIndexSupplier;
  private volatile long retentionIndex;

  public LogRetention(
      MemberContext context,
      ReplicatedStateMachine<?> stateMachine,
      LongSupplier durableIndexSupplier) {
    this.stateMachine = stateMachine;
    this.context = context;
    this.durableIndexSupplier = durableIndexSupplier;
  }

  /** Returns the index above which some member needs the entries. */
  long getRetentionIndex() {
    return retentionIndex;
  }

  public void setRetentionIndex(long index) {
    retentionIndex = index;
  }

  public void updateFromFollowers(List<FollowerProgress> followers) {
    long durableIndex = durableIndexSupplier.getAsLong();
    long index = context.store().getCommitIndex();
    for (FollowerProgress follower : followers) {
      long neededIndex = Math.max(follower.matchIndex(), context.store().getBaseIndex());
      if (isWithinLimits(follower, neededIndex, durableIndex)) {
        index = Math.min(index, neededIndex);
      }
    }
    retentionIndex = index;
  }

  /**
   * Discards the entries that neither this member's state machine nor another member needs. A
   * member with less than twice its reserve free keeps at most a quarter of the reserve for others,
   * so that a follower that responds without progress cannot fill its disk.
   */
  public void compactLog() throws IOException {
    LogStore store = context.store();
    long durableIndex = Math.min(store.getCommitIndex(), durableIndexSupplier.getAsLong());
    long neededIndex = Math.min(retentionIndex, durableIndex);
    long reservedBytes = context.getSetting(Settings.STORAGE_RESERVED_SPACE);
    boolean isShortOfSpace =
        FileSystemUsage.measurePath(context.options().directory()).usableBytes() / 2
            < reservedBytes;
    long index =
        isShortOfSpace && exceedsSize(neededIndex, durableIndex, reservedBytes / 4)
            ? durableIndex
            : neededIndex;
    context.lifecycle().writeLog(() -> store.compactThrough(index));
    if (isShortOfSpace) {
      store.deleteExcessSpares();
    }
  }

  /**
   * Returns whether the retained entries of a range, or their payloads, exceed {@code maxBytes}.
   */
  private boolean exceedsSize(long afterIndex, long throughIndex, long maxBytes) {
    long startIndex = Math.max(afterIndex, context.store().getBaseIndex());
    return context.store().getSizeBytes(startIndex, throughIndex) > maxBytes
        || startIndex < stateMachine.findPayloadWindowStart(throughIndex, maxBytes);
  }

  /**
   * Payloads have the larger limit for any member, since a state transfer costs more than they do.
   */
  private boolean exceedsPayloadLimit(long neededIndex, long durableIndex, long limitBytes) {
    return neededIndex < durableIndex
        && neededIndex
            < stateMachine.findPayloadWindowStart(
                durableIndex, LongMath.saturatedMultiply(limitBytes, RESPONSIVE_SIZE_FACTOR));
  }

  private boolean isWithinLimits(FollowerProgress follower, long neededIndex, long durableIndex) {
    long sizeBytes = context.store().getSizeBytes(neededIndex, durableIndex);
    long limitBytes = context.getSetting(Settings.LOG_RETENTION_SIZE);
    if (durableIndex - neededIndex > MAX_ENTRY_COUNT
        || exceedsPayloadLimit(neededIndex, durableIndex, limitBytes)) {
      return false;
    }
    return follower.responsive()
        ? sizeBytes / RESPONSIVE_SIZE_FACTOR <= limitBytes
        : sizeBytes <= limitBytes
            && follower.silence().compareTo(context.getSetting(Settings.LOG_RETENTION_TIME)) < 0;
  }
}
