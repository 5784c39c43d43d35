package dev.mover.git.lfs;

import com.google.protobuf.ByteString;
import dev.mover.git.proto.LfsObject;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.TreeFormatter;
import org.eclipse.jgit.treewalk.CanonicalTreeParser;

/**
 * The stored form of a segment of the LFS index: a commit whose parent is the previous segment, and
 * whose tree has an entry named OID-SIZE for the content of each object.
 */
public final class LfsSegments {
  /** Every flush writes the entries that are in no segment yet, and every upload hashes them. */
  public static final int OBJECTS_PER_SEGMENT = 32;

  private static final String COMMIT_TRAILER =
      """
      author mover <mover@localhost> 0 +0000
      committer mover <mover@localhost> 0 +0000

      Index Git LFS objects
      """;

  private LfsSegments() {}

  /** Omits repeated objects. */
  public static byte[] encodeTree(List<LfsObject> objects) {
    SortedMap<String, LfsObject> objectsByName = new TreeMap<>();
    for (LfsObject object : objects) {
      objectsByName.put(LfsOids.formatOid(object.getOid()) + '-' + object.getSizeBytes(), object);
    }
    TreeFormatter tree = new TreeFormatter();
    objectsByName.forEach(
        (name, object) ->
            tree.append(
                name,
                LfsChunks.hasTree(object) ? FileMode.TREE : FileMode.REGULAR_FILE,
                decodeId(object.getContentId())));
    return tree.toByteArray();
  }

  /** {@code parentId} is empty for the first segment. */
  public static byte[] encodeCommit(ObjectId treeId, ByteString parentId) {
    String parentLine = parentId.isEmpty() ? "" : "parent " + decodeId(parentId).name() + '\n';
    return Constants.encodeASCII("tree " + treeId.name() + '\n' + parentLine + COMMIT_TRAILER);
  }

  /** {@code tree} is a result of {@link #encodeTree}. */
  static List<LfsObject> decodeTree(byte[] tree) {
    List<LfsObject> objects = new ArrayList<>(OBJECTS_PER_SEGMENT);
    CanonicalTreeParser entries = new CanonicalTreeParser();
    for (entries.reset(tree); !entries.eof(); entries.next(1)) {
      String name = entries.getEntryPathString();
      int separatorIndex = name.indexOf('-');
      objects.add(
          LfsObject.newBuilder()
              .setOid(ByteString.fromHex(name.substring(0, separatorIndex)))
              .setSizeBytes(Long.parseLong(name.substring(separatorIndex + 1)))
              .setContentId(encodeId(entries.getEntryObjectId()))
              .build());
    }
    return objects;
  }

  public static ByteString encodeId(AnyObjectId id) {
    byte[] rawId = new byte[Constants.OBJECT_ID_LENGTH];
    id.copyRawTo(rawId, 0);
    return ByteString.copyFrom(rawId);
  }

  /** Uses the first 20 bytes of {@code rawId}. */
  public static ObjectId decodeId(ByteString rawId) {
    return ObjectId.fromRaw(rawId.toByteArray());
  }
}
