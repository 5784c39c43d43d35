package dev.mover.volume.file;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.runtime.file.DirectIo;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;

/**
 * Aligned native buffers of one size, allocated on demand while the memory budget has capacity. A
 * buffer is held for one transfer, so a wait for one is short. Thread-safe.
 */
final class BufferPool {
  /** Allocated whatever the budget holds, so that file I/O always advances. */
  private static final int MIN_BUFFER_COUNT = 4;

  private final int bufferBytes;
  private final BlockingDeque<MemorySegment> idleBuffers = new LinkedBlockingDeque<>();
  private int bufferCount;

  BufferPool(int bufferBytes) {
    this.bufferBytes = bufferBytes;
  }

  int getBufferBytes() {
    return bufferBytes;
  }

  /** Waits until a buffer is free, if no other can be allocated. */
  MemorySegment acquireBuffer() {
    MemorySegment buffer = idleBuffers.pollFirst();
    if (buffer != null) {
      return buffer;
    }
    return tryAddBuffer()
        ? MemorySegment.ofBuffer(DirectIo.allocateBuffer(bufferBytes))
        : Uninterruptibles.takeUninterruptibly(idleBuffers);
  }

  void releaseBuffer(MemorySegment buffer) {
    idleBuffers.addFirst(buffer);
  }

  /** A pool takes at most half of what is left, so that the other size can grow too. */
  private synchronized boolean tryAddBuffer() {
    MemoryBudget budget = MemoryBudget.PROCESS;
    long freeBytes =
        budget.getLimitBytes(MemoryPool.VOLUME_IO_BUFFERS)
            - budget.getUsedBytes(MemoryPool.VOLUME_IO_BUFFERS);
    if (bufferCount >= MIN_BUFFER_COUNT && freeBytes < (long) bufferCount * bufferBytes) {
      return false;
    }
    budget.addUsage(MemoryPool.VOLUME_IO_BUFFERS, bufferBytes);
    bufferCount++;
    return true;
  }
}
