package dev.mover.protocol;

import com.google.protobuf.ByteString;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HexFormat;

/**
 * An order-independent hash of a set: the sum, modulo 2^256, of the SHA-256 hashes of its elements.
 * Adding or removing an element takes constant time. {@code word0} is the most significant word.
 *
 * <p>Whoever can compute the hashes of chosen elements can find sets with equal sums in about a
 * minute, so volumes key theirs. An unkeyed digest detects accidents only.
 */
public record Digest(long word0, long word1, long word2, long word3) {
  public static final Digest EMPTY = new Digest(0, 0, 0, 0);

  /** The digest of a Seal that is repeated because the log has lost it. No replica matches it. */
  public static final Digest UNKNOWN = new Digest(-1, -1, -1, -1);

  /** The length of the secret that keys the element hashes of a volume. */
  public static final int HASH_KEY_BYTES = 32;

  private static final byte FORMAT_VERSION = 1;
  private static final int ENCODED_BYTES = 33;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  /** Returns the digest of the one element whose SHA-256 hash starts at {@code offset}. */
  public static Digest fromHash(byte[] hashes, int offset) {
    ByteBuffer buffer = ByteBuffer.wrap(hashes, offset, 32);
    return new Digest(buffer.getLong(), buffer.getLong(), buffer.getLong(), buffer.getLong());
  }

  /** Returns the digest of the elements whose SHA-256 hashes fill {@code hashes}. */
  public static Digest fromHashes(byte[] hashes) {
    long[] words = new long[4];
    long carry = 0;
    for (int index = 3; index >= 0; index--) {
      // Each half of the word has 32 spare bits, so the loop needs no carry.
      long low = carry;
      long high = 0;
      for (int offset = index * Long.BYTES; offset < hashes.length; offset += 32) {
        long word = (long) WORDS.get(hashes, offset);
        low += word & 0xffffffffL;
        high += word >>> 32;
      }
      words[index] = (high << 32) + low;
      carry = (high + (low >>> 32)) >>> 32;
    }
    return new Digest(words[0], words[1], words[2], words[3]);
  }

  /** Parses the result of {@link #toBytes}. */
  public static Digest fromBytes(ByteString bytes) {
    if (bytes.size() != ENCODED_BYTES || bytes.byteAt(0) != FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "unsupported digest encoding: " + HexFormat.of().formatHex(bytes.toByteArray()));
    }
    return fromHash(bytes.toByteArray(), 1);
  }

  public Digest plus(Digest other) {
    return addWords(other.word0, other.word1, other.word2, other.word3, 0);
  }

  public Digest minus(Digest other) {
    return addWords(~other.word0, ~other.word1, ~other.word2, ~other.word3, 1);
  }

  /** Returns the stored and wire form: a format version byte, then the sum in big-endian order. */
  public ByteString toBytes() {
    ByteBuffer buffer = ByteBuffer.allocate(ENCODED_BYTES).put(FORMAT_VERSION);
    return ByteString.copyFrom(
        buffer.putLong(word0).putLong(word1).putLong(word2).putLong(word3).flip());
  }

  @Override
  public String toString() {
    return HexFormat.of().formatHex(toBytes().toByteArray());
  }

  private Digest addWords(long other0, long other1, long other2, long other3, long carry) {
    long sum3 = word3 + other3 + carry;
    long sum2 = word2 + other2 + computeCarry(word3, other3, sum3);
    long sum1 = word1 + other1 + computeCarry(word2, other2, sum2);
    return new Digest(word0 + other0 + computeCarry(word1, other1, sum1), sum1, sum2, sum3);
  }

  private static long computeCarry(long left, long right, long sum) {
    return ((left & right) | ((left | right) & ~sum)) >>> 63;
  }
}
