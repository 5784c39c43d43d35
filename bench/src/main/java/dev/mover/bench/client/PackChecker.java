package dev.mover.bench.client;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import org.eclipse.jgit.lib.Constants;

/** Checks the object count and the trailer of a pack, without keeping it. */
public final class PackChecker extends OutputStream {
  private static final int TRAILER_BYTES = Constants.OBJECT_ID_LENGTH;
  private static final int OBJECT_COUNT_OFFSET = 8;

  private final MessageDigest checksum = Constants.newMessageDigest();
  private final ByteBuffer header = ByteBuffer.allocate(OBJECT_COUNT_OFFSET + Integer.BYTES);
  private final Runnable pause;

  /** The latest bytes, which are hashed once it is known that they are not the trailer. */
  private byte[] suffix = {};

  /** {@code pause} runs when the header has arrived. */
  public PackChecker(Runnable pause) {
    this.pause = pause;
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] source, int offset, int length) {
    if (header.hasRemaining()
        && !header.put(source, offset, Math.min(length, header.remaining())).hasRemaining()) {
      pause.run();
    }
    int excessBytes = Math.max(0, suffix.length + length - TRAILER_BYTES);
    int oldBytes = Math.min(excessBytes, suffix.length);
    int newBytes = excessBytes - oldBytes;
    checksum.update(suffix, 0, oldBytes);
    checksum.update(source, offset, newBytes);
    suffix =
        ByteBuffer.allocate(suffix.length + length - excessBytes)
            .put(suffix, oldBytes, suffix.length - oldBytes)
            .put(source, offset + newBytes, length - newBytes)
            .array();
  }

  public void checkPack(int expectedCount) throws IOException {
    int objectCount = header.getInt(OBJECT_COUNT_OFFSET);
    if (objectCount != expectedCount || !Arrays.equals(checksum.digest(), suffix)) {
      throw new IOException("a pack of " + objectCount + " objects is incomplete or corrupt");
    }
  }
}
