package dev.mover.git.pack;

import dev.mover.git.pack.io.ByteCursor;
import dev.mover.git.pack.io.ByteSource;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Decodes git's delta format. Unlike JGit's decoder it rejects a delta that produces fewer bytes
 * than it declares, which stock git could not read back.
 */
public final class Delta {
  /** The two sizes that start a delta fit in this many bytes. */
  public static final int MAX_HEADER_BYTES = 16;

  private static final int MIN_DELTA_BYTES = 4;
  private static final int MAX_INSTRUCTION_BYTES = 128;
  private static final int STREAM_BUFFER_BYTES = 64 << 10;

  private final byte[] bytes;
  private final @Nullable InputStream input;
  private final ByteSource origin;
  private final long baseBytes;
  private final long resultBytes;
  private int index;
  private int limit;
  private long producedBytes;

  /** The current instruction: a range of the base if it copies, otherwise of {@link #bytes}. */
  private boolean copies;

  private long start;
  private int length;

  /** Parses the header; {@code bytes} may be only a prefix if the delta is not applied. */
  public Delta(byte[] bytes, ByteSource origin) throws IOException {
    this(bytes, bytes.length, null, origin);
  }

  /** Parses the header of a delta that is read from {@code input} while it is applied. */
  public Delta(InputStream input, ByteSource origin) throws IOException {
    this(new byte[STREAM_BUFFER_BYTES], 0, input, origin);
  }

  private Delta(byte[] bytes, int limit, @Nullable InputStream input, ByteSource origin)
      throws IOException {
    this.bytes = bytes;
    this.limit = limit;
    this.input = input;
    this.origin = origin;
    refillBuffer();
    this.baseBytes = readSize();
    this.resultBytes = readSize();
  }

  public long getBaseBytes() {
    return baseBytes;
  }

  public long getResultBytes() {
    return resultBytes;
  }

  byte[] applyTo(byte[] base) throws IOException {
    checkBaseSize(base.length);
    byte[] result = new byte[Math.toIntExact(resultBytes)];
    for (int resultIndex = 0; readInstruction(); resultIndex += length) {
      System.arraycopy(copies ? base : bytes, (int) start, result, resultIndex, length);
    }
    return result;
  }

  /** Streams the result. {@code base} must be retained. */
  public void applyTo(ByteSource base, ByteCursor baseCursor, OutputStream result)
      throws IOException {
    checkBaseSize(base.getSizeBytes());
    while (readInstruction()) {
      if (copies) {
        baseCursor.seek(base, start);
        baseCursor.copyTo(result, start + length);
      } else {
        result.write(bytes, (int) start, length);
      }
    }
  }

  private void checkBaseSize(long sizeBytes) throws IOException {
    if (sizeBytes != baseBytes || limit < MIN_DELTA_BYTES) {
      throw origin.createFormatError("delta does not match the size of its base");
    }
  }

  /** Returns false at the end of the delta. */
  private boolean readInstruction() throws IOException {
    refillBuffer();
    if (index == limit) {
      if (producedBytes != resultBytes) {
        throw origin.createFormatError("delta produces fewer bytes than it declares");
      }
      return false;
    }
    int command = readByte();
    copies = (command & 0x80) != 0;
    if (copies) {
      start = readOperand(command, 4);
      length = (int) readOperand(command >> 4, 3);
      length = length == 0 ? 0x10000 : length;
    } else {
      start = index;
      length = command;
      index += length;
    }
    producedBytes += length;
    if (length == 0
        || start + length > (copies ? baseBytes : limit)
        || producedBytes > resultBytes) {
      throw origin.createFormatError("delta instruction is out of range");
    }
    return true;
  }

  private void refillBuffer() throws IOException {
    if (input != null && limit - index < MAX_INSTRUCTION_BYTES) {
      limit -= index;
      System.arraycopy(bytes, index, bytes, 0, limit);
      index = 0;
      limit += input.readNBytes(bytes, limit, bytes.length - limit);
    }
  }

  private long readOperand(int presentBytesMask, int byteCount) throws IOException {
    long value = 0;
    for (int byteIndex = 0; byteIndex < byteCount; byteIndex++) {
      if ((presentBytesMask & (1 << byteIndex)) != 0) {
        value |= (long) readByte() << (8 * byteIndex);
      }
    }
    return value;
  }

  private long readSize() throws IOException {
    long size = 0;
    for (int byteIndex = 0; byteIndex < MAX_HEADER_BYTES / 2; byteIndex++) {
      int current = readByte();
      size |= (long) (current & 0x7f) << (7 * byteIndex);
      if ((current & 0x80) == 0) {
        return size;
      }
    }
    throw origin.createFormatError("delta size overflows");
  }

  private int readByte() throws IOException {
    if (index >= limit) {
      throw origin.createFormatError("delta is truncated");
    }
    return bytes[index++] & 0xff;
  }
}
