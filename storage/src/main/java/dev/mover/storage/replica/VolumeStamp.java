package dev.mover.storage.replica;

import com.google.common.collect.ImmutableSet;
import com.sun.management.OperatingSystemMXBean;
import dev.mover.protocol.Change;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.ResourceKind;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The {@link FileStamp} of a volume's replica from before this member's last full check, which can
 * spare the sweep from reading the blocks again. Thread-safe.
 *
 * <p>A write through a mapping sets the change time only when it first dirties a page. So a stamp
 * counts only if no process, this one included, had a file open or mapped for writing between the
 * stamp and the reads. It is kept in memory: a power loss can keep a write and lose its change
 * time.
 */
public final class VolumeStamp {
  /**
   * A store that was written more recently is not closed, since the next write would void its
   * stamp.
   */
  private static final Duration MIN_IDLE_TIME = Duration.ofSeconds(1);

  private static final Duration EARLY_CHECK_DELAY = Duration.ofSeconds(5);

  /** Reading a smaller volume costs about as much as closing, stamping and reopening it. */
  private static final long MIN_STAMPED_BYTES = 1 << 20;

  private static final long MIN_EARLY_CHECK_BYTES = 4 << 20;

  /** A member sends a third of a volume, and several move at once. */
  private static final long MAX_CACHED_BYTES =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() / 2;

  /**
   * On these, the first write through a new mapping sets the change time. On tmpfs it does not if
   * the page was read first.
   */
  private static final ImmutableSet<String> STAMPED_FILE_SYSTEMS =
      ImmutableSet.of("ext4", "xfs", "btrfs");

  private final Replica replica;
  private final AtomicLong uncheckedBytes = new AtomicLong();
  private volatile long lastChangeNanos = System.nanoTime() - EARLY_CHECK_DELAY.toNanos();
  private volatile @Nullable Check lastCheck;

  private record Check(FileStamp stamp, long version) {}

  VolumeStamp(Replica replica) {
    this.replica = replica;
  }

  void recordChanges(List<Change> changes) {
    for (Change change : changes) {
      uncheckedBytes.addAndGet(change.getBody().size());
      lastChangeNanos = System.nanoTime();
    }
  }

  /**
   * Returns whether the volume has become idle after most of it was written, as by an import. A
   * check then reads at most twice the bytes that were written since the last one.
   */
  public boolean isEarlyCheckDue() {
    long writtenBytes = uncheckedBytes.get();
    return writtenBytes >= MIN_EARLY_CHECK_BYTES
        && isIdle()
        && 2 * writtenBytes >= replica.getSizeBytes();
  }

  /** Returns whether a check could leave a stamp that is worth its reads. Opens no replica. */
  public boolean isWorthChecking() {
    return replica.getRecord().getSpec().getKind() == ResourceKind.VOLUME
        && replica.findKnownSizeBytes().orElse(0) >= MIN_EARLY_CHECK_BYTES
        && lastCheck == null
        && supportsStamps(replica.getPath());
  }

  /**
   * Returns whether the volume is moving, its old copy will be read again, and the page cache may
   * hold this member's share of the transfer until then.
   */
  public boolean expectsCachedReread() {
    CopyRecord record = replica.getRecord();
    Check check = lastCheck;
    return record.getPinEpoch() != 0
        && (check == null || check.version() != record.getVersion())
        && replica.findKnownSizeBytes().orElse(0) <= MAX_CACHED_BYTES;
  }

  /** Returns whether no change was applied for long enough to expect none during a check. */
  public boolean isIdle() {
    return isIdleVolume(EARLY_CHECK_DELAY);
  }

  /**
   * Precedes a full check, while the caller holds no handle. Closes the store of an idle volume.
   * Returns the argument for {@link #finishCheck}.
   */
  public FileStamp beginCheck() {
    uncheckedBytes.set(0);
    if (!isIdleVolume(MIN_IDLE_TIME)
        || replica.getSizeBytes() < MIN_STAMPED_BYTES
        || !supportsStamps(replica.getPath())) {
      return FileStamp.UNKNOWN;
    }
    ReplicaScan scan = ReplicaScan.take(replica);
    return scan.excludesWriters() ? scan.stamp() : FileStamp.UNKNOWN;
  }

  /** Follows a full check that found no difference in a store at {@code version}. */
  public void finishCheck(FileStamp stamp, long version) {
    if (stamp.isSettled()) {
      lastCheck = new Check(stamp, version);
    }
  }

  /**
   * Returns whether nothing has written the files from the last full check until {@code scan}, and
   * the store, now at {@code version}, has applied nothing since.
   */
  public boolean isUnchangedSinceCheck(ReplicaScan scan, long version) {
    return new Check(scan.stamp(), version).equals(lastCheck)
        && scan.excludesWriters()
        && replica.getFault().isEmpty();
  }

  /** Returns whether the file system of {@code path} is known to record every write in a stamp. */
  public static boolean supportsStamps(Path path) {
    try {
      return STAMPED_FILE_SYSTEMS.contains(FileStamp.getFileSystemType(path));
    } catch (IOException e) {
      // Without a stamp, the sweep reads the blocks.
      return false;
    }
  }

  private boolean isIdleVolume(Duration idleTime) {
    return replica.getRecord().getSpec().getKind() == ResourceKind.VOLUME
        && (replica.getRecord().hasSuccessor()
            || System.nanoTime() - lastChangeNanos >= idleTime.toNanos());
  }
}
