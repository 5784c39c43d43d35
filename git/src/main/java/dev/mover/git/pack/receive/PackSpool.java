package dev.mover.git.pack.receive;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.mover.git.pack.PackLimits;
import dev.mover.git.pack.io.ByteSource;
import dev.mover.runtime.BulkOutputStream;
import dev.mover.storage.spi.TemporaryStorage;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Holds a pushed pack in memory, or in a temporary file once it outgrows the inline limit. */
final class PackSpool extends BulkOutputStream {
  private static final int MAX_MEMORY_BYTES = 1 << 20;

  private final TemporaryStorage temporaryStorage;
  private byte[] buffer;
  private @Nullable Path path;
  private @Nullable RandomAccessFile file;
  private long sizeBytes;

  PackSpool(TemporaryStorage temporaryStorage, long expectedBytes) {
    this.temporaryStorage = temporaryStorage;
    this.buffer = new byte[(int) Math.min(expectedBytes, MAX_MEMORY_BYTES)];
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  boolean isInMemory() {
    return file == null;
  }

  /** Appends {@code input} to content that is in memory. */
  void appendStream(InputStream input) throws IOException {
    sizeBytes += input.readNBytes(buffer, (int) sizeBytes, buffer.length - (int) sizeBytes);
    byte[] chunk = new byte[256];
    for (int length; (length = input.readNBytes(chunk, 0, chunk.length)) > 0; ) {
      write(chunk, 0, length);
      if (length == chunk.length && chunk.length < MAX_MEMORY_BYTES / 4) {
        chunk = new byte[chunk.length * 4];
      }
    }
  }

  /** Returns the current content; the result is invalid after the next modification. */
  ByteSource getContent() {
    ByteSource whole =
        path == null ? ByteSource.wrapArray(buffer) : ByteSource.wrapFile(path, sizeBytes);
    return whole.asClientInput(sizeBytes);
  }

  /**
   * May share the buffer, so the spool must not be modified afterwards. The result keeps no unused
   * capacity, because the memory budget counts only its size.
   */
  ByteString getMemoryContent() {
    return sizeBytes == buffer.length
        ? UnsafeByteOperations.unsafeWrap(buffer)
        : ByteString.copyFrom(buffer, 0, (int) sizeBytes);
  }

  /** Removes and returns the last {@code length} bytes; later writes must replace them. */
  byte[] removeSuffix(int length) throws IOException {
    sizeBytes -= length;
    if (file == null) {
      return Arrays.copyOfRange(buffer, (int) sizeBytes, (int) sizeBytes + length);
    }
    byte[] suffix = new byte[length];
    file.seek(sizeBytes);
    file.readFully(suffix);
    return suffix;
  }

  void replacePrefix(byte[] prefix) throws IOException {
    writeAt(0, prefix, 0, prefix.length);
  }

  /** Moves the content to a file, if it is not in one yet, and returns the path. */
  Path spillToFile() throws IOException {
    if (path == null) {
      temporaryStorage.chargeSpace(sizeBytes);
      path = temporaryStorage.allocateTemporaryPath();
      file = new RandomAccessFile(path.toFile(), "rw");
      file.write(buffer, 0, (int) sizeBytes);
      buffer = new byte[0];
    }
    return path;
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    long newSizeBytes = sizeBytes + length;
    PackLimits.checkLimit("pack size in bytes", newSizeBytes, PackLimits.MAX_PACK_BYTES);
    if (newSizeBytes > MAX_MEMORY_BYTES) {
      spillToFile();
    } else if (isInMemory() && newSizeBytes > buffer.length) {
      buffer = Arrays.copyOf(buffer, (int) Math.min(2 * newSizeBytes, MAX_MEMORY_BYTES));
    }
    writeAt(sizeBytes, bytes, offset, length);
    sizeBytes = newSizeBytes;
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }

  private void writeAt(long position, byte[] bytes, int offset, int length) throws IOException {
    if (file == null) {
      System.arraycopy(bytes, offset, buffer, (int) position, length);
    } else {
      temporaryStorage.chargeSpace(length);
      file.seek(position);
      file.write(bytes, offset, length);
    }
  }
}
