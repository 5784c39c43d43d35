package dev.mover.git.store;

import dev.mover.git.pack.Pack;
import dev.mover.git.pack.io.ByteCursor;
import dev.mover.git.refs.Ref;
import dev.mover.git.refs.RefDigests;
import dev.mover.git.refs.RefFiles;
import dev.mover.git.refs.RefTable;
import dev.mover.protocol.Digest;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.eclipse.jgit.lib.ObjectId;

/**
 * Undoes, in memory, what another program has done to the refs of an old copy. Only their digest is
 * recorded, so each candidate is a guess that the digest confirms.
 *
 * @param state the manifest's HEAD and packs, with the refs that the files have now
 */
record SealedRefSearch(RefFiles files, RepositoryState state, Digest sealedDigest) {
  /** The result shares the pages of the refs of {@code state}. */
  Optional<RefTable> findSealedRefs() throws IOException {
    RefTable refs = state.refState().refs();
    Digest excess = RefDigests.hashHead(state.refState().headTarget()).minus(sealedDigest);
    for (Ref ref : refs) {
      excess = excess.plus(RefDigests.hashRef(ref.getName(), ref.getId()));
    }
    for (Ref ref : refs) {
      if (RefDigests.hashRef(ref.getName(), ref.getId()).equals(excess)) {
        return Optional.of(refs.withValue(ref.getName(), ObjectId.zeroId()));
      }
    }
    List<String> looseNames = files.listLooseRefsByAge();
    Optional<RefTable> result = dropNewestLooseRefs(looseNames, excess);
    return result.isPresent() || looseNames.isEmpty()
        ? result
        : findOverwrittenValue(looseNames.getFirst(), excess);
  }

  /** Covers any number of added refs, and of updates of refs that were packed. */
  private Optional<RefTable> dropNewestLooseRefs(List<String> looseNames, Digest initialExcess)
      throws IOException {
    RefTable refs = state.refState().refs();
    Digest excess = initialExcess;
    for (String name : looseNames) {
      if (excess.equals(Digest.EMPTY)) {
        break;
      }
      ObjectId packedId = files.findPackedValue(name);
      excess =
          excess
              .minus(RefDigests.hashRef(name, refs.getValue(name)))
              .plus(RefDigests.hashRef(name, packedId));
      refs = refs.withValue(name, packedId);
    }
    return excess.equals(Digest.EMPTY) ? Optional.of(refs) : Optional.empty();
  }

  /** Covers updates of one loose ref, whose sealed value is an object of the manifest's packs. */
  private Optional<RefTable> findOverwrittenValue(String name, Digest excess) throws IOException {
    RefTable refs = state.refState().refs();
    Digest sealedHash = RefDigests.hashRef(name, refs.getValue(name)).minus(excess);
    ByteCursor cursor = new ByteCursor();
    for (StoredPack stored : state.packs()) {
      Pack pack = stored.pack();
      for (int position = 0; position < pack.getObjectCount(); position++) {
        ObjectId id = pack.getId(position, cursor);
        if (RefDigests.hashRef(name, id).equals(sealedHash)) {
          return Optional.of(refs.withValue(name, id));
        }
      }
    }
    return Optional.empty();
  }
}
