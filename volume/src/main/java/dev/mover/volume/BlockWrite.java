package dev.mover.volume;

import static dev.mover.volume.VolumeGeometry.CHUNK_BYTES;

import com.google.protobuf.ByteString;
import dev.mover.storage.spi.BodyMemory;
import dev.mover.storage.spi.InvalidRequestException;
import dev.mover.storage.spi.PreparedWrite;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;

/**
 * One write of a byte range, with any alignment. A gateway sends a batch of them as one request
 * body, and storage applies the batch atomically and in order.
 *
 * @param data {@code length} bytes, or empty to write zeros
 */
public record BlockWrite(long offset, long length, ByteString data) {
  public static final int MAX_DATA_BYTES = 4 << 20;

  /** Bounds the hashes that the leader reads to decide one batch. */
  public static final long MAX_ZERO_BYTES = 1L << 30;

  /** An upper bound on the part of a change that does not depend on its writes. */
  private static final int CHANGE_HEADER_BYTES = 64;

  private static final byte FORMAT_VERSION = 1;

  /** Adds up the writes of one batch and compares them with its limits. */
  public static final class BatchSize {
    private long changeBytes = CHANGE_HEADER_BYTES;
    private long zeroBytes;

    /**
     * Counts {@code write} and returns true, or returns false if the batch has no capacity for it.
     */
    public boolean tryAdd(BlockWrite write) {
      long newChangeBytes = changeBytes + write.getMaxChangeBytes();
      long newZeroBytes = zeroBytes + (write.isZeroing() ? write.length : 0);
      if (newChangeBytes > PreparedWrite.MAX_BODY_BYTES || newZeroBytes > MAX_ZERO_BYTES) {
        return false;
      }
      changeBytes = newChangeBytes;
      zeroBytes = newZeroBytes;
      return true;
    }

    /** Returns an upper bound on the size of the change that the batch produces. */
    public int getMaxChangeBytes() {
      return (int) changeBytes;
    }
  }

  public static BlockWrite ofData(long offset, ByteString data) {
    return new BlockWrite(offset, data.size(), data);
  }

  public static BlockWrite ofZeros(long offset, long length) {
    return new BlockWrite(offset, length, ByteString.EMPTY);
  }

  public boolean isZeroing() {
    return data.isEmpty();
  }

  /** Returns false for a trim of whole chunks, which a full namespace accepts. */
  public boolean needsSpace() {
    return !isZeroing() || (offset | length) % CHUNK_BYTES != 0;
  }

  public long getEndOffset() {
    return offset + length;
  }

  /** Returns the part of this write between two volume offsets. */
  public BlockWrite getSlice(long startOffset, long endOffset) {
    return isZeroing()
        ? ofZeros(startOffset, endOffset - startOffset)
        : ofData(
            startOffset, data.substring((int) (startOffset - offset), (int) (endOffset - offset)));
  }

  /** Splits a write that does not fit an empty batch, at chunk boundaries, into parts that do. */
  public List<BlockWrite> splitToFit() {
    long maxBytes = isZeroing() ? MAX_ZERO_BYTES : MAX_DATA_BYTES;
    List<BlockWrite> parts = new ArrayList<>(1);
    for (long start = offset; start < getEndOffset(); ) {
      long end =
          getEndOffset() - start <= maxBytes
              ? getEndOffset()
              : start - start % CHUNK_BYTES + maxBytes;
      parts.add(getSlice(start, end));
      start = end;
    }
    return parts;
  }

  public static void writeBatch(List<BlockWrite> writes, OutputStream output) throws IOException {
    DataOutputStream fields = new DataOutputStream(output);
    fields.writeByte(FORMAT_VERSION);
    fields.writeInt(writes.size());
    for (BlockWrite write : writes) {
      fields.writeBoolean(write.isZeroing());
      fields.writeLong(write.offset);
      fields.writeLong(write.length);
      ByteStrings.writeWithoutCopy(write.data, output);
    }
  }

  /** Parses a batch, checks each range against {@code geometry}, and adds it to {@code size}. */
  public static List<BlockWrite> readBatch(
      InputStream input, VolumeGeometry geometry, BatchSize size) throws IOException {
    DataInputStream fields = new DataInputStream(input);
    BodyMemory memory = input instanceof BodyMemory charged ? charged : _ -> {};
    try {
      int version = fields.readUnsignedByte();
      if (version != FORMAT_VERSION) {
        throw new InvalidRequestException("volume write has unsupported format version " + version);
      }
      List<BlockWrite> writes = new ArrayList<>();
      for (long count = Integer.toUnsignedLong(fields.readInt()); count > 0; count--) {
        BlockWrite write =
            readWrite(
                fields,
                geometry,
                length -> memory.reserveBuffers(size.getMaxChangeBytes() + length));
        if (!size.tryAdd(write)) {
          throw new InvalidRequestException(
              "volume write exceeds the batch limit at index " + writes.size());
        }
        writes.add(write);
      }
      if (fields.read() >= 0) {
        throw new InvalidRequestException("volume write has trailing bytes");
      }
      return writes;
    } catch (EOFException e) {
      throw new InvalidRequestException("volume write is truncated", e);
    }
  }

  private static BlockWrite readWrite(
      DataInputStream input, VolumeGeometry geometry, BodyMemory memory) throws IOException {
    boolean zeroing = input.readBoolean();
    long offset = input.readLong();
    long length = input.readLong();
    if (length == 0
        || length > (zeroing ? MAX_ZERO_BYTES : MAX_DATA_BYTES)
        || !geometry.containsRange(offset, length)) {
      throw new InvalidRequestException(
          "write of %d bytes at offset %d is invalid for a volume of %d bytes"
              .formatted(length, offset, geometry.sizeBytes()));
    }
    if (zeroing) {
      return ofZeros(offset, length);
    }
    memory.reserveBuffers(length);
    return ofData(offset, ByteStrings.readExactly(input, (int) length));
  }

  /** Allows for hashes, record headers, group sums, and partial chunks that become whole ones. */
  private long getMaxChangeBytes() {
    boolean aligned = (offset | length) % CHUNK_BYTES == 0;
    long chunkCount = data.size() / CHUNK_BYTES + (aligned ? 0L : 2L);
    return chunkCount * (CHUNK_BYTES + 64) + 128;
  }
}
