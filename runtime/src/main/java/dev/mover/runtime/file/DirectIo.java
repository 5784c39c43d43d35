package dev.mover.runtime.file;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.OpenOption;

/** Support for file I/O that bypasses the page cache. */
public final class DirectIo {
  /** Opens a file with {@code O_DIRECT}. */
  public static final OpenOption OPEN_OPTION = loadOpenOption();

  /** The alignment of every transfer's offset, length and memory. */
  public static final int ALIGNMENT_BYTES = 4096;

  private static final int HUGE_PAGE_BYTES = 2 << 20;

  private DirectIo() {}

  /** Returns a zeroed, aligned buffer. {@code sizeBytes} is a multiple of the alignment. */
  public static ByteBuffer allocateBuffer(int sizeBytes) {
    if (sizeBytes >= HUGE_PAGE_BYTES / 2) {
      return allocateHugePages(sizeBytes);
    }
    return ByteBuffer.allocateDirect(sizeBytes + ALIGNMENT_BYTES)
        .alignedSlice(ALIGNMENT_BYTES)
        .slice(0, sizeBytes);
  }

  /**
   * A request to the device needs a descriptor for each physically contiguous part of its buffer,
   * so 1 MiB of small pages can fill a virtio queue. Without transparent huge pages the advice has
   * no effect.
   */
  private static ByteBuffer allocateHugePages(int sizeBytes) {
    long mappedBytes = Math.ceilDiv((long) sizeBytes, HUGE_PAGE_BYTES) * HUGE_PAGE_BYTES;
    MemorySegment memory = Arena.ofAuto().allocate(mappedBytes, HUGE_PAGE_BYTES);
    if (SystemCalls.madvise(memory, SystemCalls.MADV_HUGEPAGE) == 0) {
      // Drops the small pages that the allocator touched while zeroing.
      var _ = SystemCalls.madvise(memory, SystemCalls.MADV_DONTNEED);
    }
    return memory.asSlice(0, sizeBytes).asByteBuffer();
  }

  /** The class is exported, but naming it causes a compiler warning that cannot be suppressed. */
  private static OpenOption loadOpenOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the JDK lacks the jdk.unsupported module", e);
    }
  }
}
