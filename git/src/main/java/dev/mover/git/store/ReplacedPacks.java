package dev.mover.git.store;

import com.google.common.collect.Lists;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.Pack;
import dev.mover.git.proto.PackRecord;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.storage.spi.CorruptCopyException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The packs that a repack has replaced. No reader sees them. A member keeps them until it has read
 * back their replacement from its own disk and walked it.
 */
record ReplacedPacks(RepositoryFiles files, List<PackRecord> records) {
  /** Throws, and deletes nothing, if {@code view} lacks an object that the reflog keeps. */
  void deleteFiles(AppliedState.View view) throws IOException {
    PackDirectory directory = files.getPacks();
    List<StoredPack> packs = Lists.transform(records, directory::openPack);
    RepositoryState state = view.state();
    List<Pack> allPacks = new ArrayList<>(view.reader().getPacks());
    for (StoredPack pack : packs) {
      try {
        directory.verifySizes(List.of(pack));
        allPacks.add(pack.pack());
      } catch (CorruptCopyException _) {
        // A crash interrupted its deletion.
      }
    }
    try (ObjectReader allObjects = new ObjectReader(allPacks, state.memoryPacks())) {
      ReflogRoots.verifyRoots(
          state.refState().reflog(),
          state.repacks().getKeptReflogPosition(),
          view.reader(),
          allObjects);
      // Stock git's copies and indexes would keep pruned objects, and make the next move diverge.
      ForeignFiles.list(files.getDirectory()).selectRedundant(allObjects).deleteObjects();
    }
    for (StoredPack pack : packs) {
      directory.deletePack(pack);
    }
    DurableFiles.syncDirectory(directory.getDirectory());
  }
}
