package dev.mover.git.store;

import com.google.common.collect.Sets;
import dev.mover.git.store.ChunkedFile.Chunk;
import dev.mover.runtime.BulkOutputStream;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.file.DirectIo;
import dev.mover.runtime.file.PageCache;
import dev.mover.runtime.file.PendingReads;
import dev.mover.storage.spi.CorruptCopyException;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.zip.CRC32C;

/**
 * Background reads and writes of a pack or index file, at aligned offsets. Large files use direct
 * I/O, which is several times faster than buffered writes followed by an fsync, and leaves the page
 * cache to clients.
 */
final class PackFile implements Closeable {
  static final int MIN_DIRECT_FILE_BYTES = 512 << 10;
  private static final int BLOCK_BYTES = BackgroundScheduler.MAX_OPERATION_BYTES;

  /** A buffer is held only during a disk operation, so there are as many as run at a time. */
  private static final Queue<ByteBuffer> IDLE_BUFFERS = new ConcurrentLinkedQueue<>();

  @FunctionalInterface
  private interface BlockAction {
    void processBlock(ByteBuffer buffer) throws IOException;
  }

  private final Path path;
  private final long sizeBytes;
  private final FileChannel channel;

  private PackFile(Path path, long sizeBytes, Set<OpenOption> options) throws IOException {
    this.path = path;
    this.sizeBytes = sizeBytes;
    channel =
        FileChannel.open(
            path, isDirect() ? Sets.union(options, Set.of(DirectIo.OPEN_OPTION)) : options);
  }

  static PackFile openForWriting(Path path, long sizeBytes) throws IOException {
    return new PackFile(
        path, sizeBytes, Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE));
  }

  /** Throws {@link CorruptCopyException} unless the file holds the chunk. */
  static void verifyChunk(Path path, Chunk chunk) throws IOException {
    CRC32C checksum = new CRC32C();
    try (PackFile file =
        new PackFile(path, chunk.file().getSizeBytes(), Set.of(StandardOpenOption.READ))) {
      file.readRange(chunk.getOffset(), chunk.getSizeBytes(), checksum::update);
    } catch (NoSuchFileException e) {
      throw new CorruptCopyException(chunk.file().name() + " is missing", e);
    }
    chunk.verifyChecksum((int) checksum.getValue());
  }

  /** Returns whether the file holds the chunk, and ends with it if it is the last. */
  static boolean isStored(Path path, Chunk chunk) throws IOException {
    if (chunk.file().getSizeBytes() < MIN_DIRECT_FILE_BYTES) {
      PageCache.evictFile(path);
    }
    try {
      verifyChunk(path, chunk);
    } catch (CorruptCopyException e) {
      return false;
    }
    long endOffset = chunk.getOffset() + chunk.getSizeBytes();
    return endOffset < chunk.file().getSizeBytes() || Files.size(path) == endOffset;
  }

  /** Returns false if the file is absent. {@code output} must not block. */
  static boolean tryCopyRange(Path path, long offset, int length, OutputStream output)
      throws IOException {
    try (PackFile file = new PackFile(path, Files.size(path), Set.of(StandardOpenOption.READ))) {
      file.readRange(offset, length, buffer -> BulkOutputStream.writeBuffer(buffer, output));
      return true;
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  /**
   * Writes {@code content}, which has {@code length} bytes, without an fsync. Returns its CRC32C.
   */
  int writeRange(long offset, int length, ByteBuffer content) throws IOException {
    if (content.remaining() < length) {
      throw new EOFException("the piece at offset " + offset + " is too short");
    }
    CRC32C checksum = new CRC32C();
    for (int position = 0; position < length; position += BLOCK_BYTES) {
      long blockOffset = offset + position;
      ByteBuffer block =
          content.slice(content.position() + position, Math.min(BLOCK_BYTES, length - position));
      runWrite(
          block.remaining(),
          buffer -> {
            checksum.update(buffer.put(block).flip());
            buffer.limit(alignLength(buffer.position())).position(0);
            while (buffer.hasRemaining()) {
              channel.write(buffer, blockOffset + buffer.position());
            }
          });
    }
    if (offset + length == sizeBytes) {
      channel.truncate(sizeBytes);
    }
    return (int) checksum.getValue();
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private void readRange(long offset, int length, BlockAction consumer) throws IOException {
    for (int position = 0; position < length; position += BLOCK_BYTES) {
      long blockOffset = offset + position;
      int blockBytes = Math.min(BLOCK_BYTES, length - position);
      runRead(
          alignLength(blockBytes),
          buffer -> {
            if (PendingReads.runRead(() -> channel.read(buffer, blockOffset)) < blockBytes) {
              throw new CorruptCopyException(path.getFileName() + " is truncated");
            }
            consumer.processBlock(buffer.position(0).limit(blockBytes));
          });
    }
  }

  private static void runRead(int lengthBytes, BlockAction action) throws IOException {
    var _ =
        BackgroundScheduler.PROCESS.runDiskRead(lengthBytes, () -> useBuffer(lengthBytes, action));
  }

  private static void runWrite(int lengthBytes, BlockAction action) throws IOException {
    var _ =
        BackgroundScheduler.PROCESS.runDiskWrite(lengthBytes, () -> useBuffer(lengthBytes, action));
  }

  private static int useBuffer(int lengthBytes, BlockAction action) throws IOException {
    ByteBuffer idle = IDLE_BUFFERS.poll();
    ByteBuffer buffer = idle != null ? idle : DirectIo.allocateBuffer(BLOCK_BYTES);
    try {
      action.processBlock(buffer.clear().limit(lengthBytes));
      return lengthBytes;
    } finally {
      IDLE_BUFFERS.add(buffer);
    }
  }

  private int alignLength(int length) {
    int unitBytes = isDirect() ? DirectIo.ALIGNMENT_BYTES : 1;
    return Math.ceilDiv(length, unitBytes) * unitBytes;
  }

  private boolean isDirect() {
    return sizeBytes >= MIN_DIRECT_FILE_BYTES;
  }
}
