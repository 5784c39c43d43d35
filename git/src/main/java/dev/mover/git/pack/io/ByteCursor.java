package dev.mover.git.pack.io;

import dev.mover.storage.spi.ProgressListener;
import java.io.IOException;
import java.io.OutputStream;
import java.util.zip.CRC32;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.util.NB;

/**
 * A read position in a {@link ByteSource}, for one thread. Random reads use the {@link BlockCache};
 * long sequential reads bypass it.
 */
public final class ByteCursor {
  private static final int READ_AHEAD_BYTES = 128 << 10;
  private static final int BLOCKS_BEFORE_READ_AHEAD = 4;
  private static final int YIELD_INTERVAL_BYTES = 1 << 20;
  private static final long INFLATE_OVERHEAD_BYTES = 1024;
  private static final byte[] EMPTY = {};
  private static final ByteSource NO_SOURCE = ByteSource.wrapArray(EMPTY);

  private final byte[] rawId = new byte[Constants.OBJECT_ID_LENGTH];
  private ByteSource source = NO_SOURCE;
  private byte[] readAheadBuffer = EMPTY;
  private byte[] window = EMPTY;
  private long windowStart;
  private int limit;
  private int index;
  private int sequentialFillCount;
  private long bytesSinceYield;
  private ProgressListener progressListener = ProgressListener.NONE;

  /** {@code listener} is called for each MiB that is decoded. */
  public void setProgressListener(ProgressListener listener) {
    progressListener = listener;
  }

  public void seek(ByteSource newSource, long position) {
    if (newSource == source && position >= windowStart && position <= windowStart + limit) {
      index = (int) (position - windowStart);
      return;
    }
    // A scan that skips small entries is still sequential.
    long skippedBytes = position - (windowStart + limit);
    if (newSource != source || skippedBytes < 0 || skippedBytes > BlockCache.BLOCK_BYTES) {
      sequentialFillCount = 0;
    }
    source = newSource;
    windowStart = position;
    limit = 0;
    index = 0;
  }

  /** Drops the buffers and keeps the position. */
  public void releaseBuffers() {
    windowStart = getPosition();
    index = 0;
    limit = 0;
    window = EMPTY;
    readAheadBuffer = EMPTY;
  }

  public long getPosition() {
    return windowStart + index;
  }

  public int readByte() throws IOException {
    if (index == limit) {
      fillWindow();
    }
    return window[index++] & 0xff;
  }

  public int readInt() throws IOException {
    if (limit - index >= Integer.BYTES) {
      index += Integer.BYTES;
      return NB.decodeInt32(window, index - Integer.BYTES);
    }
    return (readByte() << 24) | (readByte() << 16) | (readByte() << 8) | readByte();
  }

  /** Returns the next object id in an array that the next call overwrites. */
  public byte[] readRawId() throws IOException {
    if (limit - index >= rawId.length) {
      System.arraycopy(window, index, rawId, 0, rawId.length);
      index += rawId.length;
      return rawId;
    }
    for (int position = 0; position < rawId.length; position++) {
      rawId[position] = (byte) readByte();
    }
    return rawId;
  }

  /** Copies the bytes from the current position up to {@code endPosition}. */
  public void copyTo(OutputStream output, long endPosition) throws IOException {
    while (getPosition() < endPosition) {
      if (index == limit) {
        fillWindow();
      }
      int length = (int) Math.min(limit - index, endPosition - getPosition());
      output.write(window, index, length);
      index += length;
    }
  }

  /**
   * Returns the CRC-32 of the bytes up to {@code endPosition}. If they fit in one window, a seek
   * back to their start needs no second read.
   */
  public int computeChecksum(long endPosition) throws IOException {
    if (sequentialFillCount > BLOCKS_BEFORE_READ_AHEAD
        && endPosition > windowStart + limit
        && endPosition - getPosition() <= READ_AHEAD_BYTES) {
      limit = index;
    }
    CRC32 checksum = new CRC32();
    while (getPosition() < endPosition) {
      if (index == limit) {
        fillWindow();
      }
      int length = (int) Math.min(limit - index, endPosition - getPosition());
      checksum.update(window, index, length);
      index += length;
    }
    return (int) checksum.getValue();
  }

  /** Inflates {@code length} bytes, or fewer if the zlib stream ends, and returns their count. */
  public int inflate(Inflater inflater, byte[] target, int length) throws IOException {
    int inflatedBytes = 0;
    while (inflatedBytes < length && !inflater.finished()) {
      if (index == limit) {
        fillWindow();
      }
      inflater.setInput(window, index, limit - index);
      try {
        inflatedBytes += inflater.inflate(target, inflatedBytes, length - inflatedBytes);
      } catch (DataFormatException e) {
        throw createFormatError("invalid zlib stream (" + e.getMessage() + ")");
      }
      if (inflater.needsDictionary()) {
        throw createFormatError("zlib stream requires a dictionary");
      }
      index = limit - inflater.getRemaining();
    }
    yieldPeriodically(inflatedBytes + INFLATE_OVERHEAD_BYTES);
    return inflatedBytes;
  }

  /** Virtual threads are not preempted, so long decoding must release its carrier by itself. */
  @SuppressWarnings("ThreadPriorityCheck")
  public void yieldPeriodically(long processedBytes) throws IOException {
    bytesSinceYield += processedBytes;
    if (bytesSinceYield > YIELD_INTERVAL_BYTES) {
      bytesSinceYield = 0;
      progressListener.reportProgress();
      if (Thread.currentThread().isVirtual()) {
        Thread.yield();
      }
    }
  }

  public IOException createFormatError(String problem) {
    return source.createFormatError(problem + " at offset " + getPosition());
  }

  private void fillWindow() throws IOException {
    long position = getPosition();
    if (position < 0 || position >= source.getSizeBytes()) {
      throw createFormatError("unexpected end of data");
    }
    byte[] array = source.getArray();
    if (array != null) {
      window = array;
      windowStart = 0;
      limit = (int) source.getSizeBytes();
    } else if (++sequentialFillCount <= BLOCKS_BEFORE_READ_AHEAD) {
      long blockStart = position - position % BlockCache.BLOCK_BYTES;
      window = BlockCache.getBlock(source, blockStart);
      windowStart = blockStart;
      limit = window.length;
    } else {
      int length = (int) Math.min(READ_AHEAD_BYTES, source.getSizeBytes() - position);
      if (readAheadBuffer.length < length) {
        readAheadBuffer = new byte[length];
      }
      source.readFully(position, readAheadBuffer, length);
      window = readAheadBuffer;
      windowStart = position;
      limit = length;
    }
    index = (int) (position - windowStart);
  }
}
