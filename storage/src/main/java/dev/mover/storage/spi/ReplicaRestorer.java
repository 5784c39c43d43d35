package dev.mover.storage.spi;

import com.google.protobuf.ByteString;
import dev.mover.protocol.Change;
import dev.mover.protocol.ResourceSpec;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of a {@link ResourceStore} that makes a closed replica equal to a snapshot. */
public interface ReplicaRestorer {
  /**
   * Makes {@code directory} an exact replica of {@code source} at some version no lower than the
   * snapshot's. Moves, catch-up and repair all use it.
   *
   * <p>The result is durable and was verified from disk. The directory may be absent, or hold an
   * older replica or an interrupted restore; the cost is then proportional to the difference. A
   * crash leaves the old replica, the new one, or a directory that {@link ResourceStore#open}
   * reports as empty. An older replica first undergoes {@link #saveForeignData}.
   *
   * @param recheckExisting the directory may be damaged, so checksum its data before reusing it.
   *     The source may have the same damage, so check the structure of the result too
   * @throws CorruptCopyException if the source's data fails verification
   */
  CopyStore restore(
      Path directory, ResourceSpec spec, SnapshotSource source, boolean recheckExisting)
      throws IOException;

  /**
   * Like {@link #restore} to an absent directory, but syncs nothing and leaves the replica closed.
   * A crash may leave any part of the files, so the caller renames {@code directory} to a replica's
   * path only after it has synced them.
   */
  UnsyncedReplica writeReplica(Path directory, ResourceSpec spec, SnapshotSource source)
      throws IOException;

  /**
   * Like {@link #restore} of a directory that is not damaged. A format that overwrites the older
   * replica before the source has sent everything keeps it for {@link #rollBackRestore}, as long as
   * {@code spaceCheck} passes.
   */
  CopyStore restoreReversibly(
      Path directory,
      ResourceSpec spec,
      SnapshotSource source,
      SavedDataTarget.SpaceCheck spaceCheck)
      throws IOException;

  /**
   * Undoes an interrupted {@link #restoreReversibly}, if the older replica had {@code
   * minimumVersion} or a later one. Otherwise does nothing.
   */
  void rollBackRestore(Path directory, ResourceSpec spec, long minimumVersion) throws IOException;

  /**
   * Saves what another program has written to the closed replica in {@code directory}, which is
   * about to be replaced. See {@link SavedReplicas}.
   */
  void saveForeignData(Path directory, ResourceSpec spec) throws IOException;

  /**
   * Durably copies the unexpected data that a restore of the closed replica in {@code directory}
   * would overwrite in place.
   *
   * @param isCorrupt otherwise a restore that trusts the files overwrites only outdated data
   * @param uncommittedChanges as in {@link CopyStore#verifyBeforeRedo}
   * @param source the source of the restore, if known. Data that it has too is not unexpected
   * @throws InsufficientSpaceException if the data does not fit, and then copies none
   */
  void saveModifiedData(
      Path directory,
      ResourceSpec spec,
      boolean isCorrupt,
      List<Change> uncommittedChanges,
      @Nullable SnapshotSource source,
      SavedDataTarget target)
      throws IOException;

  /** Returns the size of a replica of {@code source}, or 0 if the format cannot ask for it. */
  long fetchSizeBytes(SnapshotSource source) throws IOException;

  /**
   * Brings the intact, older replica in {@code baseDirectory} to the version of the one in {@code
   * damagedDirectory}, from which it takes only what differs. Both are closed, and the damaged one
   * is not modified. The result is durable and has that replica's digest.
   *
   * @throws CorruptCopyException if data that the older replica lacks is damaged
   */
  void rebaseReplica(Path damagedDirectory, Path baseDirectory, ResourceSpec spec)
      throws IOException;

  /**
   * Answers the request of a {@link SnapshotSource.Piece} that a restore has written to {@code
   * directory}. The restore may be running, and nothing is verified.
   */
  void readStoredPiece(Path directory, ResourceSpec spec, ByteString request, OutputStream response)
      throws IOException;
}
