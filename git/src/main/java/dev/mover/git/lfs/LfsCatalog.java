package dev.mover.git.lfs;

import com.google.protobuf.ByteString;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.object.GitObject;
import dev.mover.git.pack.object.ObjectIdTable;
import dev.mover.git.pack.object.ObjectParser;
import dev.mover.git.proto.LfsIndexHead;
import dev.mover.git.proto.LfsObject;
import dev.mover.storage.spi.CorruptCopyException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectIdOwnerMap;

/**
 * Finds LFS objects in the segments of one open replica. The first lookup, and the first after a
 * removal, reads all segments, and a later one only those that are new. Thread-safe.
 */
public final class LfsCatalog {
  /** The catalog takes 48 MB at this limit. */
  public static final int MAX_OBJECT_COUNT = 1_000_000;

  static final int HEAP_BYTES_PER_OBJECT = 48;

  /** The first 160 bits of an oid, and the first segment that has it. */
  @SuppressWarnings("serial")
  private static final class Entry extends ObjectIdOwnerMap.Entry {
    final int segmentIndex;

    Entry(ObjectId oidPrefix, int segmentIndex) {
      super(oidPrefix);
      this.segmentIndex = segmentIndex;
    }
  }

  private ObjectIdTable<Entry> entries = new ObjectIdTable<>();
  private final List<ObjectId> treeIds = new ArrayList<>(0);
  private long removalCount;
  private volatile long heapBytes;

  /** Does not block. */
  public long getHeapBytes() {
    return heapBytes;
  }

  /** {@code index} and {@code reader} belong to one state of the replica. */
  public Optional<LfsObject> findObject(LfsIndexHead index, ByteString oid, ObjectReader reader)
      throws IOException {
    Optional<LfsObject> newest = selectObject(index.getNewestObjectsList(), oid);
    if (newest.isPresent()) {
      return newest;
    }
    Entry entry;
    synchronized (this) {
      loadSegments(index, reader);
      entry = entries.get(LfsSegments.decodeId(oid));
    }
    // The catalog may be ahead of the state.
    return entry == null || entry.segmentIndex >= index.getSegmentCount()
        ? Optional.empty()
        : selectObject(readSegment(index, entry.segmentIndex, reader), oid);
  }

  /** {@code segmentIndex} is below the segment count of {@code index}. */
  List<LfsObject> readSegment(LfsIndexHead index, int segmentIndex, ObjectReader reader)
      throws IOException {
    ObjectId treeId;
    synchronized (this) {
      loadSegments(index, reader);
      treeId = treeIds.get(segmentIndex);
    }
    return readTree(treeId, reader);
  }

  /** A damaged pack index could otherwise yield another object, and an LFS object seem absent. */
  static byte[] readVerifiedObject(ObjectId id, ObjectReader reader) throws IOException {
    GitObject object = reader.readObject(id);
    if (!object.computeId().equals(id)) {
      throw new CorruptCopyException("content of object " + id.name() + " does not match its id");
    }
    return object.content();
  }

  /** Returns the trees of the segments from {@code firstSegment} on. */
  static List<ObjectId> listTreeIds(LfsIndexHead index, int firstSegment, ObjectReader reader)
      throws IOException {
    List<ObjectId> treeIds = new ArrayList<>();
    ObjectParser.Commit commit = null;
    while (firstSegment + treeIds.size() < index.getSegmentCount()) {
      ObjectId commitId =
          commit == null
              ? LfsSegments.decodeId(index.getLastCommitId())
              : commit.parents().getFirst();
      commit = ObjectParser.parseCommit(readVerifiedObject(commitId, reader));
      treeIds.add(commit.tree());
    }
    return treeIds.reversed();
  }

  /** Returns the objects of a segment's tree. */
  static List<LfsObject> readTree(ObjectId treeId, ObjectReader reader) throws IOException {
    return LfsSegments.decodeTree(readVerifiedObject(treeId, reader));
  }

  private void loadSegments(LfsIndexHead index, ObjectReader reader) throws IOException {
    if (removalCount != index.getRemovalCount()) {
      removalCount = index.getRemovalCount();
      entries = new ObjectIdTable<>();
      treeIds.clear();
    }
    for (ObjectId treeId : listTreeIds(index, treeIds.size(), reader)) {
      for (LfsObject object : readTree(treeId, reader)) {
        ObjectId oidPrefix = LfsSegments.decodeId(object.getOid());
        if (!entries.contains(oidPrefix)) {
          entries.add(new Entry(oidPrefix, treeIds.size()));
        }
      }
      treeIds.add(treeId);
      heapBytes = (long) treeIds.size() * LfsSegments.OBJECTS_PER_SEGMENT * HEAP_BYTES_PER_OBJECT;
    }
  }

  private static Optional<LfsObject> selectObject(List<LfsObject> objects, ByteString oid) {
    return objects.stream().filter(object -> object.getOid().equals(oid)).findFirst();
  }
}
