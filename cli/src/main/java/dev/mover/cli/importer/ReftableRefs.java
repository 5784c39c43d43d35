package dev.mover.cli.importer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Preconditions;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import java.util.zip.CRC32;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;

/**
 * Reads the ref blocks of a SHA-1 reftable, with names as binary strings. JGit decodes a name as
 * UTF-8 or else as Latin-1, and does not tell which.
 */
final class ReftableRefs {
  private static final int MAGIC = 0x52454654;
  private static final int VERSION_1_HEADER_BYTES = 24;
  private static final int VERSION_2_HEADER_BYTES = 28;

  /** The footer repeats the header, and adds five positions and a checksum. */
  private static final int FOOTER_SUFFIX_BYTES = 44;

  private static final int UINT24_MASK = 0xffffff;

  private final ByteBuffer table;
  private final Map<String, String> contents;

  private ReftableRefs(ByteBuffer table, Map<String, String> contents) {
    this.table = table;
    this.contents = contents;
  }

  /**
   * Applies the records in the {@code bytes} of {@code file} to {@code contents}, as loose files
   * would hold them.
   */
  static void applyTable(Path file, byte[] bytes, Map<String, String> contents) throws IOException {
    try {
      new ReftableRefs(ByteBuffer.wrap(bytes), contents).readBlocks();
    } catch (BufferUnderflowException | IndexOutOfBoundsException | IllegalArgumentException e) {
      throw new IOException(file + " is not a valid reftable", e);
    }
  }

  private void readBlocks() {
    Preconditions.checkArgument(table.getInt(0) == MAGIC);
    int headerBytes = table.get(4) == 1 ? VERSION_1_HEADER_BYTES : VERSION_2_HEADER_BYTES;
    int blockBytes = table.getInt(4) & UINT24_MASK;
    int footerStart = table.limit() - headerBytes - FOOTER_SUFFIX_BYTES;
    int checksumStart = table.limit() - Integer.BYTES;
    CRC32 checksum = new CRC32();
    checksum.update(table.slice(footerStart, checksumStart - footerStart));
    Preconditions.checkArgument((int) checksum.getValue() == table.getInt(checksumStart));

    // The first block includes the file's header.
    int blockStart = 0;
    table.position(headerBytes);
    while (table.position() < footerStart && table.get(table.position()) == 'r') {
      int blockEnd = blockStart + (table.getInt() & UINT24_MASK);
      int restartCount = Short.toUnsignedInt(table.getShort(blockEnd - Short.BYTES));
      readRecords(blockEnd - Short.BYTES - 3 * restartCount);
      boolean isPadded = table.get(blockEnd) == 0;
      Preconditions.checkArgument(!isPadded || blockStart + blockBytes > blockEnd);
      blockStart = isPadded ? blockStart + blockBytes : blockEnd;
      table.position(blockStart);
    }
    // An index, object or log block may follow.
    Preconditions.checkArgument(table.position() == footerStart || "iog".indexOf(table.get()) >= 0);
  }

  private void readRecords(int end) {
    String name = "";
    while (table.position() < end) {
      int prefixLength = (int) readVarint();
      int suffixLengthAndType = (int) readVarint();
      name = name.substring(0, prefixLength) + readText(suffixLengthAndType >>> 3);
      long _ = readVarint(); // The update index.
      switch (suffixLengthAndType & 7) {
        case 0 -> contents.remove(name);
        case 1 -> contents.put(name, readId());
        case 2 -> {
          contents.put(name, readId());
          var _ = readId(); // The peeled value.
        }
        case 3 -> contents.put(name, "ref:" + readText((int) readVarint()));
        default -> throw new IllegalArgumentException("unknown value type of " + name);
      }
    }
    Preconditions.checkArgument(table.position() == end);
  }

  private String readId() {
    byte[] id = new byte[Constants.OBJECT_ID_LENGTH];
    table.get(id);
    return ObjectId.fromRaw(id).name();
  }

  private String readText(int length) {
    String text = ISO_8859_1.decode(table.slice(table.position(), length)).toString();
    table.position(table.position() + length);
    return text;
  }

  private long readVarint() {
    long value = -1;
    byte current;
    do {
      current = table.get();
      value = ((value + 1) << 7) | (current & 0x7f);
    } while (current < 0);
    return value;
  }
}
