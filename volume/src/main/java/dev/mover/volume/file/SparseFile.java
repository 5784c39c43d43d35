package dev.mover.volume.file;

import com.google.protobuf.ByteString;
import dev.mover.runtime.file.PageCache;
import dev.mover.runtime.file.PendingReads;
import dev.mover.runtime.file.SystemCalls;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.StampedLock;
import java.util.function.IntToLongFunction;

/**
 * A file with positional I/O, hole punching and hole search. Thread-safe and, unlike a {@code
 * FileChannel}, unaffected by interrupts.
 */
public final class SparseFile implements Closeable {
  /** The result of {@link #findData} if only a hole follows. */
  public static final long NO_DATA = Long.MAX_VALUE;

  private static final BufferPool SMALL_BUFFERS = new BufferPool(128 << 10);

  /** Backed by huge pages. */
  private static final BufferPool LARGE_BUFFERS = new BufferPool(2 << 20);

  /** How a file is opened. */
  public enum Mode {
    READ_ONLY(SystemCalls.O_RDONLY),
    READ_WRITE(SystemCalls.O_RDWR),
    /** Like {@link #READ_WRITE}, and creates the file if it is absent. */
    CREATE(SystemCalls.O_RDWR | SystemCalls.O_CREAT),
    /** Bypasses the page cache. Offsets and lengths must be multiples of 4096. */
    DIRECT(SystemCalls.O_RDWR | SystemCalls.O_DIRECT),
    DIRECT_READ_ONLY(SystemCalls.O_RDONLY | SystemCalls.O_DIRECT);

    private final int flags;

    Mode(int flags) {
      this.flags = flags;
    }
  }

  @FunctionalInterface
  public interface PartConsumer {
    /** {@code part} has the bytes from {@code index} on, and is valid only during the call. */
    void acceptPart(int index, ByteBuffer part);
  }

  @FunctionalInterface
  private interface PartCopier {
    /** Fills {@code target} with the bytes from {@code index} on. */
    void copyPart(int index, ByteBuffer target);
  }

  private final Path path;

  /** Keeps {@link #close} from releasing the descriptor's number for reuse during a call. */
  private final StampedLock descriptorLock = new StampedLock();

  private int descriptor;

  private SparseFile(Path path, int descriptor) {
    this.path = path;
    this.descriptor = descriptor;
  }

  public static SparseFile open(Path path, Mode mode) throws IOException {
    int descriptor = SystemCalls.open(path, mode.flags);
    if (descriptor == -SystemCalls.ENOENT) {
      throw new NoSuchFileException(path.toString(), null, "no such file or directory");
    }
    checkResult(descriptor, "open", path);
    return new SparseFile(path, descriptor);
  }

  public long getSizeBytes() throws IOException {
    return checkResult(
        callWithDescriptor(file -> SystemCalls.lseek(file, 0, SystemCalls.SEEK_END)),
        "lseek",
        path);
  }

  public void setSizeBytes(long sizeBytes) throws IOException {
    checkResult(
        callWithDescriptor(file -> SystemCalls.ftruncate(file, sizeBytes)), "ftruncate", path);
  }

  /** Reads exactly {@code length} bytes, or throws {@link EOFException}. */
  public byte[] read(long offset, int length) throws IOException {
    byte[] bytes = new byte[length];
    readParts(offset, length, (index, part) -> part.get(bytes, index, part.limit()));
    return bytes;
  }

  /** Like {@link #read}, without a copy on the heap. {@code consumer} must not block. */
  public void readParts(long offset, int length, PartConsumer consumer) throws IOException {
    BufferPool pool = selectPool(length);
    MemorySegment buffer = pool.acquireBuffer();
    try {
      for (int index = 0; index < length; ) {
        MemorySegment slice = buffer.asSlice(0, Math.min(pool.getBufferBytes(), length - index));
        long position = offset + index;
        int count =
            (int)
                checkResult(
                    PendingReads.runRead(
                        () -> callWithDescriptor(file -> SystemCalls.pread(file, slice, position))),
                    "pread",
                    path);
        if (count == 0) {
          throw new EOFException("%s ends before offset %d".formatted(path, offset + length));
        }
        consumer.acceptPart(index, slice.asByteBuffer().limit(count));
        index += count;
      }
    } finally {
      pool.releaseBuffer(buffer);
    }
  }

  public void write(long offset, ByteString bytes) throws IOException {
    write(
        offset,
        bytes.size(),
        (index, target) -> bytes.substring(index, index + target.limit()).copyTo(target));
  }

  /** Writes {@code bytes} from index 0 to their limit. */
  public void write(long offset, ByteBuffer bytes) throws IOException {
    write(offset, bytes.limit(), (index, target) -> target.put(0, bytes, index, target.limit()));
  }

