package dev.mover.runtime.file;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.base.Preconditions;
import com.google.common.base.Throwables;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.runtime.concurrent.WorkerThreads;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.RejectedExecutionException;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A private file that is unlinked when it is opened. Each call runs on {@link WorkerThreads}, so a
 * slow disk occupies no carrier of a virtual thread. Not thread-safe, except that whole blocks of
 * 64 KiB may be read while one thread appends after them.
 *
 * <p>The file is never synced, so a failed writeback is not reported, and the evicted pages can
 * read back as zeros. Each block is therefore verified against a checksum in memory before it is
 * used.
 */
public class SpoolFile implements Closeable {
  private static final Logger logger = LoggerFactory.getLogger(SpoolFile.class);

  /** The JDK copies each read and write through a direct buffer of its size. */
  private static final int BLOCK_BYTES = 64 << 10;

  private static final int MAX_THREAD_COUNT = 64;
  private static final Executor EXECUTOR =
      WorkerThreads.createOptionalExecutor("spool", MAX_THREAD_COUNT);

  private final Path path;
  private final FileChannel channel;
  private volatile int[] blockChecksums = new int[0];
  private volatile long sizeBytes;

  /** The content, by block index, of blocks that a failed write may have changed in part. */
  private final Map<Integer, byte[]> retainedBlocks = new HashMap<>();

  /** Creates {@code path}, which must not exist. */
  public SpoolFile(Path path) throws IOException {
    this.path = path;
    channel =
        callOnWorker(
            () ->
                FileChannel.open(
                    path,
                    Set.of(
                        StandardOpenOption.CREATE_NEW,
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE,
                        StandardOpenOption.DELETE_ON_CLOSE),
                    PosixFilePermissions.asFileAttribute(
                        PosixFilePermissions.fromString("rw-------"))));
  }

  /**
   * Writes at {@code position}, which is at most the size of the file. After an exception, the
   * content of that range is undefined.
   */
  public void writeBytes(long position, byte[] source, int offset, int length) throws IOException {
    ByteBuffer content = ByteBuffer.wrap(source, offset, length);
    // Two thread switches cost more than writing a block.
    callOnWorker(
        () -> {
          while (content.hasRemaining()) {
            writeWithinBlock(content, position + content.position() - offset);
          }
          return content;
        });
  }

  /** Returns an unbuffered stream from {@code startPosition}. Closing it has no effect. */
  public InputStream openStream(long startPosition) {
    return new InputStream() {
      private long position = startPosition;

      @Override
      public int read() throws IOException {
        byte[] value = new byte[1];
        return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
      }

      @Override
      public int read(byte[] target, int offset, int length) throws IOException {
        if (position >= sizeBytes) {
          return length == 0 ? 0 : -1;
        }
        int byteCount = (int) Math.min(length, sizeBytes - position);
        ByteBuffer part = ByteBuffer.wrap(target, offset, byteCount);
        callOnWorker(
            () -> {
              while (part.hasRemaining()) {
                readWithinBlock(part, position + part.position() - offset);
              }
              return part;
            });
        position += byteCount;
        return byteCount;
      }
    };
  }

  @Override
  public void close() throws IOException {
    // Closing frees the file's blocks, which waits for the disk.
    callOnWorker(
        () -> {
          channel.close();
          return channel;
        });
  }

  private void writeWithinBlock(ByteBuffer source, long position) throws IOException {
    Preconditions.checkArgument(
        position <= sizeBytes, "position %s exceeds sizeBytes %s", position, sizeBytes);
    int blockIndex = Math.toIntExact(position / BLOCK_BYTES);
    int blockOffset = (int) (position % BLOCK_BYTES);
    int byteCount = Math.min(source.remaining(), BLOCK_BYTES - blockOffset);
    ByteBuffer content = source.slice(source.position(), byteCount);
    source.position(source.position() + byteCount);
    byte[] oldBlock = readBlock(blockIndex);
    byte[] merged = oldBlock;
    if (oldBlock.length > 0) {
      merged = Arrays.copyOf(oldBlock, Math.max(oldBlock.length, blockOffset + byteCount));
      content.get(0, merged, blockOffset, byteCount);
    }
    try {
      while (content.hasRemaining()) {
        channel.write(content, position + content.position());
      }
    } catch (IOException e) {
      if (blockOffset < oldBlock.length) {
        retainedBlocks.put(blockIndex, oldBlock);
      }
      throw e;
    }
    retainedBlocks.replace(blockIndex, merged);
    int[] checksums = Ints.ensureCapacity(blockChecksums, blockIndex + 1, blockIndex);
    checksums[blockIndex] =
        computeChecksum(oldBlock.length > 0 ? ByteBuffer.wrap(merged) : content.flip());
    blockChecksums = checksums;
    long oldSizeBytes = sizeBytes;
    sizeBytes = Math.max(oldSizeBytes, position + byteCount);
  }

  private void readWithinBlock(ByteBuffer target, long position) throws IOException {
    int blockIndex = Math.toIntExact(position / BLOCK_BYTES);
    int blockOffset = (int) (position % BLOCK_BYTES);
    int byteCount = Math.min(target.remaining(), getBlockBytes(blockIndex) - blockOffset);
    if (byteCount == getBlockBytes(blockIndex) && !retainedBlocks.containsKey(blockIndex)) {
      readVerifiedBlock(blockIndex, target.slice(target.position(), byteCount));
      target.position(target.position() + byteCount);
    } else {
      target.put(readBlock(blockIndex), blockOffset, byteCount);
    }
  }

  /** Returns the verified content of a block, which is empty for the block after the last. */
  private byte[] readBlock(int blockIndex) throws IOException {
    byte[] block = retainedBlocks.get(blockIndex);
    if (block == null) {
      block = new byte[getBlockBytes(blockIndex)];
      readVerifiedBlock(blockIndex, ByteBuffer.wrap(block));
    }
    return block;
  }

  private void readVerifiedBlock(int blockIndex, ByteBuffer block) throws IOException {
    long position = (long) blockIndex * BLOCK_BYTES;
    try {
      while (block.hasRemaining()) {
        if (channel.read(block, position + block.position()) < 0) {
          throw new IOException("the spool file is truncated in the block at offset " + position);
        }
      }
      if (block.capacity() > 0 && computeChecksum(block.flip()) != blockChecksums[blockIndex]) {
        throw new IOException("the spool file has a checksum mismatch at offset " + position);
      }
    } catch (IOException e) {
      logger.warn("Cannot read spool file {}: {}", path, e.toString());
      throw e;
    }
  }

  private int getBlockBytes(int blockIndex) {
    return (int) Math.min(BLOCK_BYTES, sizeBytes - (long) blockIndex * BLOCK_BYTES);
  }

  private static int computeChecksum(ByteBuffer block) {
    CRC32C checksum = new CRC32C();
    checksum.update(block);
    return (int) checksum.getValue();
  }

  /** Ignores interrupts, because {@code call} uses the caller's buffer until it returns. */
  @CanIgnoreReturnValue
  @VisibleForTesting
  static <T> T callOnWorker(Callable<T> call) throws IOException {
    FutureTask<T> task = new FutureTask<>(call);
    try {
      EXECUTOR.execute(task);
    } catch (RejectedExecutionException _) {
      task.run();
    }
    try {
      return Objects.requireNonNull(Uninterruptibles.getUninterruptibly(task));
    } catch (ExecutionException e) {
      Throwable cause = Objects.requireNonNull(e.getCause());
      Throwables.throwIfUnchecked(cause);
      throw (IOException) cause;
    }
  }
}
