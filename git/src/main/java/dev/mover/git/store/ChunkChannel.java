package dev.mover.git.store;

import com.google.common.collect.Sets;
import com.google.common.io.ByteStreams;
import dev.mover.git.store.ChunkedFile.Chunk;
import dev.mover.runtime.BulkIo;
import dev.mover.runtime.DirectIo;
import dev.mover.storage.spi.CorruptCopyException;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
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
import java.util.concurrent.Semaphore;
import java.util.zip.CRC32C;

/**
 * Writes or verifies one chunk of a file. Large files use direct I/O, which is several times faster
 * than buffered writes followed by an fsync, and leaves the page cache to clients.
 */
final class ChunkChannel implements Closeable {
  private static final int MIN_DIRECT_FILE_BYTES = 4 << 20;

  private static final int DIRECT_BUFFER_BYTES = 2 * BulkIo.MAX_TRANSFER_BYTES;

  // A bandwidth limit can make a writer hold its buffer for long, so readers have their own.
  private static final Semaphore WRITE_BUFFER_PERMITS = new Semaphore(12, true);
  private static final Semaphore READ_BUFFER_PERMITS = new Semaphore(4, true);
  private static final Queue<ByteBuffer> IDLE_DIRECT_BUFFERS = new ConcurrentLinkedQueue<>();

  private final Chunk chunk;
  private final FileChannel channel;
  private final Semaphore bufferPermits;
  private final ByteBuffer buffer;

  private ChunkChannel(Path path, Chunk chunk, Set<OpenOption> options) throws IOException {
    boolean direct = chunk.file().getSizeBytes() >= MIN_DIRECT_FILE_BYTES;
    this.chunk = chunk;
    this.channel =
        FileChannel.open(
            path, direct ? Sets.union(options, Set.of(DirectIo.OPEN_OPTION)) : options);
    this.bufferPermits =
        options.contains(StandardOpenOption.WRITE) ? WRITE_BUFFER_PERMITS : READ_BUFFER_PERMITS;
    this.buffer =
        direct ? acquireDirectBuffer(bufferPermits) : ByteBuffer.wrap(chunk.allocateCopyBuffer());
  }

  static ChunkChannel openForWriting(Path path, Chunk chunk) throws IOException {
    return new ChunkChannel(
        path, chunk, Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE));
  }

  /** Throws {@link CorruptCopyException} unless the file holds the chunk. */
  static void verifyChunk(Path path, Chunk chunk) throws IOException {
    try (ChunkChannel channel = new ChunkChannel(path, chunk, Set.of(StandardOpenOption.READ))) {
      chunk.verifyChecksum(channel.readChecksum());
    } catch (NoSuchFileException e) {
      throw new CorruptCopyException(chunk.file().name() + " is missing", e);
    }
  }

  /** Returns whether the file holds the chunk, and ends with it if it is the last. */
  static boolean isStored(Path path, Chunk chunk) throws IOException {
    try {
      verifyChunk(path, chunk);
    } catch (CorruptCopyException e) {
      return false;
    }
    long endOffset = chunk.getOffset() + chunk.getSizeBytes();
    return endOffset < chunk.file().getSizeBytes() || Files.size(path) == endOffset;
  }

  /** Copies exactly the chunk from {@code input}, without an fsync, and verifies its checksum. */
  void receiveChunk(InputStream input) throws IOException {
    byte[] part = buffer.isDirect() ? chunk.allocateCopyBuffer() : buffer.array();
    chunk.copyParts(
        part,
        (position, length) -> {
          ByteStreams.readFully(input, part, 0, length);
          buffer.put(part, 0, length);
          int receivedBytes = position + length;
          if (receivedBytes == chunk.getSizeBytes() || !buffer.hasRemaining()) {
            writeBuffer(chunk.getOffset() + receivedBytes - buffer.position());
          }
        });
    if (chunk.getOffset() + chunk.getSizeBytes() == chunk.file().getSizeBytes()) {
      channel.truncate(chunk.file().getSizeBytes());
    }
  }

  @Override
  public void close() throws IOException {
    if (buffer.isDirect()) {
      IDLE_DIRECT_BUFFERS.add(buffer);
      bufferPermits.release();
    }
    channel.close();
  }

  private void writeBuffer(long position) throws IOException {
    while (buffer.isDirect() && buffer.position() % DirectIo.ALIGNMENT_BYTES != 0) {
      buffer.put((byte) 0);
    }
    buffer.flip();
    while (buffer.hasRemaining()) {
      long offset = position + buffer.position();
      var _ =
          buffer.isDirect() ? BulkIo.write(channel, buffer, offset) : channel.write(buffer, offset);
    }
    buffer.clear();
  }

  private CRC32C readChecksum() throws IOException {
    if (channel.size() < chunk.getOffset() + chunk.getSizeBytes()) {
      throw new CorruptCopyException(chunk.file().name() + " is truncated");
    }
    CRC32C checksum = new CRC32C();
    for (int position = 0; position < chunk.getSizeBytes(); ) {
      long offset = chunk.getOffset() + position;
      buffer.clear();
      int length =
          buffer.isDirect() ? BulkIo.read(channel, buffer, offset) : channel.read(buffer, offset);
      if (length <= 0) {
        throw new CorruptCopyException(chunk.file().name() + " is truncated");
      }
      checksum.update(buffer.flip().limit(Math.min(length, chunk.getSizeBytes() - position)));
      position += length;
    }
    return checksum;
  }

  private static ByteBuffer acquireDirectBuffer(Semaphore permits) {
    permits.acquireUninterruptibly();
    ByteBuffer idle = IDLE_DIRECT_BUFFERS.poll();
    if (idle != null) {
      return idle.clear();
    }
    return DirectIo.allocateBuffer(DIRECT_BUFFER_BYTES);
  }
}
