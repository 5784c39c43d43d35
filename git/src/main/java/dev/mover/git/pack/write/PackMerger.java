package dev.mover.git.pack.write;

import dev.mover.git.pack.EntryHeader;
import dev.mover.git.pack.ObjectLocation;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.Pack;
import dev.mover.git.pack.io.ByteCursor;
import dev.mover.git.pack.object.ObjectIdTable;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.transport.PackedObjectInfo;
import org.jspecify.annotations.Nullable;

/**
 * Concatenates packs without inflating anything and without dropping any object.
 *
 * <p>Completing a thin pack duplicates its bases as whole objects. The merger keeps the first
 * occurrence of each object, which joins the delta chains of successive pushes, unless the joined
 * chain would be too deep: then it keeps the whole duplicate instead.
 */
public final class PackMerger {
  /** The heap that a merge takes for each object of its inputs. */
  public static final int BYTES_PER_OBJECT = 160;

  private static final int MAX_JOINED_DEPTH = 50;
  private static final int NO_BASE = -1;

  /** An object to write. Its inherited offset and checksum are those in the new pack. */
  @SuppressWarnings("serial")
  private static final class Entry extends PackedObjectInfo {
    ObjectLocation location;
    int deltaDepth;

    Entry(AnyObjectId id, ObjectLocation location) {
      super(id);
      this.location = location;
    }
  }

  private final ObjectIdTable<Entry> entriesById = new ObjectIdTable<>();
  private final List<Entry> entries = new ArrayList<>();
  private final ByteCursor dataCursor = new ByteCursor();
  private final ByteCursor indexCursor = new ByteCursor();

  private PackMerger() {}

  /**
   * Merges {@code packs}, oldest first, and returns the number of distinct objects. It reserves no
   * memory, so that a flush never waits for any.
   */
  public static int mergePacks(List<Pack> packs, OutputStream data, OutputStream gitIndex)
      throws IOException {
    try (ObjectReader reader = new ObjectReader(packs, List.of())) {
      PackMerger merger = new PackMerger();
      for (Pack pack : packs) {
        merger.addPack(pack);
      }
      merger.writePack(reader, packs, data, gitIndex);
      return merger.entries.size();
    }
  }

  private void writePack(
      ObjectReader reader, List<Pack> packs, OutputStream data, OutputStream gitIndex)
      throws IOException {
    PackPlan.Builder plan = new PackPlan.Builder(reader, packs, entries.size());
    for (Entry entry : entries) {
      plan.addEntry(entry.location.pack(), entry.location.position());
    }
    PackWriter writer = new PackWriter(reader, plan.build(), true, _ -> false);
    writer.setIndexer(
        new PackWriter.Indexer() {
          @Override
          public @Nullable ObjectLocation findChosenEntry(ObjectId id) {
            Entry entry = entriesById.get(id);
            return entry == null ? null : entry.location;
          }

          @Override
          public void recordEntry(ObjectId id, long offset, int checksum) {
            Entry entry = Objects.requireNonNull(entriesById.get(id));
            entry.setOffset(offset);
            entry.setCRC(checksum);
          }
        });
    PackEncoder.writeGitIndex(
        entries, writer.writePack(data, PackWriter.EntryFallback.NONE), gitIndex);
  }

  private void addPack(Pack pack) throws IOException {
    Pack.ReverseIndex order = pack.getReverseIndex();
    int[] baseRanks = readBaseRanks(pack, order);
    int[] chainHeights = new int[baseRanks.length];
    Entry[] entriesByRank = new Entry[baseRanks.length];
    for (long depthAndRank : sortByDepth(baseRanks, chainHeights)) {
      int rank = (int) depthAndRank;
      boolean whole = baseRanks[rank] == NO_BASE;
      ObjectId id = pack.getId(order.getPosition(rank), indexCursor);
      ObjectLocation location = new ObjectLocation(pack, order.getPosition(rank));
      Entry entry = entriesById.get(id);
      if (entry == null) {
        entry = new Entry(id, location);
        entry.deltaDepth = whole ? 0 : entriesByRank[baseRanks[rank]].deltaDepth + 1;
        entriesById.add(entry);
        entries.add(entry);
      } else if (whole && entry.deltaDepth + chainHeights[rank] > MAX_JOINED_DEPTH) {
        entry.location = location;
        entry.deltaDepth = 0;
      }
      entriesByRank[rank] = entry;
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
