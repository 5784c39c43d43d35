package dev.mover.git.pack.write;

import dev.mover.git.pack.EntryHeader;
import dev.mover.git.pack.ObjectLocation;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.Pack;
import dev.mover.git.pack.io.ByteCursor;
import dev.mover.git.pack.object.GitObject;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.eclipse.jgit.internal.storage.pack.DeltaIndex;
import org.jspecify.annotations.Nullable;

/**
 * Finds a new base for a stored delta whose base a pack omits. The objects of one delta chain are
 * similar, so it needs no search: it follows the chain to the first entry that is written, or that
 * an earlier written delta also descends from. For one thread.
 */
final class DeltaRebaser {
  private static final int MAX_OBJECT_BYTES = 8 << 20;
  private static final int MAX_CHAIN_LENGTH = 256;
  private static final int MAX_REPLACEMENT_COUNT = (1 << 5) - 1;
  private static final int SLOTS_PER_OBJECT = 4;
  private static final int MAX_SLOT_COUNT = 1 << 14;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** Looks up a stored entry among those that are written. */
  @FunctionalInterface
  interface WrittenEntries {
    /** Returns the entry's index in the plan, or -1. */
    int findIndex(Pack pack, long offset) throws IOException;
  }

  /** {@code baseIndex} is an index in the plan. */
  @SuppressWarnings("ArrayRecordComponent")
  record NewDelta(int baseIndex, byte[] instructions) {}

  private final ObjectReader reader;
  private final PackPlan plan;
  private final WrittenEntries writtenEntries;
  private final ByteCursor dataCursor = new ByteCursor();
  private final ByteCursor indexCursor = new ByteCursor();

  /**
   * A direct-mapped cache from an omitted entry to its latest written descendant. A slot has 27
   * bits of the entry's hash, 5 bits that count the replacements, which limits the depth of the new
   * chain, and 1 plus the descendant's index. A slot is only a hint: any written entry is a valid
   * base, so a collision costs only compression. Nothing in it depends on the process, so members
   * with equal packs write equal bytes.
   */
  private long @Nullable [] descendants;

  DeltaRebaser(ObjectReader reader, PackPlan plan, WrittenEntries writtenEntries) {
    this.reader = reader;
    this.plan = plan;
    this.writtenEntries = writtenEntries;
  }

  static long getHeapBytes(int objectCount) {
    return (long) getSlotCount(objectCount) * Long.BYTES;
  }

  /**
   * Returns null unless a delta halves {@code object}. The caller writes the entry at {@code index}
   * before the next call.
   */
  @Nullable NewDelta createDelta(int index, EntryHeader header, GitObject object)
      throws IOException {
    int baseIndex = object.content().length > MAX_OBJECT_BYTES ? -1 : findBase(index, header);
    return baseIndex < 0 ? null : encodeDelta(baseIndex, object);
  }

  /** Repeats the result of {@link #createDelta} that has {@code baseIndex}. */
  @Nullable NewDelta encodeDelta(int baseIndex, GitObject object) throws IOException {
    byte[] content = object.content();
    Pack basePack = plan.getPack(baseIndex);
    ObjectLocation baseLocation =
        new ObjectLocation(
            basePack, reader.getReverseIndex(basePack).getPosition(plan.getRank(baseIndex)));
    if (reader.readSizeBytes(baseLocation) > MAX_OBJECT_BYTES) {
      return null;
    }
    GitObject base = reader.readObject(baseLocation);
    ByteArrayOutputStream delta = new ByteArrayOutputStream();
    return base.type() == object.type()
            && new DeltaIndex(base.content()).encode(delta, content, content.length / 2 + 1)
            && delta.size() <= content.length / 2
        ? new NewDelta(baseIndex, delta.toByteArray())
        : null;
  }

  /** Returns the index of a written entry, or -1. Has the contract of {@link #createDelta}. */
  int findBase(int index, EntryHeader firstHeader) throws IOException {
    if (descendants == null) {
      descendants = new long[getSlotCount(plan.getObjectCount())];
    }
    Pack pack = plan.getPack(index);
    EntryHeader header = firstHeader;
    for (int depth = 0; depth < MAX_CHAIN_LENGTH && header.isDelta(); depth++) {
      long offset = header.findBaseOffset(pack, indexCursor);
      int writtenIndex = writtenEntries.findIndex(pack, offset);
      if (writtenIndex >= 0) {
        return writtenIndex;
      }
      long hash = ((plan.getPackIndex(index) * HASH_MULTIPLIER + offset) * HASH_MULTIPLIER) >>> 32;
      int slot = (int) ((hash * descendants.length) >>> 32);
      long previous = descendants[slot];
      long lastTag = hash | MAX_REPLACEMENT_COUNT;
      // This walk has stored its own entry, which is not written yet, in the slots of earlier
      // steps.
      if (((previous >>> 32) | MAX_REPLACEMENT_COUNT) == lastTag && (int) previous - 1 != index) {
        if (previous >>> 32 != lastTag) {
          descendants[slot] = (((previous >>> 32) + 1) << 32) | (index + 1);
        }
        return (int) previous - 1;
      }
      descendants[slot] = ((lastTag - MAX_REPLACEMENT_COUNT) << 32) | (index + 1);
      header = EntryHeader.read(dataCursor, pack.getData(), offset);
    }
    return -1;
  }

  private static int getSlotCount(int objectCount) {
    return Math.clamp((long) objectCount * SLOTS_PER_OBJECT, 256, MAX_SLOT_COUNT);
  }
}
