package dev.mover.storage.replica;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.runtime.file.FileSystemUsage;
import dev.mover.runtime.memory.MemoryBudget;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ledger of the data directory's space. Each use has a {@link SpacePriority}, so as the space
 * shrinks the node does less, and no write fails with ENOSPC and halts it. Thread-safe.
 *
 * <p>A write is in the ledger from before its proposal until it is in the files: as a {@link
 * Reservation} until it is applied, as unflushed usage until it is written, and then in the
 * measurement of the file system.
 *
 * <p>Inodes have the same levels. Their reserve is one for each 16 KiB of reserved space, and at
 * most a sixteenth of all.
 */
public final class DiskSpace {
  private static final Logger LOG = LoggerFactory.getLogger(DiskSpace.class);
  private static final long MAX_CRITICAL_BYTES = 256L << 20;
  private static final long MAX_UNMEASURED_BYTES = 128 << 10;
  private static final long RESERVED_BYTES_PER_INODE = 16 << 10;
  private static final long BLOCK_BYTES = 4 << 10;
  static final long INODES_PER_SMALL_REPLICA = 14;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** Measures the file system. */
  @FunctionalInterface
  interface UsageSource {
    FileSystemUsage measureUsage() throws IOException;
  }

  /** Space that no measurement shows as used yet. It is closed once. */
  public interface Reservation extends AutoCloseable {
    @Override
    void close();
  }

  private final UsageSource source;
  private final long reservedInodeCount;
  private final long reservedBytes;
  private final GroupSpace groupSpace;
  private final AtomicLong claimedBytes = new AtomicLong();
  private final AtomicLong unmeasuredBytes = new AtomicLong();
  private final AtomicLong unflushedBytes = new AtomicLong();
  private final AtomicLong unflushedInodeCount = new AtomicLong();
  private volatile long usableBytes = Long.MAX_VALUE;
  private volatile long usableInodeCount = Long.MAX_VALUE;
  private volatile long capacityBytes;

  public DiskSpace(Path dataDirectory, long reservedBytes) throws IOException {
    this(() -> FileSystemUsage.measurePath(dataDirectory), reservedBytes);
  }

  DiskSpace(UsageSource source, long reservedBytes) throws IOException {
    this.source = source;
    this.reservedInodeCount =
        Math.min(
            reservedBytes / RESERVED_BYTES_PER_INODE, source.measureUsage().totalInodeCount() / 16);
    this.reservedBytes = reservedBytes;
    groupSpace = new GroupSpace(this, MemoryBudget.PROCESS, reservedBytes);
    refresh();
  }

  public GroupSpace getGroupSpace() {
    return groupSpace;
  }

  /** Measures the free space. If that fails, the last value stands. */
  public void refresh() {
    unmeasuredBytes.set(0);
    boolean couldReplicate = hasSpace(SpacePriority.REPLICATION);
    try {
      FileSystemUsage usage = source.measureUsage();
      usableBytes = usage.usableBytes();
      capacityBytes = usage.totalBytes();
      usableInodeCount = usage.totalInodeCount() > 0 ? usage.usableInodeCount() : Long.MAX_VALUE;
    } catch (IOException e) {
      LOG.warn("Cannot measure free space: {}", e.toString());
    }
    if (couldReplicate && !hasSpace(SpacePriority.REPLICATION)) {
      LOG.warn(
          "Only {} bytes of disk space are free, and {} inodes; this member stores no new content until {} and {} are",
          usableBytes,
          usableInodeCount,
          getFloorBytes(SpacePriority.REPLICATION),
          getFloorInodeCount(SpacePriority.REPLICATION));
    }
  }

  /** Returns whether the latest measurement leaves any space to {@code priority}. */
  public boolean hasSpace(SpacePriority priority) {
    return getAvailableBytes(priority) >= 0;
  }

  /** Returns whether {@code byteCount} bytes fit that are about to be written. */
  public boolean hasSpace(SpacePriority priority, long byteCount) {
    expectBytes(byteCount);
    return getAvailableBytes(priority) >= byteCount;
  }

  /** Like {@link #hasSpace(SpacePriority, long)}, for a decision that is not retried. */
  public boolean measureSpace(SpacePriority priority, long byteCount) {
    refresh();
    return getAvailableBytes(priority) >= byteCount;
  }

