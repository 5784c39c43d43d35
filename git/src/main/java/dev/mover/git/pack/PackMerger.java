package dev.mover.git.pack;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;

/**
 * Concatenates packs without inflating anything and without dropping any object.
 *
 * <p>Completing a thin pack duplicates its bases as whole objects. The merger keeps the first
 * occurrence of each object, which joins the delta chains of successive pushes, unless the joined
 * chain would be too deep: then it keeps the whole duplicate instead.
 */
public final class PackMerger {
  private static final int MAX_JOINED_DEPTH = 50;
  private static final int NO_BASE = -1;

  private final PackSelection selection;
  private final ByteCursor dataCursor = new ByteCursor();
  private final ByteCursor indexCursor = new ByteCursor();

  private PackMerger(PackSelection selection) {
    this.selection = selection;
  }

  /**
   * Merges {@code packs}, oldest first, and returns the number of distinct objects. It reserves no
   * memory, so that a flush never waits for any.
   */
  public static int mergePacks(List<Pack> packs, OutputStream data, OutputStream gitIndex)
      throws IOException {
    try (ObjectReader reader = new ObjectReader(packs, List.of())) {
      PackSelection selection = new PackSelection(reader);
      PackMerger merger = new PackMerger(selection);
      for (Pack pack : packs) {
        merger.addPack(pack);
      }
      PackWriter.writeWithIndex(reader, selection, data, gitIndex);
      return selection.getEntries().size();
    }
  }

  private void addPack(Pack pack) throws IOException {
    Pack.ReverseIndex order = pack.getReverseIndex();
    int[] baseRanks = readBaseRanks(pack, order);
    int[] chainHeights = new int[baseRanks.length];
    PackSelection.Entry[] entries = new PackSelection.Entry[baseRanks.length];
    for (long depthAndRank : sortByDepth(baseRanks, chainHeights)) {
      int rank = (int) depthAndRank;
      boolean whole = baseRanks[rank] == NO_BASE;
      ObjectId id = pack.getId(order.getPosition(rank), indexCursor);
      PackSelection.Entry entry = selection.findEntry(id);
      if (entry == null) {
        entry = new PackSelection.Entry(id, pack, order.getPosition(rank), order.getOffset(rank));
        entry.deltaDepth = whole ? 0 : entries[baseRanks[rank]].deltaDepth + 1;
        selection.addEntry(entry);
      } else if (whole && entry.deltaDepth + chainHeights[rank] > MAX_JOINED_DEPTH) {
        entry.pack = pack;
        entry.position = order.getPosition(rank);
        entry.sourceOffset = order.getOffset(rank);
        entry.deltaDepth = 0;
      }
      entries[rank] = entry;
    }
  }

  private int[] readBaseRanks(Pack pack, Pack.ReverseIndex order) throws IOException {
    int[] baseRanks = new int[pack.getObjectCount()];
    for (int rank = 0; rank < baseRanks.length; rank++) {
      EntryHeader header = EntryHeader.read(dataCursor, pack.getData(), order.getOffset(rank));
      baseRanks[rank] =
          header.isDelta() ? order.findRank(header.findBaseOffset(pack, indexCursor)) : NO_BASE;
    }
    return baseRanks;
  }

  /**
   * Returns (depth, rank) pairs in ascending order, and sets the height of each whole object: the
   * length of the longest delta chain that is based on it.
   */
  private long[] sortByDepth(int[] baseRanks, int[] chainHeights) throws IOException {
    long[] depthsAndRanks = new long[baseRanks.length];
    for (int rank = 0; rank < baseRanks.length; rank++) {
      int root = rank;
      int depth = 0;
      for (; baseRanks[root] != NO_BASE; root = baseRanks[root]) {
        if (++depth > baseRanks.length) {
          throw dataCursor.createFormatError("delta chain is cyclic");
        }
      }
      chainHeights[root] = Math.max(chainHeights[root], depth);
      depthsAndRanks[rank] = ((long) depth << 32) | rank;
    }
    Arrays.sort(depthsAndRanks);
    return depthsAndRanks;
  }
}
