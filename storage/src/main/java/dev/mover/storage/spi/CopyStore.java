package dev.mover.storage.spi;

import dev.mover.protocol.Change;
import java.io.Closeable;
import java.io.IOException;
import java.util.Optional;

/**
 * One open replica. It knows nothing of copy states, epochs, fencing or replication.
 *
 * <p>Threading: calls to {@link #apply} are serialized with each other and with a write batch, and
 * calls to {@link #flush} with each other. Everything else runs concurrently, and must not hold up
 * {@code apply} for a time that depends on the size of the replica.
 *
 * <p>Any method throws {@link CorruptCopyException} if the files differ from what was written.
 */
public interface CopyStore extends ClientAccess, ReplicaChecks, ReplicaRepairs, Closeable {
  /** Returns the version and digest after the latest applied change, in constant time. */
  VersionedDigest getVersionedDigest();

  /** Returns the approximate number of bytes that a restore to an empty directory transfers. */
  long getSizeBytes();

  /** Returns the logical size of a volume, or 0 for another kind. */
  long getVolumeSizeBytes();

  /** Estimates the heap that closing the store would free, apart from unflushed changes. */
  long getHeapBytes();

  /**
   * Applies the change whose version is one above the current one; its body may be empty. The
   * result is deterministic and visible to later reads, and need not be durable before {@link
   * #flush}. After a crash, the changes since the flushed version are applied again. It needs no
   * disk space, apart from the links to its payloads.
   *
   * @throws InsufficientSpaceException with no effect, if earlier changes that cannot be written
   *     hold the memory
   */
  void apply(Change change, PayloadFiles payloads) throws IOException;

  /** Precedes the first {@link #apply}. A store that writes only in {@link #flush} ignores it. */
  default void setWriteBackGate(WriteBackGate newGate) {}

  /**
   * Makes every change applied before the call durable. It never overwrites a value on disk that
   * the replica did not write: it flushes the rest, and {@link #verify} reports the difference.
   */
  void flush() throws IOException;

  /** Returns empty if the files can be verified as an old copy only after a {@link #flush}. */
  Optional<WriteBuffer> findWriteBuffer();

  /** Opens the source side of {@link ResourceStore#restore}. Changes may be applied meanwhile. */
  CopySnapshot openSnapshot() throws IOException;

  /** Returns whether the next {@link #apply} is expected to wait for the disk. Does not block. */
  boolean needsSyncToApply();

  /**
   * Returns whether a crash may have left changes above the flushed version in the files. Until
   * they are applied again, {@link #verify} reports them as differences.
   */
  boolean needsRedo();

  /**
   * Compacts the files if they need it. Calls are serialized with each other.
   *
   * @param pinned a move is copying the replica, so large files should keep their identity
   */
  void runMaintenance(boolean pinned) throws IOException;

  /** Returns whether {@link #runMaintenance} has work that no flush has caused. Does not block. */
  default boolean needsMaintenance() {
    return false;
  }

  /** Returns whether {@link #runMaintenance} has yet to delete files that a repack replaced. */
  default boolean hasReplacedFiles() {
    return false;
  }

  /** Returns the version of the latest repack, or 0 while {@link #hasReplacedFiles}. */
  default long getRepackedVersion() {
    return 0;
  }

  /**
   * Releases memory and file descriptors without flushing. No other call is in progress, except
   * reads that {@link #keepsReadsAfterClose} allows, and reads whose response is about to throw.
   */
  @Override
  void close();
}
