package dev.mover.git.refs;

import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import com.google.protobuf.ByteString;
import dev.mover.git.lfs.LfsSegments;
import dev.mover.git.pack.object.GitObject;
import dev.mover.git.proto.LfsIndexHead;
import dev.mover.git.proto.LfsObject;
import dev.mover.protocol.Digest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;

/**
 * The Git LFS objects of a repository. Immutable.
 *
 * <p>Their content, and every full segment of this index, are git objects that no ref reaches.
 * Whatever stores, moves, verifies and repairs packs therefore covers them, and a walk from {@link
 * #listRoots} finds a missing one. Only the newest entries are in the manifest. Every member
 * derives the same segments from the same changes, and reads no pack to do so.
 */
public final class LfsIndex {
  public static final LfsIndex EMPTY = new LfsIndex(ByteString.EMPTY);

  /** Stores the git objects of a full segment. */
  @FunctionalInterface
  public interface ObjectWriter {
    void writeObject(ObjectId id, GitObject object) throws IOException;
  }

  private final ByteString head;
  private final Digest digest;

  private LfsIndex(ByteString head) {
    this.head = head;
    this.digest = RefDigests.hashMetadata("lfs", head);
  }

  public static LfsIndex fromBytes(ByteString head) {
    return head.isEmpty() ? EMPTY : new LfsIndex(head);
  }

  public ByteString toBytes() {
    return head;
  }

  public LfsIndexHead parseHead() throws IOException {
    return LfsIndexHead.parseFrom(head);
  }

  /** Returns the git objects from which links lead to the whole index and all content. */
  public List<ObjectId> listRoots() throws IOException {
    LfsIndexHead parsed = parseHead();
    List<ObjectId> roots = new ArrayList<>();
    if (parsed.getSegmentCount() > 0) {
      roots.add(LfsSegments.decodeId(parsed.getLastCommitId()));
    }
    parsed
        .getNewestObjectsList()
        .forEach(object -> roots.add(LfsSegments.decodeId(object.getContentId())));
    return roots;
  }

  /** Concurrent uploads of one object each add an entry, and the entries are equal. */
  public LfsIndex withObject(LfsObject object, ObjectWriter writer) throws IOException {
    LfsIndexHead.Builder next = parseHead().toBuilder().addNewestObjects(object);
    if (next.getNewestObjectsCount() == LfsSegments.OBJECTS_PER_SEGMENT) {
      ObjectId treeId =
          storeObject(OBJ_TREE, LfsSegments.encodeTree(next.getNewestObjectsList()), writer);
      ObjectId commitId =
          storeObject(OBJ_COMMIT, LfsSegments.encodeCommit(treeId, next.getLastCommitId()), writer);
      next.clearNewestObjects()
          .setSegmentCount(next.getSegmentCount() + 1)
          .setLastCommitId(LfsSegments.encodeId(commitId));
    }
    return new LfsIndex(next.build().toByteString());
  }

  Digest getDigest() {
    return digest;
  }

  private static ObjectId storeObject(int type, byte[] content, ObjectWriter writer)
      throws IOException {
    GitObject object = new GitObject(type, content);
    ObjectId id = object.computeId();
    writer.writeObject(id, object);
    return id;
  }
}
