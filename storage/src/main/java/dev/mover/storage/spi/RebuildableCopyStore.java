package dev.mover.storage.spi;

import java.io.IOException;
import java.util.List;

/** A store whose files can have damage that no patch repairs, although their data exists. */
public interface RebuildableCopyStore extends CopyStore {
  /**
   * Replaces the files that {@link #patchDamage} cannot repair with new ones, built from what this
   * replica and {@code peers} have intact. It is the last resort if no member is intact.
   *
   * @param target receives the replaced files
   * @throws CorruptCopyException if the result would lack data; nothing is then replaced
   */
  void rebuildDamagedFiles(List<SnapshotSource> peers, SavedDataTarget target) throws IOException;
}
