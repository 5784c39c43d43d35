package dev.mover.storage.replica;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.runtime.file.FileSystemUsage;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.storage.spi.InsufficientSpaceException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The free space of the data directory, of which a reserve is kept for the log and for flushes. As
 * the space shrinks, the node does less, so that no write fails with ENOSPC and halts it.
 *
 * <pre>
 * below the reserve              new content and inbound moves are refused
 * below half (256 MiB at most)   critical: a follower lags if the others can commit
 * below a quarter of that        replica writes and checkpoints wait
 * </pre>
 *
 * <p>For the first level, the space that pending flushes will allocate counts as used. {@link
 * WriteCharges} bounds what the writes in flight take below it.
 *
 * <p>Inodes have the same three levels. Their reserve is one for each 16 KiB of reserved space, and
 * at most a sixteenth of all.
 */
public final class DiskSpace {
  private static final Logger LOG = LoggerFactory.getLogger(DiskSpace.class);
  private static final long MAX_CRITICAL_BYTES = 256L << 20;
  private static final long MAX_UNMEASURED_BYTES = 128 << 10;
  private static final long MAX_SMALL_ENTRY_BYTES = 128 << 10;
  private static final long MIN_BYTES_AFTER_ENTRY = 1 << 20;
  private static final long MAX_SMALL_SAVED_BYTES = 1 << 20;
  private static final long RESERVED_BYTES_PER_INODE = 16 << 10;
  private static final long BLOCK_BYTES = 4 << 10;
  private static final long SCARCE_RESERVE_FACTOR = 4;
  static final long INODES_PER_SMALL_REPLICA = 14;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** Measures the file system. */
  @FunctionalInterface
  interface UsageSource {
    FileSystemUsage measureUsage() throws IOException;
  }

  private final UsageSource source;
  private final long reservedInodeCount;
  private final long reservedBytes;
  private final long criticalBytes;
  private final WriteCharges writeCharges;
  private final AtomicLong unmeasuredBytes = new AtomicLong();
  private final AtomicLong unflushedBytes = new AtomicLong();
  private final AtomicLong unflushedInodeCount = new AtomicLong();
  private volatile long usableBytes = Long.MAX_VALUE;
  private volatile long usableInodeCount = Long.MAX_VALUE;
  private volatile long capacityBytes;
  private volatile boolean isMajorityFull;

  public DiskSpace(Path dataDirectory, long reservedBytes) throws IOException {
    this(() -> FileSystemUsage.measurePath(dataDirectory), reservedBytes);
  }

  DiskSpace(UsageSource source, long reservedBytes) throws IOException {
    this.source = source;
    this.reservedInodeCount =
        Math.min(
            reservedBytes / RESERVED_BYTES_PER_INODE, source.measureUsage().totalInodeCount() / 16);
    this.reservedBytes = reservedBytes;
    this.criticalBytes = Math.min(reservedBytes / 2, MAX_CRITICAL_BYTES);
    this.writeCharges = new WriteCharges(MemoryBudget.PROCESS, reservedBytes);
    refresh();
  }

  /** Measures the free space. If that fails, the last value stands. */
  public void refresh() {
    unmeasuredBytes.set(0);
    boolean wasCritical = isCritical();
    try {
      FileSystemUsage usage = source.measureUsage();
      usableBytes = usage.usableBytes();
      capacityBytes = usage.totalBytes();
      usableInodeCount = usage.totalInodeCount() > 0 ? usage.usableInodeCount() : Long.MAX_VALUE;
    } catch (IOException e) {
      LOG.warn("Cannot measure free space: {}", e.toString());
    }
    if (isCritical() && !wasCritical) {
      LOG.warn(
          "Only {} bytes of disk space are free, and {} inodes; this member stores no new content until {} and {} are",
          usableBytes,
          usableInodeCount,
          criticalBytes,
          reservedInodeCount / 2);
    }
  }

  /** Returns the bytes above the reserve and the pending flushes, or 0 if inodes are exhausted. */
  public long getFreeBytes() {
    return getFreeReplicaCount() == 0
        ? 0
        : Math.max(0, usableBytes - reservedBytes - unflushedBytes.get());
  }

  /** Returns the number of small replicas that the inodes above the reserve suffice for. */
  public long getFreeReplicaCount() {
    return Math.max(0, usableInodeCount - reservedInodeCount - unflushedInodeCount.get())
        / INODES_PER_SMALL_REPLICA;
  }

