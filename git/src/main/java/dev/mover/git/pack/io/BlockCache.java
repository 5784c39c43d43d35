package dev.mover.git.pack.io;

import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * A process-wide, direct-mapped cache of file blocks. A lookup takes no lock and allocates nothing;
 * a conflict costs one read from the page cache.
 */
final class BlockCache {
  static final int BLOCK_BYTES = 8 << 10;

  private static final long CAPACITY_BYTES =
      Math.min(MemoryBudget.PROCESS.getMaxBytes(MemoryPool.BLOCK_CACHE), 256 << 20);
  private static final AtomicReferenceArray<Block> SLOTS =
      new AtomicReferenceArray<>((int) (CAPACITY_BYTES / BLOCK_BYTES));

  @SuppressWarnings("ArrayRecordComponent")
  private record Block(long sourceId, long start, byte[] bytes) {}

  private BlockCache() {}

  /** Returns the block at {@code start}, a multiple of {@link #BLOCK_BYTES}. */
  static byte[] getBlock(ByteSource source, long start) throws IOException {
    long firstSlot = (source.getId() * 0x9E3779B97F4A7C15L) >>> 33;
    int slot = (int) ((firstSlot + start / BLOCK_BYTES) % SLOTS.length());
    Block block = SLOTS.get(slot);
    if (block != null && block.sourceId() == source.getId() && block.start() == start) {
      return block.bytes();
    }
    byte[] bytes = new byte[(int) Math.min(BLOCK_BYTES, source.getSizeBytes() - start)];
    source.readFully(start, bytes, bytes.length);
    if (SLOTS.getAndSet(slot, new Block(source.getId(), start, bytes)) == null) {
      MemoryBudget.PROCESS.addUsage(MemoryPool.BLOCK_CACHE, BLOCK_BYTES);
    }
    return bytes;
  }
}
