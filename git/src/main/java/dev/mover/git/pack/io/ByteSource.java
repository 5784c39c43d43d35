package dev.mover.git.pack.io;

import static dev.mover.git.pack.io.BlockCache.BLOCK_BYTES;

import com.google.common.base.Preconditions;
import com.google.common.primitives.ImmutableIntArray;
import dev.mover.runtime.file.PendingReads;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.InvalidRequestException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Immutable bytes in an array or a file, read through a {@link ByteCursor}. Thread-safe.
 *
 * <p>A file is opened on the first cache miss and closed by the last {@link #release}, so idle
 * repositories hold no file descriptors.
 */
public final class ByteSource {
  private static final AtomicLong NEXT_ID = new AtomicLong();

  private final long id = NEXT_ID.incrementAndGet();
  private final byte @Nullable [] array;
  private final @Nullable Path path;
  private final long sizeBytes;
  private final boolean clientInput;
  private @Nullable FileChannel channel;
  private int userCount;

  /** Set once, before a source that {@link #withChecksums} creates is shared. */
  private @Nullable Verification verification;

  private record Verification(ByteSource origin, ImmutableIntArray blockChecksums) {}

  private ByteSource(
      byte @Nullable [] array, @Nullable Path path, long sizeBytes, boolean clientInput) {
    this.array = array;
    this.path = path;
    this.sizeBytes = sizeBytes;
    this.clientInput = clientInput;
  }

  public static ByteSource wrapArray(byte[] array) {
    return new ByteSource(array, null, array.length, false);
  }

  public static ByteSource wrapFile(Path path, long sizeBytes) {
    return new ByteSource(null, path, sizeBytes, false);
  }

  /** Returns the retained content of a file that another process may replace at any time. */
  public static ByteSource openFile(Path path) throws IOException {
    FileChannel file = FileChannel.open(path);
    ByteSource source = wrapFile(path, file.size());
    source.channel = file;
    source.retain();
    return source;
  }

  /** Returns the first {@code prefixBytes}, with format errors attributed to the client. */
  public ByteSource asClientInput(long prefixBytes) {
    return new ByteSource(array, path, prefixBytes, true);
  }

  /**
   * Returns the same file as a source that shares no cached block with this one, and whose reads
   * throw {@link CorruptCopyException} unless they match {@code checksums}. It reads through this
   * source's descriptor, so retaining it retains this source.
   */
  public ByteSource withChecksums(BlockChecksums checksums) {
    ByteSource source = wrapFile(Objects.requireNonNull(path), sizeBytes);
    source.verification = new Verification(this, checksums.finish());
    return source;
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns null for an array. The file may have been unlinked. */
  public @Nullable Path getPath() {
    return path;
  }

  /** Allows reads until the matching {@link #release}. */
  public synchronized void retain() {
    if (verification != null) {
      verification.origin().retain();
    }
    userCount++;
  }

  public synchronized void release() {
    if (verification != null) {
      verification.origin().release();
    }
    if (--userCount == 0 && channel != null) {
      try {
        channel.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      } finally {
        channel = null;
      }
    }
  }

  /** Opens the file for its current users, who then no longer depend on its path. */
  public synchronized void openIfRetained() throws IOException {
    if (userCount > 0) {
      getChannel();
    }
  }

  /** Unlinks the file. Current users can still read it; there must be no new ones. */
  public void deleteFile() throws IOException {
    if (!Files.notExists(Objects.requireNonNull(path))) {
      openIfRetained();
    }
    Files.deleteIfExists(path);
  }

  /** Reads exactly {@code length} bytes, bypassing the block cache. */
  public void readFully(long position, byte[] target, int length) throws IOException {
    if (array != null) {
      System.arraycopy(array, (int) position, target, 0, length);
      return;
    }
    if (verification != null) {
      readVerifiedBlocks(verification, position, target, length);
      return;
    }
    FileChannel file = getChannel();
    ByteBuffer buffer = ByteBuffer.wrap(target, 0, length);
    while (buffer.hasRemaining()) {
      if (readFile(file, buffer, position + buffer.position()) < 0) {
        throw createFormatError("file is shorter than " + sizeBytes + " bytes");
      }
    }
  }

  /** Returns a number that is unique in this process and increases with creation time. */
  public long getId() {
    return id;
  }

  byte @Nullable [] getArray() {
    return array;
  }

  public IOException createFormatError(String problem) {
    return clientInput
        ? new InvalidRequestException("malformed pack: " + problem)
        : new CorruptCopyException((path == null ? "unflushed pack" : path) + ": " + problem);
  }

  private void readVerifiedBlocks(Verification expected, long position, byte[] target, int length)
      throws IOException {
    long start = position - position % BLOCK_BYTES;
    long end = Math.min(sizeBytes, Math.ceilDiv(position + length, BLOCK_BYTES) * BLOCK_BYTES);
    byte[] blocks = new byte[(int) (end - start)];
    expected.origin().readFully(start, blocks, blocks.length);
    for (int offset = 0; offset < blocks.length; offset += BLOCK_BYTES) {
      CRC32C checksum = new CRC32C();
      checksum.update(blocks, offset, Math.min(BLOCK_BYTES, blocks.length - offset));
      if ((int) checksum.getValue()
          != expected.blockChecksums().get((int) ((start + offset) / BLOCK_BYTES))) {
        throw createFormatError("checksum mismatch in the block at offset " + (start + offset));
      }
    }
    System.arraycopy(blocks, (int) (position - start), target, 0, length);
  }

  private static long readFile(FileChannel file, ByteBuffer buffer, long position)
      throws IOException {
    try {
      return PendingReads.runRead(() -> file.read(buffer, position));
    } catch (IOException e) {
      // A subclass stands for an interrupt or a closed channel.
      throw e.getClass() == IOException.class ? new DeviceReadException(e) : e;
    }
  }

  private synchronized FileChannel getChannel() throws IOException {
    Preconditions.checkState(userCount > 0, "%s is not retained", path);
    if (channel == null || !channel.isOpen()) {
      try {
        channel = FileChannel.open(Objects.requireNonNull(path));
      } catch (NoSuchFileException e) {
        throw new CorruptCopyException(path + " is missing", e);
      }
    }
    return channel;
  }
}
