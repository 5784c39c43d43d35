package dev.mover.replication.store;

import static dev.mover.runtime.file.DirectIo.ALIGNMENT_BYTES;

import dev.mover.runtime.file.DirectIo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Combines sequential writes to a segment file into whole blocks. A partial last block is padded
 * with zeros and written again, with an unchanged prefix, once more bytes follow. Not thread-safe.
 */
final class WriteBuffer {
  private static final byte[] PADDING = new byte[ALIGNMENT_BYTES];

  private final ByteBuffer buffer = DirectIo.allocateBuffer(1 << 20);
  private final AtomicInteger spaceWaiterCount;
  private @Nullable SegmentFile file;

  /** The file offset of the buffer's first byte. */
  private long offset;

  /** The length of the buffer's prefix that the file already has. */
  private int writtenBytes;

  WriteBuffer(AtomicInteger spaceWaiterCount) {
    this.spaceWaiterCount = spaceWaiterCount;
  }

  /** Directs later writes to the start of {@code nextFile}. */
  void startFile(SegmentFile nextFile) throws IOException {
    drain();
    file = nextFile;
    offset = 0;
    writtenBytes = 0;
    buffer.clear();
  }

  void write(ByteBuffer source) throws IOException {
    while (source.hasRemaining()) {
      int count = Math.min(source.remaining(), buffer.remaining());
      buffer.put(source.slice(source.position(), count));
      source.position(source.position() + count);
      if (!buffer.hasRemaining()) {
        drain();
      }
    }
  }

  void drain() throws IOException {
    int count = buffer.position();
    if (count == writtenBytes) {
      return;
    }
    buffer.put(PADDING, 0, Math.floorMod(-count, ALIGNMENT_BYTES));
    Objects.requireNonNull(file).writeBlocksWithRetry(buffer.flip(), offset, spaceWaiterCount);
    writtenBytes = count % ALIGNMENT_BYTES;
    offset += count - writtenBytes;
    buffer.limit(count).position(count - writtenBytes).compact();
  }
}
