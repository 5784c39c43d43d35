package dev.mover.git.pack.receive;

import dev.mover.git.pack.EntryHeader;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.io.ByteCursor;
import dev.mover.git.pack.io.ByteSource;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.Inflater;

/**
 * The inflated data of a pack entry of any size. Until its end it uses the reader's inflater and
 * the cursor, which it leaves at the end of the entry.
 */
final class EntryStream extends InputStream {
  private static final int BUFFER_BYTES = 64 << 10;

  private final ObjectReader reader;
  private final EntryHeader header;
  private final ByteCursor cursor;
  private final Inflater inflater;
  private final byte[] buffer = new byte[BUFFER_BYTES];
  private long inflatedBytes;
  private int index;
  private int limit;

  EntryStream(ObjectReader reader, ByteSource data, EntryHeader header, ByteCursor cursor) {
    this.reader = reader;
    this.header = header;
    this.cursor = cursor;
    this.inflater = reader.resetInflater();
    cursor.seek(data, header.dataOffset());
  }

  @Override
  public int read() throws IOException {
    return fillBuffer() ? buffer[index++] & 0xff : -1;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (length > 0 && !fillBuffer()) {
      return -1;
    }
    int copiedBytes = Math.min(length, limit - index);
    System.arraycopy(buffer, index, target, offset, copiedBytes);
    index += copiedBytes;
    return copiedBytes;
  }

  /** Returns false at the end of the entry. */
  private boolean fillBuffer() throws IOException {
    if (index == limit) {
      index = 0;
      limit =
          cursor.inflate(
              inflater, buffer, (int) Math.min(BUFFER_BYTES, header.sizeBytes() - inflatedBytes));
      inflatedBytes += limit;
      if (limit == 0) {
        reader.finishEntry(header, inflatedBytes, cursor);
      }
    }
    return index < limit;
  }
}
