package dev.mover.git.pack;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * Exactly the objects that are reachable from one commit. A repository's largest pack caches one,
 * so it outlasts the merges of newer packs. It is never modified.
 *
 * @param packs the repository's packs in lookup order, up to the largest
 * @param positions the reachable objects of each of {@code packs}
 * @param otherIds the reachable objects of newer packs
 */
public record ReachabilityBitmap(
    ObjectId tip, List<Pack> packs, List<BitSet> positions, List<ObjectId> otherIds) {
  /** A smaller history is walked in a few milliseconds. */
  private static final int MIN_PACK_OBJECT_COUNT = 1024;

  private static final int BYTES_PER_ID = 40;

  /** Returns the cached bitmap, unless a merge may have changed where its objects are found. */
  public static @Nullable ReachabilityBitmap findCached(ObjectReader reader) {
    List<Pack> packs = selectPacks(reader);
    ReachabilityBitmap bitmap = packs.isEmpty() ? null : packs.getLast().findBitmap();
    return bitmap != null && bitmap.packs.equals(packs) ? bitmap : null;
  }

  /** Returns the {@link #packs} of a new bitmap, or none if the repository needs no bitmap. */
  public static List<Pack> selectPacks(ObjectReader reader) {
    List<Pack> packs = reader.getPacks();
    return packs.stream()
        .filter(pack -> pack.getObjectCount() >= MIN_PACK_OBJECT_COUNT)
        .max(Comparator.comparingInt(Pack::getObjectCount))
        .map(largest -> List.copyOf(packs.subList(0, packs.indexOf(largest) + 1)))
        .orElse(List.of());
  }

  long getHeapBytes() {
    return positions.stream().mapToLong(BitSet::size).sum() / Byte.SIZE
        + (long) otherIds.size() * BYTES_PER_ID;
  }
}
