package dev.mover.git.pack.write;

import dev.mover.git.pack.ObjectLocation;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.Pack;
import dev.mover.git.pack.ReachabilityBitmap;
import dev.mover.git.pack.io.ByteCursor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.MutableObjectId;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * The objects of a fetch's pack while they are being chosen. They are identified by their location
 * and kept in one array, because an object for each would make the garbage collector the bottleneck
 * of concurrent clones.
 */
public final class PackSelection {
  /** The table while it grows, or the table and its sorted keys. */
  public static final int BYTES_PER_OBJECT = 48;

  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final ObjectReader reader;
  private final List<Pack> packs = new ArrayList<>();
  private final IdentityHashMap<Pack, Integer> packIndexes = new IdentityHashMap<>(4);

  /** Linear probing, at most half full. A slot is 0, or 1 plus the key of a pack and a position. */
  private long[] slots = new long[16];

  private int objectCount;
  private int reservedCount;

  /** Most tests for an object are followed by its addition, which needs the same lookup. */
  private final MutableObjectId lastId = new MutableObjectId();

  private @Nullable ObjectLocation lastLocation;

  public PackSelection(ObjectReader reader) {
    this.reader = reader;
  }

  public boolean containsObject(AnyObjectId id) throws IOException {
    lastId.fromObjectId(id);
    lastLocation = reader.findObject(id);
    return lastLocation != null && slots[findSlot(encodeSlot(lastLocation))] != 0;
  }

  /**
   * Adds an object, and returns its location. The reader finds each object in the first pack that
   * has it, so the reused deltas cannot form a cycle.
   */
  public ObjectLocation addObject(AnyObjectId id) throws IOException {
    ObjectLocation location =
        lastLocation != null && lastId.equals(id) ? lastLocation : reader.locateObject(id);
    addLocation(location);
    return location;
  }

  /** Adds the objects of {@link ReachabilityBitmap#findCached}. */
  public void addBitmap(ReachabilityBitmap bitmap) throws IOException {
    // A walk would have detected a damaged id, which a delta's header may repeat.
    reader.verifyIndexes();
    for (int index = 0; index < bitmap.packs().size(); index++) {
      BitSet positions = bitmap.positions().get(index);
      for (int position = -1; (position = positions.nextSetBit(position + 1)) >= 0; ) {
        addLocation(new ObjectLocation(bitmap.packs().get(index), position));
      }
    }
    for (ObjectId id : bitmap.otherIds()) {
      addLocation(reader.locateObject(id));
    }
  }

  /** Caches this selection, which must be exactly what is reachable from {@code tip}. */
  public void cacheBitmap(ObjectId tip) throws IOException {
    List<Pack> bitmapPacks = ReachabilityBitmap.selectPacks(reader);
    if (bitmapPacks.isEmpty()) {
      return;
    }
    List<BitSet> positions = bitmapPacks.stream().map(_ -> new BitSet()).toList();
    List<ObjectId> otherIds = new ArrayList<>();
    ByteCursor cursor = new ByteCursor();
    for (long slot : slots) {
      if (slot != 0) {
        ObjectLocation location = decodeSlot(slot);
        int packIndex = bitmapPacks.indexOf(location.pack());
        if (packIndex >= 0) {
          positions.get(packIndex).set(location.position());
        } else {
          otherIds.add(location.pack().getId(location.position(), cursor));
        }
      }
    }
    bitmapPacks
        .getLast()
        .cacheBitmap(new ReachabilityBitmap(tip.copy(), bitmapPacks, positions, otherIds));
  }

  /** Removes every object. The memory stays reserved for later ones. */
  public void clear() {
    Arrays.fill(slots, 0);
    objectCount = 0;
  }

  /** Returns the compact form of the selection, which does not refer to this object. */
  public PackPlan createPlan() throws IOException {
    PackPlan.Builder plan = new PackPlan.Builder(reader, packs, objectCount);
    for (long slot : slots) {
      if (slot != 0) {
        ObjectLocation location = decodeSlot(slot);
        plan.addEntry(location.pack(), location.position());
      }
    }
    return plan.build();
  }

  private void addLocation(ObjectLocation location) throws IOException {
    long value = encodeSlot(location);
    int index = findSlot(value);
    if (slots[index] != 0) {
      return;
    }
    if (objectCount == reservedCount) {
      reader.getMemory().reserveBytes(BYTES_PER_OBJECT);
      reservedCount++;
    }
    slots[index] = value;
    if (++objectCount > slots.length / 2) {
      growSlots();
    }
  }

  private ObjectLocation decodeSlot(long slot) {
    return new ObjectLocation(packs.get((int) ((slot - 1) >>> Integer.SIZE)), (int) (slot - 1));
  }

  private long encodeSlot(ObjectLocation location) {
    int packIndex =
        packIndexes.computeIfAbsent(
            location.pack(),
            pack -> {
              packs.add(pack);
              return packs.size() - 1;
            });
    return 1 + (((long) packIndex << Integer.SIZE) | location.position());
  }

  /** Returns the index of {@code value}, or of the free slot where it belongs. */
  private int findSlot(long value) {
    int index = (int) ((value * HASH_MULTIPLIER) >>> Long.numberOfLeadingZeros(slots.length - 1));
    while (slots[index] != 0 && slots[index] != value) {
      index = (index + 1) & (slots.length - 1);
    }
    return index;
  }

  private void growSlots() {
    long[] previous = slots;
    slots = new long[2 * previous.length];
    for (long value : previous) {
      if (value != 0) {
        slots[findSlot(value)] = value;
      }
    }
  }
}
