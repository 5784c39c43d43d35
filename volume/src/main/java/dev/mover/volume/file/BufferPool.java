package dev.mover.volume.file;

import dev.mover.runtime.DirectIo;
import java.lang.foreign.MemorySegment;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;

/** A bounded set of aligned native buffers, allocated on first use. Thread-safe. */
final class BufferPool {
  private final int bufferBytes;
  private final Semaphore permits;
  private final Deque<MemorySegment> idleBuffers = new ConcurrentLinkedDeque<>();

  BufferPool(int bufferBytes, int maxCount) {
    this.bufferBytes = bufferBytes;
    permits = new Semaphore(maxCount, true);
  }

  int getBufferBytes() {
    return bufferBytes;
  }

  /** Waits until a buffer is free. */
  MemorySegment acquireBuffer() {
    permits.acquireUninterruptibly();
    MemorySegment buffer = idleBuffers.pollFirst();
    return buffer != null ? buffer : MemorySegment.ofBuffer(DirectIo.allocateBuffer(bufferBytes));
  }

  void releaseBuffer(MemorySegment buffer) {
    idleBuffers.addFirst(buffer);
    permits.release();
  }
}
