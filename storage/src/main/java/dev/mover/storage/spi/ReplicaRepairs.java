package dev.mover.storage.spi;

import java.io.IOException;
import java.util.List;

/** The part of a {@link CopyStore} that corrects its files while it serves requests. */
public interface ReplicaRepairs {
  /**
   * Rewrites in place, durably, the damaged data that {@code peers} can supply, while the store
   * serves requests. A peer may itself be damaged, or at another version. {@link CopyStore#verify}
   * tells whether damage remains.
   *
   * @param target receives the overwritten data, if that may be another program's
   */
  void patchDamage(List<SnapshotSource> peers, SavedDataTarget target) throws IOException;

  /**
   * Deletes the data that changes up to {@code maxVersion} saved. The caller knows that the copy
   * was not sealed at some time after this replica flushed that version.
   */
  void discardOverwrittenData(long maxVersion) throws IOException;

  /**
   * Rewrites a damaged or edited configuration file, after saving it in {@code target}. The caller
   * has just learned that the copy is not sealed.
   */
  void repairConfiguration(SavedDataTarget target) throws IOException;

  /**
   * Replaces the files that {@link #patchDamage} cannot repair with new ones, built from what this
   * replica and {@code peers} have intact. It is the last resort if no member is intact.
   *
   * @param target receives the replaced files
   * @throws CorruptCopyException if the result would lack data; nothing is then replaced
   */
  void reconstructFiles(List<SnapshotSource> peers, SavedDataTarget target) throws IOException;
}