  /** See {@link FlushReservation}. Negative arguments release space. */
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

  /** Measures now, for a decision that is not retried. */
  public boolean hasSpaceFor(long byteCount) {
    refresh();
    return byteCount < getFreeBytes();
  }

  /** Like {@link #hasSpaceFor}, for small replicas whose content has {@code byteCount} in all. */
  public boolean hasSpaceForReplicas(int replicaCount, long byteCount) {
    return hasSpaceFor(byteCount + replicaCount * INODES_PER_SMALL_REPLICA * BLOCK_BYTES)
        && replicaCount <= getFreeReplicaCount();
  }

  /** Returns whether this member, as the leader, may accept new content. */
  public boolean acceptsContent() {
    return getFreeBytes() > 0 && !isMajorityFull;
  }

  /** See {@link WriteCharges#tryChargeWrite}. */
  public boolean tryChargeWrite(long bodyBytes) {
    return writeCharges.tryChargeWrite(
        bodyBytes, usableBytes - reservedBytes - unflushedBytes.get());
  }

  /**
   * Sets the followers' space that this member assumes as a new leader, until they report. If its
   * own is scarce, its predecessor has probably handed over for lack of space.
   */
  public void resetFollowerSpace() {
    if (getFreeBytes() / SCARCE_RESERVE_FACTOR < reservedBytes) {
      writeCharges.setFollowerSpace(0, writeCharges.getTotalReleasedBytes());
    } else {
      writeCharges.clearFollowerSpace();
    }
  }

  public WriteCharges getWriteCharges() {
    return writeCharges;
  }

  public void setMajorityFull(boolean isFull) {
    isMajorityFull = isFull;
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

  public boolean isCritical() {
    return usableBytes < criticalBytes || usableInodeCount < reservedInodeCount / 2;
  }

  /**
   * Returns whether this member, as a follower, may append an entry with content. While a majority
   * is full, the leader proposes only trims, but those and the entries in its log block every later
   * entry until a follower with critical space appends them. A small one needs no more space than a
   * deletion, and a larger one must leave space for deletions.
   */
  public boolean acceptsEntry(long sizeBytes) {
    boolean fits =
        sizeBytes <= MAX_SMALL_ENTRY_BYTES
            || usableBytes - sizeBytes >= Math.min(criticalBytes / 4, MIN_BYTES_AFTER_ENTRY);
    return !isCritical() || (isMajorityFull && fits);
  }

  /**
   * Throws if storing {@code byteCount} bytes from another member would make the space critical.
   */
  public void checkSpaceForReplication(long byteCount) throws IOException {
    expectBytes(byteCount);
    if (isCritical() || usableBytes - byteCount < criticalBytes) {
      throw new IOException(
          "only "
              + usableBytes
              + " bytes of disk space are free, and "
              + usableInodeCount
              + " inodes");
    }
  }

  /**
   * Throws unless a repair may save {@code byteCount} bytes, which are never deleted. They must fit
   * above the reserve, except for a few chunks, which must not make the space critical.
   */
  void checkSpaceForSavedData(long byteCount) throws InsufficientSpaceException {
    expectBytes(byteCount);
    boolean fits =
        byteCount <= MAX_SMALL_SAVED_BYTES
            ? !isCritical() && usableBytes - byteCount >= criticalBytes
            : hasSpaceFor(byteCount);
    if (!fits) {
      throw new InsufficientSpaceException(
          "saving its unexpected data needs %d bytes above storage.reservedSpace, but %d are free"
              .formatted(byteCount, getFreeBytes()));
    }
  }

  /** Returns whether a replica may write to its files. */
  public boolean isWritable() {
    return usableBytes >= criticalBytes / 4 && usableInodeCount >= reservedInodeCount / 8;
  }

  /**
   * Returns whether a replica that is not {@linkplain #isWritable writable} may create the empty
   * files, directories and links that a read needs.
   */
  boolean hasSpaceForMetadata(long byteCount) {
    expectBytes(Math.max(byteCount, RESERVED_BYTES_PER_INODE));
    return usableBytes >= byteCount && usableInodeCount >= reservedInodeCount / 32;
  }

  /** Blocks while a write could fail for lack of space. To the group, that is a stalled disk. */
  public void awaitWritable() {
    while (!isWritable()) {
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      refresh();
    }
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }
}
