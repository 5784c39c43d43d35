package dev.mover.storage.transfer;

import dev.mover.runtime.file.DirectIo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Times requests for one block of a device. They bypass the page cache, so a read never waits for
 * the writeback of a concurrent write. Thread-safe.
 */
final class DiskProbe {
  private final Path file;

  /** Concurrent requests share it, because its content is always zero. */
  private final ByteBuffer block = DirectIo.allocateBuffer(DirectIo.ALIGNMENT_BYTES);

  DiskProbe(Path file) {
    this.file = file;
  }

  /** Reads the block of {@link #measureSync}, and returns the duration in nanoseconds. */
  long measureRead() throws IOException {
    try (FileChannel channel = openFile()) {
      long startNanos = System.nanoTime();
      channel.read(block.duplicate(), 0);
      return System.nanoTime() - startNanos;
    }
  }

  /** Writes and syncs one block, and returns the duration in nanoseconds. */
  long measureSync() throws IOException {
    try (FileChannel channel = openFile()) {
      long startNanos = System.nanoTime();
      channel.write(block.duplicate(), 0);
      channel.force(false);
      return System.nanoTime() - startNanos;
    }
  }

  private FileChannel openFile() throws IOException {
    return FileChannel.open(
        file,
        StandardOpenOption.CREATE,
        StandardOpenOption.READ,
        StandardOpenOption.WRITE,
        DirectIo.OPEN_OPTION);
  }
}
