package dev.mover.storage.spi;

import com.google.protobuf.ByteString;
import dev.mover.protocol.Change;
import dev.mover.runtime.file.FileTree;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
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
public interface CopyStore extends Closeable {
  /** Returns the version and digest after the latest applied change, in constant time. */
  VersionedDigest getVersionedDigest();

  /** Returns the approximate number of bytes that a restore to an empty directory transfers. */
  long getSizeBytes();

  /** Estimates the heap that closing the store would free, apart from unflushed changes. */
  default long getHeapBytes() {
    return 0;
  }

  /**
   * Applies the change whose version is one above the current one; its body may be empty. The
   * result is deterministic and visible to later reads, and need not be durable before {@link
   * #flush}. After a crash, the changes since the flushed version are applied again.
   */
  void apply(Change change, PayloadFiles payloads) throws IOException;

  /**
   * Makes every change applied before the call durable. It never overwrites a value on disk that
   * the replica did not write: it flushes the rest, and {@link #verify} reports the difference.
   */
  void flush() throws IOException;

  /**
   * Reads a client's write to its end and does the validation that needs no lock. Leader only.
   *
   * @throws InvalidRequestException if {@code body} is malformed or past a limit
   */
  PreparedWrite prepareWrite(InputStream body, PayloadFiles payloads) throws IOException;

  /** Overridden if validating or deciding a write can take long, which {@code listener} learns. */
  default PreparedWrite prepareWrite(
      InputStream body, PayloadFiles payloads, ProgressListener listener) throws IOException {
    return prepareWrite(body, payloads);
  }

  /**
   * Decides each write against the current state and the writes before it in the list, and returns
   * one decision for each. Nothing is modified: the decisions may never be committed.
   *
   * @throws RetryableException if a write must be prepared again, or decided alone
   */
  List<WriteDecision> decideWrites(List<PreparedWrite> writes) throws IOException;

  /**
   * Serves a client's read from a state no older than the one at the call.
   *
   * @throws InvalidRequestException if {@code request} is malformed; only before any output
   */
  void read(InputStream request, OutputStream response) throws IOException;

  /** Like {@link #read}, but may use {@code fallback} to finish a response that has started. */
  default void read(InputStream request, OutputStream response, ReadFallback fallback)
      throws IOException {
    read(request, response);
  }

  /** Returns whether {@link #readWithChanges} is supported in the current state of the files. */
  default boolean canReadWithChanges() {
    return false;
  }

  /**
   * Like {@link #read}, but serves the state after the last of {@code changes}, and writes nothing.
   * They are committed and consecutive, and the version before the first has been applied.
   *
   * @throws RetryableException if a later change was applied meanwhile; only before any output
   */
  default void readWithChanges(List<Change> changes, InputStream request, OutputStream response)
      throws IOException {
    throw new UnsupportedOperationException("canReadWithChanges() is false");
  }

  /**
   * Returns whether a {@link #read} may be in progress at {@link #close}, and then finishes on the
   * state that it started with, whatever happens to the directory.
   */
  default boolean keepsReadsAfterClose() {
    return false;
  }

  /**
   * Returns what {@link #read} would write, or empty if that could need the disk, a contended lock
   * or much CPU time, if it would fail, or if the store has not reached {@code minimumVersion}.
   */
  default Optional<ByteString> tryReadFromMemory(long minimumVersion, ByteString request) {
    return Optional.empty();
  }

  /**
   * Returns a version since which the changes up to {@code version} have left cached responses
   * valid. The kind of resource defines which responses that covers. Does not block.
   */
  default long findResponseBaseVersion(long version) {
    return version;
  }

  /**
   * Rewrites in place, durably, the damaged data that {@code peers} can supply, while the store
   * serves requests. A peer may itself be damaged, or at another version. {@link #verify} tells
   * whether damage remains.
   */
  default void patchDamage(List<SnapshotSource> peers) throws IOException {}

