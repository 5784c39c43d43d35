package dev.mover.git.pack;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_OFS_DELTA;
import static org.eclipse.jgit.lib.Constants.OBJ_REF_DELTA;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.mover.git.pack.io.ByteCursor;
import dev.mover.git.pack.io.ByteSource;
import java.io.IOException;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * The header of a pack entry.
 *
 * @param sizeBytes the inflated size of the object, or of the delta
 * @param baseOffset the offset of the base of an offset delta, otherwise -1
 * @param baseId the base of a ref delta
 */
public record EntryHeader(
    long offset,
    int type,
    long sizeBytes,
    long baseOffset,
    @Nullable ObjectId baseId,
    long dataOffset) {
  private static final int MAX_SHIFT = 56;

  /** Reads the header at {@code offset} and leaves {@code cursor} at the compressed data. */
  public static EntryHeader read(ByteCursor cursor, ByteSource data, long offset)
      throws IOException {
    cursor.seek(data, offset);
    int current = cursor.readByte();
    int type = (current >> 4) & 7;
    long sizeBytes = current & 15;
    for (int shift = 4; (current & 0x80) != 0; shift += 7) {
      if (shift > MAX_SHIFT) {
        throw cursor.createFormatError("object size overflows");
      }
      current = cursor.readByte();
      sizeBytes |= (long) (current & 0x7f) << shift;
    }
    long baseOffset = -1;
    ObjectId baseId = null;
    switch (type) {
      case OBJ_COMMIT, OBJ_TREE, OBJ_BLOB, OBJ_TAG -> {}
      case OBJ_OFS_DELTA -> baseOffset = readBaseOffset(cursor, offset);
      case OBJ_REF_DELTA -> baseId = ObjectId.fromRaw(cursor.readRawId());
      default -> throw cursor.createFormatError("unknown object type " + type);
    }
    return new EntryHeader(offset, type, sizeBytes, baseOffset, baseId, cursor.getPosition());
  }

  public boolean isDelta() {
    return type == OBJ_OFS_DELTA || type == OBJ_REF_DELTA;
  }

  /** Returns the offset of a delta's base in {@code pack}, or -1 if the pack lacks it. */
  public long findBaseOffset(PackData pack, ByteCursor indexCursor) throws IOException {
    return baseId == null ? baseOffset : pack.findOffset(baseId, indexCursor);
  }

  private static long readBaseOffset(ByteCursor cursor, long offset) throws IOException {
    int current = cursor.readByte();
    long distance = current & 0x7f;
    while ((current & 0x80) != 0 && distance < offset) {
      current = cursor.readByte();
      distance = ((distance + 1) << 7) | (current & 0x7f);
    }
    if (distance == 0 || distance > offset - PackData.HEADER_BYTES) {
      throw cursor.createFormatError("delta base offset is out of range");
    }
    return offset - distance;
  }
}
