package dev.mover.volume;

import dev.mover.storage.spi.InvalidRequestException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One read. A gateway sends a batch of them as one request body, and storage answers them in order.
 */
public record BlockRead(Type type, long offset, long length) {
  public static final int MAX_BATCH_COUNT = 256;

  /** The most data in the response to one batch, which storage holds in memory. */
  public static final int MAX_BATCH_BYTES = 32 << 20;

  private static final byte FORMAT_VERSION = 1;
  private static final int ENCODED_BYTES = 18;

  /** Selects the response. */
  public enum Type {
    /** Exactly {@code length} bytes. */
    DATA,
    /** A list of {@link Extent} that covers a non-empty prefix of the range. */
    EXTENTS
  }

  public void writeTo(OutputStream output) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(ENCODED_BYTES).put(FORMAT_VERSION);
    buffer.put((byte) (type == Type.DATA ? 0 : 1)).putLong(offset).putLong(length);
    output.write(buffer.array());
  }

  /** Parses a batch and checks that each range is non-empty and inside the volume. */
  public static List<BlockRead> readBatch(InputStream input, VolumeGeometry geometry)
      throws IOException {
    byte[] bytes = input.readNBytes(MAX_BATCH_COUNT * ENCODED_BYTES + 1);
    List<BlockRead> reads = new ArrayList<>();
    for (int offset = 0; offset == 0 || offset < bytes.length; offset += ENCODED_BYTES) {
      reads.add(
          parseRead(
              Arrays.copyOfRange(bytes, offset, Math.min(bytes.length, offset + ENCODED_BYTES)),
              geometry));
    }
    long dataBytes = countDataBytes(reads);
    if (dataBytes > MAX_BATCH_BYTES) {
      throw new InvalidRequestException(
          "volume read of %d bytes exceeds the limit of %d".formatted(dataBytes, MAX_BATCH_BYTES));
    }
    return reads;
  }

  public static long countDataBytes(List<BlockRead> reads) {
    return reads.stream().filter(read -> read.type == Type.DATA).mapToLong(BlockRead::length).sum();
  }

  private static BlockRead parseRead(byte[] bytes, VolumeGeometry geometry)
      throws InvalidRequestException {
    if (bytes.length != ENCODED_BYTES || bytes[0] != FORMAT_VERSION || (bytes[1] & ~1) != 0) {
      throw new InvalidRequestException("volume read has an unsupported encoding");
    }
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    long offset = buffer.getLong(2);
    long length = buffer.getLong(10);
    if (length == 0 || !geometry.containsRange(offset, length)) {
      throw new InvalidRequestException(
          "read of %d bytes at offset %d is invalid for a volume of %d bytes"
              .formatted(length, offset, geometry.sizeBytes()));
    }
    return new BlockRead(bytes[1] == 0 ? Type.DATA : Type.EXTENTS, offset, length);
  }
}
