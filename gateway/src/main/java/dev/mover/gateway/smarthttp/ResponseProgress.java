package dev.mover.gateway.smarthttp;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/**
 * The length and checksum of a git response so far, without its keepalive packets, whose number
 * depends on timing. Not thread-safe.
 */
final class ResponseProgress {
  static final ByteString KEEPALIVE = ByteString.copyFrom("0005\1", US_ASCII);
  static final int LENGTH_BYTES = 4;
  static final long UNFRAMED_LENGTH = Long.MAX_VALUE;

  private static final byte[] KEEPALIVE_BYTES = KEEPALIVE.toByteArray();

  /** Two polynomials give 64 bits, and the processor computes both. */
  private final CRC32 firstChecksum = new CRC32();

  private final CRC32C secondChecksum = new CRC32C();

  /** The start of a packet that may still turn out to be a keepalive. */
  private final byte[] header = new byte[KEEPALIVE_BYTES.length];

  private int headerBytes;
  private long checksummedBytes;
  private long remainingPacketBytes;

  long getPosition() {
    return checksummedBytes + headerBytes;
  }

  /**
   * Returns a lower bound of the bytes that are needed to reach {@code target}; 0 once it is
   * reached.
   */
  long countMissingBytes(ResponseProgress target) {
    long minBytes = checksummedBytes < target.checksummedBytes ? 1 : 0;
    return Math.max(minBytes, target.getPosition() - getPosition());
  }

  boolean hasSameContent(ResponseProgress other) {
    return checksummedBytes == other.checksummedBytes
        && firstChecksum.getValue() == other.firstChecksum.getValue()
        && secondChecksum.getValue() == other.secondChecksum.getValue()
        && Arrays.equals(header, 0, headerBytes, other.header, 0, other.headerBytes);
  }

  void addBytes(byte[] source, int offset, int length) {
    int end = offset + length;
    for (int index = offset; index < end; ) {
      if (remainingPacketBytes > 0) {
        int byteCount = (int) Math.min(remainingPacketBytes, end - index);
        updateChecksums(source, index, byteCount);
        remainingPacketBytes -= byteCount;
        index += byteCount;
      } else {
        addHeaderByte(source[index++]);
      }
    }
  }

  private void addHeaderByte(byte value) {
    header[headerBytes++] = value;
    if (Arrays.equals(header, 0, headerBytes, KEEPALIVE_BYTES, 0, headerBytes)) {
      headerBytes %= KEEPALIVE_BYTES.length;
    } else if (headerBytes >= LENGTH_BYTES) {
      remainingPacketBytes = Math.max(0, parsePacketLength(header) - headerBytes);
      updateChecksums(header, 0, headerBytes);
      headerBytes = 0;
    }
  }

  /** Without a side band, a pack has no framing and extends to the end of the response. */
  static long parsePacketLength(byte[] header) {
    long length = 0;
    for (int index = 0; index < LENGTH_BYTES; index++) {
      int digit = Character.digit(header[index], 16);
      if (digit < 0) {
        return UNFRAMED_LENGTH;
      }
      length = 16 * length + digit;
    }
    return length;
  }

  private void updateChecksums(byte[] source, int offset, int length) {
    firstChecksum.update(source, offset, length);
    secondChecksum.update(source, offset, length);
    checksummedBytes += length;
  }
}
