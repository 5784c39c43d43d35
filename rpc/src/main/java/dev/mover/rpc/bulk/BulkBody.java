package dev.mover.rpc.bulk;

import dev.mover.runtime.BulkOutputStream;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;

/**
 * The body of a bulk call, in pooled direct memory. Its creator charges it to the memory budget.
 * Each reference is closed once, by any thread.
 */
public final class BulkBody implements AutoCloseable {
  public static final int MAX_BYTES = 64 << 20;

  /** Smaller chunks would be freed and faulted in again whenever the load varies. */
  private static final int CHUNK_BYTES = 16 << 20;

  private static final int PAGE_BYTES = 8 << 10;

  /** Buffers pass between threads, so it has one arena and no cache per thread. */
  static final PooledByteBufAllocator ALLOCATOR =
      new PooledByteBufAllocator(
          /* preferDirect= */ true,
          /* nHeapArena= */ 0,
          /* nDirectArena= */ 1,
          PAGE_BYTES,
          /* maxOrder= */ Integer.numberOfTrailingZeros(CHUNK_BYTES / PAGE_BYTES),
          /* smallCacheSize= */ 0,
          /* normalCacheSize= */ 0,
          /* useCacheForAllThreads= */ false);

  @FunctionalInterface
  public interface Producer {
    void writeTo(OutputStream output) throws IOException;
  }

  private final ByteBuf bytes;

  private BulkBody(ByteBuf bytes) {
    this.bytes = bytes;
  }

  /** Returns a body with undefined content, which {@link #asByteBuffer} can overwrite. */
  static BulkBody allocate(int sizeBytes) {
    return new BulkBody(ALLOCATOR.directBuffer(sizeBytes, sizeBytes).writerIndex(sizeBytes));
  }

  /** Collects what {@code producer} writes. Memory is allocated at its first write. */
  public static BulkBody collectBytes(int expectedBytes, Producer producer) throws IOException {
    ByteBuf bytes = ALLOCATOR.directBuffer(0, MAX_BYTES);
    try {
      producer.writeTo(
          new BulkOutputStream() {
            @Override
            public void write(byte[] source, int offset, int length) throws IOException {
              prepareWrite(length).writeBytes(source, offset, length);
            }

            @Override
            public void write(ByteBuffer source) throws IOException {
              prepareWrite(source.remaining()).writeBytes(source);
            }

            private ByteBuf prepareWrite(int length) throws IOException {
              if (length > bytes.maxWritableBytes()) {
                throw new IOException("the body exceeds " + MAX_BYTES + " bytes");
              }
              return bytes.capacity() == 0 ? bytes.capacity(expectedBytes) : bytes;
            }
          });
      return new BulkBody(bytes);
    } catch (IOException | RuntimeException e) {
      bytes.release();
      throw e;
    }
  }

  public int getSizeBytes() {
    return bytes.readableBytes();
  }

  /** Returns the memory that the body occupies. */
  public int getCapacityBytes() {
    return bytes.capacity();
  }

  /** Returns an independent view, which is valid while this reference is open. */
  public ByteBuffer asByteBuffer() {
    return bytes.nioBuffer();
  }

  /** Returns another reference to the same memory. */
  public BulkBody retain() {
    return new BulkBody(bytes.retain());
  }

  @Override
  public void close() {
    bytes.release();
  }
}