  /** Writes the concatenation of {@code parts}, each from index 0 to its limit. */
  public void write(long offset, List<ByteBuffer> parts) throws IOException {
    write(
        offset,
        parts.stream().mapToInt(ByteBuffer::limit).sum(),
        (index, target) -> {
          int skippedBytes = index;
          for (ByteBuffer part : parts) {
            int start = Math.min(skippedBytes, part.limit());
            skippedBytes -= start;
            target.put(part.slice(start, Math.min(part.limit() - start, target.remaining())));
          }
        });
  }

  private void write(long offset, int sizeBytes, PartCopier copier) throws IOException {
    BufferPool pool = selectPool(sizeBytes);
    MemorySegment buffer = pool.acquireBuffer();
    try {
      for (int index = 0; index < sizeBytes; ) {
        int length = Math.min(pool.getBufferBytes(), sizeBytes - index);
        MemorySegment slice = buffer.asSlice(0, length);
        copier.copyPart(index, slice.asByteBuffer());
        long position = offset + index;
        index +=
            (int)
                checkResult(
                    callWithDescriptor(file -> SystemCalls.pwrite(file, slice, position)),
                    "pwrite",
                    path);
      }
    } finally {
      pool.releaseBuffer(buffer);
    }
  }

  /** Makes a range read as zeros and frees the file system blocks that it covers entirely. */
  public void clearRange(long offset, long length) throws IOException {
    if (length <= 0 || findData(offset) >= offset + length) {
      return;
    }
    checkResult(
        callWithDescriptor(file -> SystemCalls.punchHole(file, offset, length)), "fallocate", path);
  }

  /** Returns the first offset at or after {@code offset} outside a hole, or {@link #NO_DATA}. */
  public long findData(long offset) throws IOException {
    long result =
        callWithDescriptor(file -> SystemCalls.lseek(file, offset, SystemCalls.SEEK_DATA));
    return result == -SystemCalls.ENXIO ? NO_DATA : checkResult(result, "lseek", path);
  }

  /** Returns the first offset at or after {@code offset} in a hole, or the size of the file. */
  public long findHole(long offset) throws IOException {
    return checkResult(
        callWithDescriptor(file -> SystemCalls.lseek(file, offset, SystemCalls.SEEK_HOLE)),
        "lseek",
        path);
  }

  public void disableReadahead() throws IOException {
    adviseAccess(0, 0, SystemCalls.POSIX_FADV_RANDOM);
  }

  /** Starts reading a range into the page cache. */
  public void prefetchRange(long offset, long length) throws IOException {
    adviseAccess(offset, length, SystemCalls.POSIX_FADV_WILLNEED);
  }

  public boolean isRangeCached(long offset, long length) {
    return PageCache.isRangeCached(path, offset, length);
  }

  /** See {@link PageCache#reloadRange}. */
  public void reloadRange(long offset, long length) throws IOException {
    checkResult(
        callWithDescriptor(file -> PageCache.reloadRange(file, offset, length)),
        "posix_fadvise",
        path);
  }

  /**
   * Starts writing the dirty pages. This makes nothing durable, and leaves write errors to the next
   * sync.
   */
  public void startWriteback() throws IOException {
    checkResult(callWithDescriptor(SystemCalls::startWriteback), "sync_file_range", path);
  }

  public void sync() throws IOException {
    checkResult(callWithDescriptor(SystemCalls::fsync), "fsync", path);
  }

  @Override
  public void close() {
    long stamp = descriptorLock.writeLock();
    try {
      if (descriptor >= 0) {
        SystemCalls.close(descriptor);
        descriptor = -1;
      }
    } finally {
      descriptorLock.unlockWrite(stamp);
    }
  }

  @Override
  public String toString() {
    return path.toString();
  }

  private void adviseAccess(long offset, long length, int advice) throws IOException {
    checkResult(
        callWithDescriptor(file -> SystemCalls.fadvise(file, offset, length, advice)),
        "posix_fadvise",
        path);
  }

  private long callWithDescriptor(IntToLongFunction call) {
    long stamp = descriptorLock.readLock();
    try {
      return call.applyAsLong(descriptor);
    } finally {
      descriptorLock.unlockRead(stamp);
    }
  }

  private static BufferPool selectPool(int lengthBytes) {
    return lengthBytes > SMALL_BUFFERS.getBufferBytes() ? LARGE_BUFFERS : SMALL_BUFFERS;
  }

  private static long checkResult(long result, String function, Path path) throws IOException {
    if (result < 0) {
      throw new FileSystemException(
          path.toString(), null, function + " failed: " + SystemCalls.describeError((int) -result));
    }
    return result;
  }
}
