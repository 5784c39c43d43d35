package dev.mover.git.lfs;

import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import com.google.protobuf.ByteString;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.object.GitObject;
import dev.mover.git.pack.write.PackEncoder;
import dev.mover.git.proto.LfsIndexHead;
import dev.mover.git.proto.LfsObject;
import java.io.IOException;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;

/**
 * The segments of an LFS index without some objects. Every segment keeps its position, even an
 * empty one, so a listing that is in progress skips no other object.
 *
 * @param lastCommitId unchanged if no segment had one of the objects
 * @param pack the git objects that the new segments add
 */
public record LfsSegmentRewrite(ByteString lastCommitId, ByteString pack) {
  /** A segment's commit, as an object and in the pack. */
  private static final int HEAP_BYTES_PER_SEGMENT = 1024;

  public static LfsSegmentRewrite removeObjects(
      LfsIndexHead index, Set<ByteString> oids, ObjectReader reader) throws IOException {
    reader.getMemory().reserveBytes((long) index.getSegmentCount() * HEAP_BYTES_PER_SEGMENT);
    Map<ObjectId, GitObject> newObjects = new LinkedHashMap<>();
    ByteString commitId = ByteString.EMPTY;
    for (ObjectId oldTreeId : LfsCatalog.listTreeIds(index, 0, reader)) {
      List<LfsObject> objects = new ArrayList<>(LfsCatalog.readTree(oldTreeId, reader));
      ObjectId treeId = oldTreeId;
      if (objects.removeIf(object -> oids.contains(object.getOid()))) {
        GitObject tree = new GitObject(OBJ_TREE, LfsSegments.encodeTree(objects));
        treeId = tree.computeId();
        newObjects.put(treeId, tree);
      }
      GitObject commit = new GitObject(OBJ_COMMIT, LfsSegments.encodeCommit(treeId, commitId));
      commitId = LfsSegments.encodeId(commit.computeId());
      if (!newObjects.isEmpty()) {
        newObjects.put(LfsSegments.decodeId(commitId), commit);
      }
    }
    return new LfsSegmentRewrite(commitId, encodePack(newObjects.values()));
  }

  private static ByteString encodePack(Collection<GitObject> objects) throws IOException {
    ByteString.Output pack = ByteString.newOutput();
    MessageDigest checksum = Constants.newMessageDigest();
    try (PackEncoder encoder = new PackEncoder(new DigestOutputStream(pack, checksum), 0)) {
      encoder.write(PackEncoder.encodePackHeader(objects.size()));
      for (GitObject object : objects) {
        encoder.writeWholeObject(object);
      }
    }
    pack.write(checksum.digest());
    return pack.toByteString();
  }
}
