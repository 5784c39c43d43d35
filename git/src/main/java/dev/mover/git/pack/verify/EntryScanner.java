package dev.mover.git.pack.verify;

import dev.mover.git.pack.EntryHeader;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.PackData;
import dev.mover.git.pack.io.ByteCursor;
import dev.mover.git.pack.io.ByteSource;
import dev.mover.storage.spi.CorruptCopyException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.Inflater;
import org.eclipse.jgit.lib.Constants;
import org.jspecify.annotations.Nullable;

/**
 * Finds the intact entries in the damaged data of a pack, without an index. An entry is a zlib
 * stream that passes its Adler-32, preceded by a header that declares the stream's inflated size.
 */
final class EntryScanner {
  /** A type with a size of 64 bits, and the id of a base. */
  private static final int MAX_HEADER_BYTES = 10 + Constants.OBJECT_ID_LENGTH;

  /** An entry, its id, and its object in a {@link ReconstructedPack}. */
  private static final int BYTES_PER_ENTRY = 320;

  record ScannedEntry(EntryHeader header, long endOffset) {}

  private final ByteSource data;
  private final ObjectReader reader;
  private final ByteCursor cursor = new ByteCursor();
  private final byte[] buffer = new byte[64 << 10];

  /** The caller retains {@code data}. */
  EntryScanner(ByteSource data, ObjectReader reader) {
    this.data = data;
    this.reader = reader;
  }

  /** Returns the entries in offset order. */
  List<ScannedEntry> listEntries() throws IOException {
    List<ScannedEntry> entries = new ArrayList<>();
    long previousEndOffset = PackData.HEADER_BYTES;
    for (long offset = previousEndOffset + 1; offset + 1 < data.getSizeBytes(); offset++) {
      long sizeBytes = hasZlibHeader(offset) ? countInflatedBytes(offset) : -1;
      if (sizeBytes < 0) {
        continue;
      }
      long endOffset = cursor.getPosition();
      EntryHeader header = findHeader(previousEndOffset, offset, sizeBytes);
      if (header != null) {
        reader.getMemory().reserveBytes(BYTES_PER_ENTRY);
        entries.add(new ScannedEntry(header, endOffset));
      }
      previousEndOffset = endOffset;
      offset = endOffset;
    }
    return entries;
  }

  /** RFC 1950, section 2.2: deflate, a window of at most 32 KiB, no dictionary, and FCHECK. */
  private boolean hasZlibHeader(long offset) throws IOException {
    cursor.seek(data, offset);
    cursor.yieldPeriodically(1);
    int header = cursor.readByte() << 8 | cursor.readByte();
    return (header & 0x8f20) == 0x0800 && header % 31 == 0;
  }

  /** Leaves the cursor at the end of the stream at {@code offset}, or returns -1. */
  private long countInflatedBytes(long offset) throws IOException {
    Inflater inflater = reader.resetInflater();
    cursor.seek(data, offset);
    long sizeBytes = 0;
    try {
      while (!inflater.finished()) {
        sizeBytes += cursor.inflate(inflater, buffer, buffer.length);
      }
    } catch (CorruptCopyException _) {
      return -1;
    }
    return sizeBytes;
  }

  /** The longest header is taken, because the end of a delta's header can parse as another. */
  private @Nullable EntryHeader findHeader(long minOffset, long dataOffset, long sizeBytes)
      throws IOException {
    long firstOffset = Math.max(minOffset, dataOffset - MAX_HEADER_BYTES);
    for (long offset = firstOffset; offset < dataOffset; offset++) {
      try {
        EntryHeader header = EntryHeader.read(cursor, data, offset);
        if (header.dataOffset() == dataOffset && header.sizeBytes() == sizeBytes) {
          return header;
        }
      } catch (CorruptCopyException _) {
        // No header starts at this offset.
      }
    }
    return null;
  }
}
