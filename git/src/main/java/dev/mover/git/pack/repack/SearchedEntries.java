package dev.mover.git.pack.repack;

import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_OFS_DELTA;

import dev.mover.git.pack.EntryHeader;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.Pack;
import dev.mover.git.pack.io.ByteCursor;
import java.io.IOException;
import java.util.BitSet;
import java.util.IdentityHashMap;

/**
 * Tells the entries whose deltas a search over many objects has chosen from those of small pushes.
 * Such a search, git's or a repack's, writes all commits first, and a merge keeps the order of its
 * inputs. So each commit that follows another kind of object starts the entries of one push. Not
 * thread-safe.
 */
final class SearchedEntries {
  /** Searching fewer objects again takes about a second. */
  private static final int MIN_PUSH_OBJECT_COUNT = 10_000;

  private final ObjectReader reader;
  private final IdentityHashMap<Pack, BitSet> ranksByPack = new IdentityHashMap<>();

  SearchedEntries(ObjectReader reader) {
    this.reader = reader;
  }

  boolean containsEntry(Pack pack, long offset) throws IOException {
    if (pack.getObjectCount() < MIN_PUSH_OBJECT_COUNT) {
      return false;
    }
    Pack.ReverseIndex order = reader.getReverseIndex(pack);
    BitSet ranks = ranksByPack.get(pack);
    if (ranks == null) {
      ranks = findSearchedRanks(pack, order);
      ranksByPack.put(pack, ranks);
    }
    return ranks.get(order.findRank(offset));
  }

  private static BitSet findSearchedRanks(Pack pack, Pack.ReverseIndex order) throws IOException {
    BitSet commitRanks = new BitSet();
    ByteCursor cursor = new ByteCursor();
    for (int rank = 0; rank < pack.getObjectCount(); rank++) {
      EntryHeader header = EntryHeader.read(cursor, pack.getData(), order.getOffset(rank));
      if (header.type() == OBJ_COMMIT
          || (header.type() == OBJ_OFS_DELTA
              && commitRanks.get(order.findRankBefore(rank, header.baseOffset())))) {
        commitRanks.set(rank);
      }
    }
    BitSet searchedRanks = new BitSet();
    for (int start = 0, end; start < pack.getObjectCount(); start = end) {
      end = commitRanks.nextSetBit(commitRanks.nextClearBit(start));
      end = end < 0 ? pack.getObjectCount() : end;
      searchedRanks.set(start, end, end - start >= MIN_PUSH_OBJECT_COUNT);
    }
    return searchedRanks;
  }
}