  /** Overridden if the overwritten data may be another program's, which {@code target} receives. */
  default void patchDamage(List<SnapshotSource> peers, SavedDataTarget target) throws IOException {
    patchDamage(peers);
  }

  /** Opens the source side of {@link ResourceStore#restore}. Changes may be applied meanwhile. */
  CopySnapshot openSnapshot() throws IOException;

  /**
   * Recomputes the digest from the files on disk, using no cached content, and compares it with the
   * flushed digest.
   *
   * @param checkContent also check stored bytes that the digest does not cover, and read what is
   *     flushed from the device instead of the page cache
   * @throws CorruptCopyException on any difference; the message lists the first few
   */
  void verify(boolean checkContent) throws IOException;

  /**
   * Checks that no applied change has replaced data that the replica did not write. A store that
   * cannot leave such data in place saves it, because the copy may already be sealed. Also checks
   * that the replica holds no data of another program that {@link #verify} does not cover, which
   * only a deletion would lose.
   *
   * @throws CorruptCopyException if there is such data. In a sealed copy this is a divergence; a
   *     current one is intact
   */
  default void verifyOverwrittenData() throws IOException {}

  /**
   * Returns a collision-resistant hash of the refs, after comparing each with the files. Empty if
   * the digest is keyed, so that nobody can choose content that keeps it.
   */
  default ByteString hashRefs() throws IOException {
    return ByteString.EMPTY;
  }

  /**
   * Runs {@code verify(false)} and {@link #verifyOverwrittenData}, and returns {@link #hashRefs},
   * in one pass over the files.
   *
   * @param files the replica's directory, which the store then need not list
   * @param isVerified {@link #verify} has passed since the files were last written
   */
  ByteString verifyOldCopy(FileTree files, boolean isVerified) throws IOException;

  /**
   * Deletes the data that changes up to {@code maxVersion} saved. The caller knows that the copy
   * was not sealed at some time after this replica flushed that version.
   */
  default void discardOverwrittenData(long maxVersion) throws IOException {}

  /**
   * Rewrites a damaged or edited configuration file, after saving it in {@code target}. The caller
   * has just learned that the copy is not sealed.
   */
  default void restoreConfiguration(SavedDataTarget target) throws IOException {}

  /**
   * Checks what checksums cannot show, such as the links between a repository's objects. It costs
   * far more CPU time than {@link #verify}.
   */
  default void verifyStructure() throws IOException {}

  /**
   * Returns empty if stored results prove what {@link #verifyStructure} would find in the flushed
   * files. Otherwise returns an id that only replicas with the same flushed content share.
   */
  Optional<ByteString> findUnwalkedContent() throws IOException;

  /**
   * Runs every check that can find damage. Only this may clear a finding of damage, or show that a
   * replica makes another one dispensable.
   */
  default void verifyInFull() throws IOException {
    verify(true);
    verifyStructure();
  }

  /** Returns whether the next {@link #apply} is expected to wait for an fsync. Does not block. */
  default boolean needsSyncToApply() {
    return false;
  }

  /**
   * Returns whether a crash may have left changes above the flushed version in the files. Until
   * they are applied again, {@link #verify} reports them as differences.
   */
  default boolean needsRedo() {
    return false;
  }

  /**
   * Verifies a store that was just opened, except for what changes above its version were writing
   * at a crash.
   *
   * @param uncommittedChanges changes in this member's log that redo has not applied
   */
  default void verifyBeforeRedo(List<Change> uncommittedChanges) throws IOException {
    verify(false);
  }

  /**
   * Compacts the files if they need it. Calls are serialized with each other.
   *
   * @param pinned a move is copying the replica, so large files should keep their identity
   */
  void runMaintenance(boolean pinned) throws IOException;

  /**
   * Releases memory and file descriptors without flushing. No other call is in progress, except
   * reads that {@link #keepsReadsAfterClose} allows, and reads whose response is about to throw.
   */
  @Override
  void close();
}
