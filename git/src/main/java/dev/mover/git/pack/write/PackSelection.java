package dev.mover.git.pack.write;

import dev.mover.git.pack.ObjectLocation;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.Pack;
import dev.mover.git.pack.io.ByteCursor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.MutableObjectId;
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

  /**
   * A key of the plan, its copy while it is sorted, and the reverse index that the reader keeps.
   */
  private static final int BYTES_PER_POSITION = 3 * Long.BYTES;

  private record PositionSet(Pack pack, BitSet positions) {}

  private final ObjectReader reader;
  private final ByteCursor indexCursor = new ByteCursor();
  private final List<PositionSet> positionSets = new ArrayList<>(0);
  private final List<Pack> packs = new ArrayList<>();
  private final IdentityHashMap<Pack, Integer> packIndexes = new IdentityHashMap<>(4);

  /** Linear probing, at most half full. A slot is 0, or 1 plus the key of a pack and a position. */
  private long[] slots = new long[16];

  private int objectCount;

  /** Most tests for an object are followed by its addition, which needs the same lookup. */
  private final MutableObjectId lastId = new MutableObjectId();

  private @Nullable ObjectLocation lastLocation;

  public PackSelection(ObjectReader reader) {
    this.reader = reader;
  }

  public boolean containsObject(AnyObjectId id) throws IOException {
    lastId.fromObjectId(id);
    lastLocation = reader.findObject(id);
    return lastLocation != null
        && (slots[findSlot(encodeSlot(lastLocation))] != 0 || isInPositionSet(id, lastLocation));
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

  /** Takes {@code positions}, which are objects of {@code pack} that the selection lacks. */
  public void addPositions(Pack pack, BitSet positions) throws IOException {
    if (!positions.isEmpty()) {
      // A walk would have detected a damaged id, which a delta's header may repeat.
      reader.verifyIndexes();
      reader.getMemory().reserveBytes((long) positions.cardinality() * BYTES_PER_POSITION);
      var _ = getPackIndex(pack);
      positionSets.add(new PositionSet(pack, positions));
    }
  }

  /** Returns the compact form of the selection, which does not refer to this object. */
  public PackPlan createPlan() throws IOException {
    int positionCount = positionSets.stream().mapToInt(set -> set.positions().cardinality()).sum();
    PackPlan.Builder plan = new PackPlan.Builder(reader, packs, objectCount + positionCount);
    for (PositionSet set : positionSets) {
      plan.addEntries(set.pack(), set.positions());
    }
    for (long slot : slots) {
      if (slot != 0) {
        ObjectLocation location = decodeSlot(slot);
        plan.addEntry(location.pack(), location.position());
      }
    }
    return plan.build();
  }

  /** A set may have another occurrence of the object than the reader finds. */
  private boolean isInPositionSet(AnyObjectId id, ObjectLocation location) throws IOException {
    for (PositionSet set : positionSets) {
      int position =
          set.pack().equals(location.pack())
              ? location.position()
              : set.pack().findPosition(id, indexCursor);
      if (position >= 0 && set.positions().get(position)) {
        return true;
      }
    }
    return false;
  }

  private void addLocation(ObjectLocation location) throws IOException {
    long value = encodeSlot(location);
    int index = findSlot(value);
    if (slots[index] != 0) {
      return;
    }
    reader.getMemory().reserveBytes(BYTES_PER_OBJECT);
    slots[index] = value;
    if (++objectCount > slots.length / 2) {
      growSlots();
    }
  }

  private ObjectLocation decodeSlot(long slot) {
    return new ObjectLocation(packs.get((int) ((slot - 1) >>> Integer.SIZE)), (int) (slot - 1));
  }

  private long encodeSlot(ObjectLocation location) {
    return 1 + (((long) getPackIndex(location.pack()) << Integer.SIZE) | location.position());
  }

  private int getPackIndex(Pack pack) {
    return packIndexes.computeIfAbsent(
        pack,
        _ -> {
          packs.add(pack);
          return packs.size() - 1;
        });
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