  /** Like {@link #hasSpace(SpacePriority, long)}, but throws. */
  public void checkSpace(SpacePriority priority, long byteCount) throws IOException {
    if (!hasSpace(priority, byteCount)) {
      throw new IOException(
          "only %d bytes of disk space are free, and %d inodes; %d bytes do not fit above the %d that storage.reservedSpace keeps"
              .formatted(usableBytes, usableInodeCount, byteCount, getFloorBytes(priority)));
    }
  }

  /** Reserves {@code byteCount} bytes if they fit beside the other reservations. */
  public Optional<Reservation> tryReserve(SpacePriority priority, long byteCount) {
    refresh();
    return tryReserveWithin(byteCount, getAvailableBytes(priority) - byteCount);
  }

  /**
   * Reserves {@code byteCount} bytes unless the other reservations exceed {@code maxClaimedBytes}.
   */
  Optional<Reservation> tryReserveWithin(long byteCount, long maxClaimedBytes) {
    long previousBytes =
        claimedBytes.getAndUpdate(bytes -> bytes > maxClaimedBytes ? bytes : bytes + byteCount);
    return previousBytes > maxClaimedBytes
        ? Optional.empty()
        : Optional.of(() -> claimedBytes.addAndGet(-byteCount));
  }

  /** Blocks until {@code priority} has space. To the group, that is a stalled disk. */
  public void awaitSpace(SpacePriority priority) {
    while (!hasSpace(priority)) {
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      refresh();
    }
  }

  /** Returns the bytes above the reserve and the pending flushes, or 0 if inodes are exhausted. */
  public long getFreeBytes() {
    return Math.max(0, getAvailableBytes(SpacePriority.CONTENT) + 1);
  }

  /** Returns the number of small replicas that the inodes above the reserve suffice for. */
  public long getFreeReplicaCount() {
    return Math.max(0, usableInodeCount - reservedInodeCount - unflushedInodeCount.get())
        / INODES_PER_SMALL_REPLICA;
  }

  /** Measures whether small replicas fit whose content has {@code byteCount} bytes in all. */
  public boolean hasSpaceForReplicas(int replicaCount, long byteCount) {
    return measureSpace(
            SpacePriority.CONTENT,
            byteCount + replicaCount * INODES_PER_SMALL_REPLICA * BLOCK_BYTES)
        && replicaCount <= getFreeReplicaCount();
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  /** Records what applied changes have yet to allocate. Negative arguments release space. */
  void addUnflushedUsage(long byteCount, long inodeCount) {
    unflushedBytes.addAndGet(byteCount);
    unflushedInodeCount.addAndGet(inodeCount);
  }

  /**
   * Returns whether pending flushes hold more space than is left. Their size is an estimate, which
   * a checkpoint should replace with a measurement before it causes a refusal.
   */
  public boolean needsCheckpoint() {
    return unflushedBytes.get() > getFreeBytes()
        || unflushedInodeCount.get() / INODES_PER_SMALL_REPLICA > getFreeReplicaCount();
  }

  /**
   * Announces a write. A disk can fill between two periodic refreshes, so the byte count triggers
   * one too.
   */
  public void expectBytes(long byteCount) {
    if (unmeasuredBytes.addAndGet(byteCount) > MAX_UNMEASURED_BYTES) {
      refresh();
    }
  }

  /** Negative if the free bytes or inodes are below the floor of {@code priority}. */
  long getAvailableBytes(SpacePriority priority) {
    long availableBytes = usableBytes - getFloorBytes(priority);
    return usableInodeCount < getFloorInodeCount(priority)
        ? Math.min(availableBytes, -1)
        : availableBytes;
  }

  private long getFloorBytes(SpacePriority priority) {
    long criticalBytes = Math.min(reservedBytes / 2, MAX_CRITICAL_BYTES);
    return switch (priority) {
      // A member with exactly its reserve is full.
      case CONTENT -> reservedBytes + unflushedBytes.get() + 1;
      case REPLICATION -> criticalBytes;
      case FLUSH -> criticalBytes / 4;
      case LAST_RESORT -> 0;
    };
  }

  private long getFloorInodeCount(SpacePriority priority) {
    return switch (priority) {
      case CONTENT -> reservedInodeCount + unflushedInodeCount.get() + INODES_PER_SMALL_REPLICA;
      case REPLICATION -> reservedInodeCount / 2;
      case FLUSH -> reservedInodeCount / 8;
      case LAST_RESORT -> reservedInodeCount / 32;
    };
  }

  /** Unlike {@link #getAvailableBytes}, ignores inodes, which the log does not need. */
  long getUsableBytes() {
    return usableBytes;
  }
}
