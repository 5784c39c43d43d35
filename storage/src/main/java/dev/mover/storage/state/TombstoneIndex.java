package dev.mover.storage.state;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A multimap from 32-bit hashes to file offsets, outside the heap: an open-addressing table with 12
 * bytes per slot. Not thread-safe.
 */
final class TombstoneIndex {
  private static final int SLOT_BYTES = Integer.BYTES + Long.BYTES;
  private static final int INITIAL_SLOT_COUNT = 256;

  /** A slot holds a hash and the offset plus one, so that a zeroed slot is free. */
  private ByteBuffer slots = ByteBuffer.allocateDirect(INITIAL_SLOT_COUNT * SLOT_BYTES);

  private long entryCount;

  void addOffset(int hash, long offset) {
    if (++entryCount * 4 > getSlotCount() * 3L) {
      doubleCapacity();
    }
    fillSlot(hash, offset + 1);
  }

  /** Returns the offsets that were added with {@code hash}, highest first. */
  List<Long> findOffsets(int hash) {
    List<Long> offsets = new ArrayList<>(1);
    for (int slot = wrapSlot(hash); getValue(slots, slot) != 0; slot = wrapSlot(slot + 1)) {
      if (getHash(slots, slot) == hash) {
        offsets.add(getValue(slots, slot) - 1);
      }
    }
    offsets.sort(Comparator.reverseOrder());
    return offsets;
  }

  /** Returns every offset, in ascending order. */
  long[] listOffsets() {
    return IntStream.range(0, getSlotCount())
        .mapToLong(slot -> getValue(slots, slot) - 1)
        .filter(offset -> offset >= 0)
        .sorted()
        .toArray();
  }

  private void doubleCapacity() {
    ByteBuffer previousSlots = slots;
    slots = ByteBuffer.allocateDirect(Math.multiplyExact(previousSlots.capacity(), 2));
    for (int slot = 0; slot < previousSlots.capacity() / SLOT_BYTES; slot++) {
      if (getValue(previousSlots, slot) != 0) {
        fillSlot(getHash(previousSlots, slot), getValue(previousSlots, slot));
      }
    }
  }

  private void fillSlot(int hash, long value) {
    int slot = wrapSlot(hash);
    while (getValue(slots, slot) != 0) {
      slot = wrapSlot(slot + 1);
    }
    slots.putInt(slot * SLOT_BYTES, hash).putLong(slot * SLOT_BYTES + Integer.BYTES, value);
  }

  private int getSlotCount() {
    return slots.capacity() / SLOT_BYTES;
  }

  private int wrapSlot(int slot) {
    return slot & (getSlotCount() - 1);
  }

  private static int getHash(ByteBuffer table, int slot) {
    return table.getInt(slot * SLOT_BYTES);
  }

  private static long getValue(ByteBuffer table, int slot) {
    return table.getLong(slot * SLOT_BYTES + Integer.BYTES);
  }
}
