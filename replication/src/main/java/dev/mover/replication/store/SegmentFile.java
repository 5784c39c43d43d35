package dev.mover.replication.store;

import dev.mover.runtime.file.DirectIo;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.runtime.file.FullDisk;
import dev.mover.runtime.file.PageCache;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An open file that holds a {@link Segment} or is spare. Its name carries no meaning. Writes bypass
 * the page cache if the file system permits, so that a sync never waits behind its writeback.
 */
record SegmentFile(Path path, FileChannel readChannel, FileChannel writeChannel)
    implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentFile.class);

  /** Bounds the direct buffer that the JDK caches for each thread that reads into the heap. */
  private static final int MAX_READ_BYTES = 256 << 10;

  static SegmentFile open(Path path) throws IOException {
    PageCache.evictFile(path);
    FileChannel channel =
        FileChannel.open(
            path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
    try {
      if (DirectIo.ALIGNMENT_BYTES % Files.getFileStore(path).getBlockSize() == 0) {
        return new SegmentFile(
            path, channel, FileChannel.open(path, StandardOpenOption.WRITE, DirectIo.OPEN_OPTION));
      }
    } catch (IOException | UnsupportedOperationException e) {
      LOG.debug("Direct I/O is unavailable for {}", path, e);
    }
    return new SegmentFile(path, channel, channel);
  }

  long getSizeBytes() throws IOException {
    return readChannel.size();
  }

  /** Returns false if the file ends before {@code target} is full. */
  boolean readFully(byte[] target, long offset) throws IOException {
    int position = 0;
    while (position < target.length) {
      int length = Math.min(MAX_READ_BYTES, target.length - position);
      int count = readChannel.read(ByteBuffer.wrap(target, position, length), offset + position);
      if (count < 0) {
        return false;
      }
      position += count;
    }
    return true;
  }

  /** {@code source} and {@code offset} are aligned for {@link DirectIo}. */
  void writeBlocks(ByteBuffer source, long offset) throws IOException {
    long position = offset;
    while (source.hasRemaining()) {
      position += writeChannel.write(source, position);
    }
  }

  /** Like {@link #writeBlocks}, but waits while the disk is full. To Raft, that is a slow disk. */
  void writeBlocksWithRetry(ByteBuffer source, long offset, AtomicInteger waiterCount)
      throws IOException {
    FullDisk.retryWrite(path, () -> writeBlocks(source.duplicate(), offset), waiterCount);
  }

  void sync() throws IOException {
    DurableFiles.syncFile(writeChannel);
  }

  @Override
  public void close() throws IOException {
    try (readChannel) {
      writeChannel.close();
    }
  }
}
