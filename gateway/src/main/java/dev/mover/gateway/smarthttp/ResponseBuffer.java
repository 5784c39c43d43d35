package dev.mover.gateway.smarthttp;

import dev.mover.runtime.memory.MemoryReservation;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a response: those in a spool, then whole blocks in memory, then a partial block. The
 * blocks move to the spool once they exceed the memory. One thread writes; afterwards any number
 * may call {@link #writeTo}.
 */
final class ResponseBuffer implements Closeable {
  private static final int MIN_ARRAY_BYTES = 1024;

  /**
   * A spool is written and read this many blocks at a time if there is memory, because each access
   * costs two thread switches. With blocks of 64 KiB, that array fits one region of the heap.
   */
  private static final int BATCH_BLOCK_COUNT = 15;

  static final int BLOCK_BYTES = 64 << 10;
  static final int BATCH_BYTES = BATCH_BLOCK_COUNT * BLOCK_BYTES;

  /** The memory and the disk space of one buffer. */
  interface Space {
    /** Sets the size of the reservation, if that needs no wait. Shrinking always succeeds. */
    boolean tryReserveMemory(long sizeBytes);

    /** Returns memory for one reader, or null. Thread-safe. */
    @Nullable MemoryReservation tryReserveReadBuffer(int sizeBytes);

    Spool createSpool();
  }

  private final Space space;
  private final int blockBytes;
  private final Deque<ByteBuffer> blocks = new ArrayDeque<>();
  private byte[] partialBlock = new byte[0];
  private int partialBytes;

  /** The size at which {@link #partialBlock} is stored. */
  private int partialCapacityBytes;

  private long sizeBytes;
  private @Nullable Spool spool;
  private boolean isFull;

  ResponseBuffer(Space space, int blockBytes) {
    this.space = space;
    this.blockBytes = blockBytes;
    partialCapacityBytes = blockBytes;
  }

  /** Returns whether the buffer has stopped growing for lack of space. */
  boolean isFull() {
    return isFull;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  long getDiskBytes() {
    return spool == null ? 0 : spool.getSizeBytes();
  }

  /**
   * Appends bytes. A full buffer moves as many of its oldest to {@code overflow}, because storage
   * would time out if it had to wait until the client has read all of them.
   */
  void append(byte[] source, int offset, int length, OutputStream overflow) throws IOException {
    int index = offset;
    int end = offset + length;
    while (index < end && !isFull) {
      int byteCount = Math.min(end - index, partialCapacityBytes - partialBytes);
      if (partialBlock.length < partialBytes + byteCount) {
        long arrayBytes = Math.max(2 * (sizeBytes + byteCount), MIN_ARRAY_BYTES);
        partialBlock =
            Arrays.copyOf(partialBlock, (int) Math.min(arrayBytes, partialCapacityBytes));
      }
      System.arraycopy(source, index, partialBlock, partialBytes, byteCount);
      partialBytes += byteCount;
      sizeBytes += byteCount;
      index += byteCount;
      if (partialBytes == partialCapacityBytes) {
        storeBlock(overflow);
      }
    }
    if (index < end) {
      blocks.add(ByteBuffer.wrap(Arrays.copyOfRange(source, index, end)));
      rotateBlocks(end - index, overflow);
    }
  }

  /** Reserves the partial block and {@code overheadBytes} too, which a request covers so far. */
  boolean tryReserveRemainder(int overheadBytes) {
    // A response on the disk must hold little memory, because memory pressure does not evict it.
    if (spool != null && spool.tryAppend(partialBlock, 0, partialBytes)) {
      partialBytes = 0;
    }
    partialBlock = Arrays.copyOf(partialBlock, partialBytes);
    return space.tryReserveMemory((long) blocks.size() * blockBytes + partialBytes + overheadBytes);
  }

  void writeTo(OutputStream output) throws IOException {
    if (spool != null) {
      int batchBytes = BATCH_BLOCK_COUNT * blockBytes;
      try (MemoryReservation memory = space.tryReserveReadBuffer(batchBytes)) {
        spool.writeTo(output, memory == null ? blockBytes : batchBytes);
      }
    }
    for (ByteBuffer block : blocks) {
      output.write(block.array(), block.arrayOffset() + block.position(), block.remaining());
    }
    for (int start = 0; start < partialBytes; start += blockBytes) {
      output.write(partialBlock, start, Math.min(partialBytes - start, blockBytes));
    }
  }

  @Override
  public void close() throws IOException {
    blocks.clear();
    var _ = space.tryReserveMemory(0);
    try (Spool _ = spool) {
      spool = null;
    }
  }

  private void storeBlock(OutputStream overflow) throws IOException {
    blocks.add(ByteBuffer.wrap(partialBlock));
    partialBytes = 0;
    if (spool == null && space.tryReserveMemory(sizeBytes)) {
      partialBlock = new byte[0];
      return;
    }
    boolean isFirstStore = spool == null;
    if (spool == null) {
      spool = space.createSpool();
    }
    while (!blocks.isEmpty() && tryAppendBlock(spool, blocks.element())) {
      blocks.remove();
    }
    isFull = !blocks.isEmpty();
    if (isFull) {
      rotateBlocks(partialCapacityBytes, overflow);
      partialBlock = new byte[0];
    } else if (isFirstStore && space.tryReserveMemory((long) BATCH_BLOCK_COUNT * blockBytes)) {
      partialCapacityBytes = BATCH_BLOCK_COUNT * blockBytes;
    }
  }

  private static boolean tryAppendBlock(Spool spool, ByteBuffer block) {
    return spool.tryAppend(block.array(), block.arrayOffset(), block.remaining());
  }

  /** Passes the oldest {@code byteCount} bytes in memory through the spool. */
  private void rotateBlocks(int byteCount, OutputStream overflow) throws IOException {
    for (int remainingBytes = byteCount; remainingBytes > 0 && spool != null; ) {
      ByteBuffer block = blocks.element();
      int length = Math.min(remainingBytes, block.remaining());
      spool.rotateContent(block.array(), block.arrayOffset() + block.position(), length, overflow);
      remainingBytes -= length;
      if (!block.position(block.position() + length).hasRemaining()) {
        blocks.remove();
      }
    }
  }
}
