package dev.mover.gateway.ssh;

import java.io.IOException;
import java.io.InputStream;
import java.security.MessageDigest;
import org.eclipse.jgit.lib.Constants;

/**
 * A pack that no byte follows until it is answered. It ends where the last 20 bytes that have
 * arrived are the SHA-1 of those before them, so no entry is inflated. Storage validates the pack,
 * and refuses one whose content imitates a trailer. See journal/ssh.md.
 */
final class PackStream extends InputStream {
  private static final int TRAILER_BYTES = Constants.OBJECT_ID_LENGTH;

  private final InputStream input;

  /** Covers every byte but those in {@link #suffix}. */
  private final MessageDigest digest = Constants.newMessageDigest();

  private final byte[] suffix = new byte[TRAILER_BYTES];
  private int suffixBytes;
  private boolean hasEnded;

  PackStream(InputStream input) {
    this.input = input;
  }

  @Override
  public int read() throws IOException {
    byte[] single = readNBytes(1);
    return single.length == 0 ? -1 : Byte.toUnsignedInt(single[0]);
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (length == 0) {
      return 0;
    }
    int byteCount = hasEnded ? -1 : input.read(target, offset, length);
    if (byteCount > 0) {
      addBytes(target, offset, byteCount);
      hasEnded = suffixBytes == TRAILER_BYTES && MessageDigest.isEqual(computeDigest(), suffix);
    }
    return byteCount;
  }

  private void addBytes(byte[] source, int offset, int length) {
    int keptNewBytes = Math.min(length, TRAILER_BYTES);
    int keptOldBytes = Math.min(suffixBytes, TRAILER_BYTES - keptNewBytes);
    digest.update(suffix, 0, suffixBytes - keptOldBytes);
    digest.update(source, offset, length - keptNewBytes);
    System.arraycopy(suffix, suffixBytes - keptOldBytes, suffix, 0, keptOldBytes);
    System.arraycopy(source, offset + length - keptNewBytes, suffix, keptOldBytes, keptNewBytes);
    suffixBytes = keptOldBytes + keptNewBytes;
  }

  private byte[] computeDigest() {
    try {
      return ((MessageDigest) digest.clone()).digest();
    } catch (CloneNotSupportedException e) {
      throw new IllegalStateException("the JDK's SHA-1 cannot be cloned", e);
    }
  }
}
