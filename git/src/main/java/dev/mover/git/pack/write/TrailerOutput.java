package dev.mover.git.pack.write;

import dev.mover.runtime.BulkOutputStream;
import dev.mover.runtime.concurrent.WorkerThreads;
import java.io.IOException;
import java.io.OutputStream;
import java.security.MessageDigest;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.eclipse.jgit.lib.Constants;

/**
 * Passes on a pack in blocks, and appends its SHA-1 trailer. That hash is two fifths of the work
 * for a full clone, so another thread can compute it. Not thread-safe.
 */
final class TrailerOutput extends BulkOutputStream {
  /** A thread switch costs about as much as hashing 128 KiB. */
  static final int PARALLEL_BLOCK_BYTES = 960 << 10;

  private static final int BLOCK_BYTES = 16 << 10;
  private static final Executor HASHERS =
      WorkerThreads.createBoundedExecutor(
          "pack-hash", Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2));

  private final OutputStream output;
  private final MessageDigest checksum = Constants.newMessageDigest();
  private final boolean isParallel;
  private byte[] block;
  private int blockBytes;

  /** The array that {@link #pendingHash} reads. */
  private byte[] previousBlock;

  private CompletableFuture<?> pendingHash = CompletableFuture.completedFuture(true);

  /** If {@code isParallel}, the caller has reserved two {@link #PARALLEL_BLOCK_BYTES}. */
  TrailerOutput(OutputStream output, long expectedBytes, boolean isParallel) {
    this.output = output;
    this.isParallel = isParallel;
    block = new byte[isParallel ? PARALLEL_BLOCK_BYTES : Math.clamp(expectedBytes, 1, BLOCK_BYTES)];
    previousBlock = new byte[isParallel ? PARALLEL_BLOCK_BYTES : 0];
  }

  @Override
  public void write(byte[] source, int offset, int length) throws IOException {
    for (int index = offset, end = offset + length; index < end; ) {
      int byteCount = Math.min(end - index, block.length - blockBytes);
      System.arraycopy(source, index, block, blockBytes, byteCount);
      blockBytes += byteCount;
      index += byteCount;
      if (blockBytes == block.length) {
        writeBlock();
      }
    }
  }

  @Override
  public void flush() throws IOException {
    writeBlock();
    output.flush();
  }

  /** Writes the trailer and returns it. Does not flush the underlying stream. */
  byte[] writeTrailer() throws IOException {
    writeBlock();
    pendingHash.join();
    byte[] trailer = checksum.digest();
    output.write(trailer);
    return trailer;
  }

  private void writeBlock() throws IOException {
    byte[] content = block;
    int length = blockBytes;
    blockBytes = 0;
    if (isParallel) {
      pendingHash.join();
      pendingHash = CompletableFuture.runAsync(() -> checksum.update(content, 0, length), HASHERS);
      block = previousBlock;
      previousBlock = content;
    } else {
      checksum.update(content, 0, length);
    }
    output.write(content, 0, length);
  }
}
