package dev.mover.runtime;

import java.nio.ByteBuffer;
import java.nio.file.OpenOption;

/** Support for file I/O that bypasses the page cache. */
public final class DirectIo {
  /** Opens a file with {@code O_DIRECT}. */
  public static final OpenOption OPEN_OPTION = loadOpenOption();

  /** The alignment of every transfer's offset, length and memory. */
  public static final int ALIGNMENT_BYTES = 4096;

  private DirectIo() {}

  /** Returns a zeroed, aligned buffer. {@code sizeBytes} is a multiple of the alignment. */
  public static ByteBuffer allocateBuffer(int sizeBytes) {
    return ByteBuffer.allocateDirect(sizeBytes + ALIGNMENT_BYTES)
        .alignedSlice(ALIGNMENT_BYTES)
        .slice(0, sizeBytes);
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
