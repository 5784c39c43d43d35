package dev.mover.git.lfs;

import com.google.common.base.Strings;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import dev.mover.git.proto.LfsObject;
import java.util.List;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.TreeFormatter;

/**
 * The stored form of an LFS object's content: a blob for each 256 KiB, and a tree of them if there
 * are several.
 *
 * <p>A blob starts with the object's oid and its own index. No two blobs of an object are therefore
 * equal, and a client cannot prepare a SHA-1 collision, whose prefix would depend on its SHA-256.
 */
public final class LfsChunks {
  /** Its tree has 8.5 MiB. */
  public static final long MAX_OBJECT_BYTES = 64L << 30;

  static final int CHUNK_BYTES = 256 << 10;
  static final int PREFIX_BYTES = LfsOids.OID_BYTES + Integer.BYTES;

  private static final int NAME_LENGTH = 6;
  private static final int TREE_ENTRY_BYTES =
      TreeFormatter.entrySize(FileMode.REGULAR_FILE, NAME_LENGTH);

  private LfsChunks() {}

  /** An empty object has one chunk. */
  static int countChunks(LfsObject object) {
    return (int) Math.max(1, Math.ceilDiv(object.getSizeBytes(), CHUNK_BYTES));
  }

  static boolean hasTree(LfsObject object) {
    return object.getSizeBytes() > CHUNK_BYTES;
  }

  /** Returns the size of a chunk without its prefix. */
  static int getContentBytes(LfsObject object, int chunkIndex) {
    return (int) Math.min(CHUNK_BYTES, object.getSizeBytes() - (long) chunkIndex * CHUNK_BYTES);
  }

  static byte[] encodePrefix(LfsObject object, int chunkIndex) {
    return Bytes.concat(object.getOid().toByteArray(), Ints.toByteArray(chunkIndex));
  }

  static byte[] encodeTree(List<? extends ObjectId> chunkIds) {
    TreeFormatter tree = new TreeFormatter(chunkIds.size() * TREE_ENTRY_BYTES);
    for (int index = 0; index < chunkIds.size(); index++) {
      String name = Strings.padStart(Integer.toString(index), NAME_LENGTH, '0');
      tree.append(name, FileMode.REGULAR_FILE, chunkIds.get(index));
    }
    return tree.toByteArray();
  }

  /** {@code tree} is a result of {@link #encodeTree}. */
  static ObjectId getChunkId(byte[] tree, int chunkIndex) {
    return ObjectId.fromRaw(tree, (chunkIndex + 1) * TREE_ENTRY_BYTES - Constants.OBJECT_ID_LENGTH);
  }
}
