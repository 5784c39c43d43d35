package dev.mover.git.pack.write;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.ImmutableLongArray;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.Pack;
import dev.mover.git.pack.io.ByteCursor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;

/**
 * The stored entries that a new pack consists of, numbered in source order. They are kept as runs
 * of consecutive ranks, so a full clone needs a few bytes however long its client takes. Immutable.
 */
public final class PackPlan {
  private static final int BYTES_PER_RUN = Long.BYTES + Integer.BYTES;

  /** Collects distinct entries in any order. */
  static final class Builder {
    private final ObjectReader reader;
    private final List<Pack> packs;
    private final IdentityHashMap<Pack, Integer> packIndexes = new IdentityHashMap<>(4);
    private final ByteCursor indexCursor = new ByteCursor();
    private final long[] keys;
    private int entryCount;
    private long storedBytes;

    /** Expects exactly {@code objectCount} entries, all of them in {@code sourcePacks}. */
    Builder(ObjectReader reader, List<Pack> sourcePacks, int objectCount) {
      this.reader = reader;
      packs = new ArrayList<>(sourcePacks);
      // Members with equal packs must send equal bytes. Packs in memory are created in log order.
      packs.sort(
          Comparator.comparing(
                  (Pack pack) -> reader.getPacks().indexOf(pack), Integer::compareUnsigned)
              .thenComparingLong(pack -> pack.getData().getId()));
      packs.forEach(pack -> packIndexes.put(pack, packIndexes.size()));
      keys = new long[objectCount];
    }

    void addEntry(Pack pack, int position) throws IOException {
      Pack.ReverseIndex order = reader.getReverseIndex(pack);
      int rank = order.findRank(pack.getOffset(position, indexCursor));
      if (order.getPosition(rank) != position) {
        throw pack.getIndex().createFormatError("two objects have one offset");
      }
      storedBytes += order.getOffset(rank + 1) - order.getOffset(rank);
      keys[entryCount++] = encodeKey(Objects.requireNonNull(packIndexes.get(pack)), rank);
    }

    void addEntries(Pack pack, BitSet positions) throws IOException {
      Pack.ReverseIndex order = reader.getReverseIndex(pack);
      int packIndex = Objects.requireNonNull(packIndexes.get(pack));
      for (int rank = 0; rank < pack.getObjectCount(); rank++) {
        if (positions.get(order.getPosition(rank))) {
          storedBytes += order.getOffset(rank + 1) - order.getOffset(rank);
          keys[entryCount++] = encodeKey(packIndex, rank);
        }
      }
    }

    PackPlan build() {
      Arrays.sort(keys);
      return new PackPlan(this);
    }
  }

  private final List<Pack> packs;
  private final IdentityHashMap<Pack, Integer> packIndexes;

  /** The first key of each run. A key has an index into {@link #packs} and a rank in that pack. */
  private final long[] runKeys;

  /** The index of the first entry of each run, and then the number of entries. */
  private final int[] runIndexes;

  private final long storedBytes;

  private PackPlan(Builder builder) {
    packs = builder.packs;
    packIndexes = builder.packIndexes;
    ImmutableLongArray.Builder keys = ImmutableLongArray.builder();
    ImmutableIntArray.Builder indexes = ImmutableIntArray.builder();
    long previousKey = -2;
    for (int index = 0; index < builder.keys.length; index++) {
      long key = builder.keys[index];
      if (key != previousKey + 1) {
        keys.add(key);
        indexes.add(index);
      }
      previousKey = key;
    }
    runKeys = keys.build().toArray();
    runIndexes = indexes.add(builder.keys.length).build().toArray();
    storedBytes = builder.storedBytes;
  }

  public int getObjectCount() {
    return runIndexes[runKeys.length];
  }

  /** Returns the size of the entries as they are stored. */
  public long getStoredBytes() {
    return storedBytes;
  }

  /** Returns the heap that this plan and a {@link PackWriter} without offset deltas take. */
  public long getHeapBytes() {
    return (long) runKeys.length * BYTES_PER_RUN
        + getObjectCount() / Byte.SIZE
        + DeltaRebaser.getHeapBytes(getObjectCount());
  }

  Pack getPack(int index) {
    return packs.get(getPackIndex(index));
  }

  int getPackIndex(int index) {
    return (int) (runKeys[findRun(index)] >>> Integer.SIZE);
  }

  int getRank(int index) {
    int run = findRun(index);
    return (int) runKeys[run] + index - runIndexes[run];
  }

  /** Returns the index of a stored entry, or -1 if it is not in the plan. */
  int findIndex(Pack pack, int rank) {
    Integer packIndex = packIndexes.get(pack);
    if (packIndex == null) {
      return -1;
    }
    long key = encodeKey(packIndex, rank);
    int found = Arrays.binarySearch(runKeys, key);
    int run = found >= 0 ? found : -found - 2;
    return run >= 0 && key - runKeys[run] < runIndexes[run + 1] - runIndexes[run]
        ? runIndexes[run] + (int) (key - runKeys[run])
        : -1;
  }

  private int findRun(int index) {
    int found = Arrays.binarySearch(runIndexes, index);
    return found >= 0 ? found : -found - 2;
  }

  private static long encodeKey(int packIndex, int rank) {
    return ((long) packIndex << Integer.SIZE) | rank;
  }
}
