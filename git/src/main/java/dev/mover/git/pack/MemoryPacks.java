package dev.mover.git.pack;

import dev.mover.git.pack.io.ByteCursor;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import org.eclipse.jgit.lib.AnyObjectId;
import org.jspecify.annotations.Nullable;

/**
 * The packs of consecutive unflushed pushes, with one hash index over all of them, so that a lookup
 * does not slow down as they accumulate. The index holds no references, which every young
 * collection would have to scan. Thread-safe; readers take no lock.
 */
public final class MemoryPacks {
  /** Random, so that a client cannot choose ids that share a probe sequence. */
  private static final int HASH_MULTIPLIER = ThreadLocalRandom.current().nextInt() | 1;

  private volatile Pack[] packs = new Pack[4];

  /**
   * Linear probing, at most half full. A slot is 0, or has an id's hash in its high half and 1 plus
   * the index of the first pack with that id in its low half.
   */
  private volatile AtomicLongArray slots = new AtomicLongArray(16);

  private int objectCount;
  private View latestView = new View(0, 0);

  /** Adds a pack, and returns a view that ends with it. */
  public synchronized View addPack(Pack pack) throws IOException {
    int packIndex = latestView.packCount;
    if (packIndex == packs.length) {
      packs = Arrays.copyOf(packs, 2 * packIndex);
    }
    packs[packIndex] = pack;
    ByteCursor cursor = new ByteCursor();
    for (int position = 0; position < pack.getObjectCount(); position++) {
      AnyObjectId id = pack.getId(position, cursor);
      if (latestView.findObject(id, cursor) == null) {
        if (++objectCount > slots.length() / 2) {
          growSlots();
        }
        insertSlot(slots, ((long) computeHash(id) << 32) | (packIndex + 1));
      }
    }
    latestView = new View(packIndex + 1, latestView.sizeBytes + pack.getSizeBytes());
    return latestView;
  }

  private void growSlots() {
    AtomicLongArray grown = new AtomicLongArray(2 * slots.length());
    for (int index = 0; index < slots.length(); index++) {
      if (slots.get(index) != 0) {
        insertSlot(grown, slots.get(index));
      }
    }
    slots = grown;
  }

  private static void insertSlot(AtomicLongArray table, long slot) {
    int index = computeFirstIndex(table, (int) (slot >> 32));
    while (table.get(index) != 0) {
      index = (index + 1) & (table.length() - 1);
    }
    table.setRelease(index, slot);
  }

  private static int computeHash(AnyObjectId id) {
    return id.hashCode() * HASH_MULTIPLIER;
  }

  private static int computeFirstIndex(AtomicLongArray table, int hash) {
    return hash >>> Integer.numberOfLeadingZeros(table.length() - 1);
  }

  /** An immutable prefix of the packs. */
  public final class View {
    private final int packCount;
    private final long sizeBytes;

    private View(int packCount, long sizeBytes) {
      this.packCount = packCount;
      this.sizeBytes = sizeBytes;
    }

    public List<Pack> getPacks() {
      return List.of(Arrays.copyOf(packs, packCount));
    }

    public long getSizeBytes() {
      return sizeBytes;
    }

    @Nullable ObjectLocation findObject(AnyObjectId id, ByteCursor cursor) throws IOException {
      AtomicLongArray table = slots;
      int hash = computeHash(id);
      int index = computeFirstIndex(table, hash);
      ObjectLocation location = null;
      int packLimit = packCount;
      // The slot of another id with the same hash may name a later pack that also has this one.
      for (long slot; (slot = table.get(index)) != 0; index = (index + 1) & (table.length() - 1)) {
        int packIndex = (int) slot - 1;
        if ((int) (slot >> 32) == hash && packIndex < packLimit) {
          Pack pack = packs[packIndex];
          int position = pack.findPosition(id, cursor);
          if (position >= 0) {
            location = new ObjectLocation(pack, position);
            packLimit = packIndex;
          }
        }
      }
      return location;
    }
  }
}
