package dev.mover.storage.replica;

import dev.mover.protocol.Change;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.replica.ReplicaState;
import java.util.List;

/**
 * The disk space that the next flush of one replica is expected to allocate. A repository's changes
 * stay in memory until then, and a small one takes ten times as much in files as in the log. A
 * volume reports its own. Not thread-safe.
 */
final class FlushReservation {
  private static final long NEW_REPLICA_BYTES = 40 << 10;

  /** A pack, its index and its .keep file, and a ref. */
  private static final long COMMIT_INODE_COUNT = 4;

  private static final long COMMIT_BYTES = 16 << 10;

  private final DiskSpace diskSpace;
  private long changeCount;
  private long changeBytes;
  private long reservedBytes;
  private long reservedInodeCount;

  FlushReservation(DiskSpace diskSpace) {
    this.diskSpace = diskSpace;
  }

  /** The record of {@code state} includes {@code changes}. */
  void addChanges(ReplicaState state, List<Change> changes) {
    if (state.record().getSpec().getKind() == ResourceKind.REPOSITORY) {
      changeCount += changes.size();
      changes.forEach(change -> changeBytes += change.getSerializedSize());
      updateReservation(state);
    }
  }

  /** Releases the share of the changes that {@code state} shows to be flushed or deleted. */
  void updateReservation(ReplicaState state) {
    if (changeCount == 0) {
      return;
    }
    long unflushedCount =
        state.isDeleted()
            ? 0
            : Math.clamp(state.record().getVersion() - state.durableVersion(), 0, changeCount);
    if (unflushedCount < changeCount) {
      changeBytes = changeBytes / changeCount * unflushedCount;
      changeCount = unflushedCount;
    }
    if (changeCount == 0) {
      setReservation(0, 0);
    } else if (state.durableVersion() == ReplicaState.NO_VERSION) {
      setReservation(NEW_REPLICA_BYTES + changeBytes, DiskSpace.INODES_PER_SMALL_REPLICA);
    } else {
      setReservation(COMMIT_BYTES + changeBytes, COMMIT_INODE_COUNT);
    }
  }

  private void setReservation(long byteCount, long inodeCount) {
    diskSpace.addUnflushedUsage(byteCount - reservedBytes, inodeCount - reservedInodeCount);
    reservedBytes = byteCount;
    reservedInodeCount = inodeCount;
  }
}
