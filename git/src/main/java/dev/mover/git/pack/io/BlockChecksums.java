package dev.mover.git.pack.io;

import com.google.common.primitives.ImmutableIntArray;
import dev.mover.runtime.BulkOutputStream;
import java.util.zip.CRC32C;

/** Computes the CRC32C of each cache block of the bytes that are written to it. */
public final class BlockChecksums extends BulkOutputStream {
  private final ImmutableIntArray.Builder checksums = ImmutableIntArray.builder();
  private final CRC32C blockChecksum = new CRC32C();
  private int blockBytes;

  @Override
  public void write(byte[] bytes, int offset, int length) {
    for (int position = 0; position < length; ) {
      int partBytes = Math.min(length - position, BlockCache.BLOCK_BYTES - blockBytes);
      blockChecksum.update(bytes, offset + position, partBytes);
      position += partBytes;
      blockBytes += partBytes;
      if (blockBytes == BlockCache.BLOCK_BYTES) {
        endBlock();
      }
    }
  }

  ImmutableIntArray finish() {
    if (blockBytes > 0) {
      endBlock();
    }
    return checksums.build();
  }

  private void endBlock() {
    checksums.add((int) blockChecksum.getValue());
    blockChecksum.reset();
    blockBytes = 0;
  }
}
