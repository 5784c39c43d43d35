package dev.mover.runtime.file;

import com.google.common.hash.Hasher;
import dev.mover.runtime.concurrent.ProgressMonitor;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;

/** Reads files without reading their holes. */
public final class SparseFiles {
  private static final int BLOCK_BYTES = 4096;

  private SparseFiles() {}

  /**
   * Passes the offset and content of each non-zero block of {@code file} to {@code hasher}, so the
   * result does not depend on which zeros are allocated.
   */
  public static void hashContent(Path file, Hasher hasher) throws IOException {
    int descriptor = SystemCalls.open(file, SystemCalls.O_RDONLY);
    SystemCalls.checkResult(descriptor, file);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment block = arena.allocate(BLOCK_BYTES);
      MemorySegment zeros = arena.allocate(BLOCK_BYTES);
      long offset = SystemCalls.lseek(descriptor, 0, SystemCalls.SEEK_DATA);
      while (offset != -SystemCalls.ENXIO) {
        SystemCalls.checkResult(offset, file);
        SystemCalls.checkResult(SystemCalls.pread(descriptor, block.fill((byte) 0), offset), file);
        if (block.mismatch(zeros) >= 0) {
          hasher.putLong(offset).putBytes(block.asByteBuffer());
        }
        ProgressMonitor.recordProgress();
        offset = SystemCalls.lseek(descriptor, offset + BLOCK_BYTES, SystemCalls.SEEK_DATA);
      }
    } finally {
      SystemCalls.close(descriptor);
    }
  }
}
