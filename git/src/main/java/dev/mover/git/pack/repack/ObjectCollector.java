package dev.mover.git.pack.repack;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.mover.git.pack.ObjectLocation;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.Pack;
import dev.mover.git.pack.TreeWalker;
import dev.mover.git.pack.io.ByteCursor;
import dev.mover.git.pack.object.ObjectParser;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.background.ProcessorMeter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.PriorityQueue;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * Selects the objects of a new pack: each root and all that it reaches, newest commit first. It
 * reserves from the memory of its reader, and runs on one thread.
 */
public final class ObjectCollector {
  private record PendingCommit(ObjectParser.Commit commit, SelectedObject object) {}

  private final ObjectReader reader;
  private final List<Pack> earlierPacks;
  private final List<SelectedObject> objects = new ArrayList<>();
  private final IdentityHashMap<Pack, BitSet> visitedPositions = new IdentityHashMap<>();
  private final PriorityQueue<PendingCommit> pendingCommits =
      new PriorityQueue<>(Comparator.comparingLong(pending -> -pending.commit().timeSeconds()));
  private final ByteCursor cursor = new ByteCursor();
  private final ProcessorMeter meter = BackgroundScheduler.PROCESS.createProcessorMeter();
  private final TreeWalker walker;
  private boolean areBlobsOpaque;

  /**
   * @param earlierPacks their objects are left out. They are retained, and have every object that
   *     they link to
   */
  public ObjectCollector(ObjectReader reader, List<Pack> earlierPacks) {
    this.reader = reader;
    this.earlierPacks = earlierPacks;
    walker = new TreeWalker(reader, (id, type, _) -> visitEntry(id, type));
  }

  /** Throws if an object is missing. */
  public void addRoots(Iterable<ObjectId> roots) throws IOException {
    for (ObjectId root : roots) {
      addRoot(root);
    }
    walkCommits();
  }

  /** Like {@link #addRoots}, for blobs that are neither compressed nor similar to each other. */
  public void addOpaqueRoots(Iterable<ObjectId> roots) throws IOException {
    areBlobsOpaque = true;
    addRoots(roots);
    areBlobsOpaque = false;
  }

  /** Adds every object of {@code packs}, which the reader has. */
  public void addAllObjects(List<Pack> packs) throws IOException {
    ByteCursor idCursor = new ByteCursor();
    // Trees and blobs get their sort keys from the commits that reach them.
    for (boolean addsOnlyCommits : List.of(true, false)) {
      for (Pack pack : packs) {
        BitSet visited = getVisitedPositions(pack);
        for (int position = visited.nextClearBit(0);
            position < pack.getObjectCount();
            position = visited.nextClearBit(position + 1)) {
          ObjectId id = pack.getId(position, idCursor);
          ObjectLocation location = findUnvisited(id);
          if (location != null && (!addsOnlyCommits || reader.readType(location) == OBJ_COMMIT)) {
            addRoot(id);
          }
        }
      }
      walkCommits();
    }
  }

  public int getObjectCount() {
    return objects.size();
  }

  List<SelectedObject> getObjects() {
    return objects;
  }

  private void addRoot(ObjectId root) throws IOException {
    ObjectId id = root;
    for (ObjectLocation location; (location = findUnvisited(id)) != null; ) {
      int type = reader.readType(location);
      if (type == OBJ_TREE) {
        walker.walkTree(id, 0);
      } else if (type == OBJ_COMMIT) {
        pendingCommits.add(
            new PendingCommit(
                ObjectParser.parseCommit(reader.readObject(location).content()),
                selectObject(id, type, location, 0)));
      } else {
        objects.add(selectObject(id, type, location, 0));
      }
      if (type != OBJ_TAG) {
        return;
      }
      id = ObjectParser.parseTag(reader.readObject(location).content()).target();
    }
  }

  private void walkCommits() throws IOException {
    for (PendingCommit next; (next = pendingCommits.poll()) != null; ) {
      objects.add(next.object());
      walker.walkTree(next.commit().tree(), 0);
      for (ObjectId parent : next.commit().parents()) {
        addRoot(parent);
      }
    }
  }

  private @Nullable ObjectLocation visitEntry(AnyObjectId id, int type) throws IOException {
    ObjectLocation location = findUnvisited(id);
    if (location != null) {
      objects.add(selectObject(id, type, location, walker.computeSortKey()));
    }
    return type == OBJ_TREE ? location : null;
  }

  private @Nullable ObjectLocation findUnvisited(AnyObjectId id) throws IOException {
    meter.awaitSliceIfDue();
    for (Pack pack : earlierPacks) {
      if (pack.findPosition(id, cursor) >= 0) {
        return null;
      }
    }
    ObjectLocation location = reader.locateObject(id);
    return getVisitedPositions(location.pack()).get(location.position()) ? null : location;
  }

  private SelectedObject selectObject(
      AnyObjectId id, int type, ObjectLocation location, int sortKey) throws IOException {
    reader.getMemory().reserveBytes(SelectedObject.HEAP_BYTES);
    getVisitedPositions(location.pack()).set(location.position());
    return new SelectedObject(id, type, location, sortKey, areBlobsOpaque && type == OBJ_BLOB);
  }

  private BitSet getVisitedPositions(Pack pack) {
    return visitedPositions.computeIfAbsent(pack, _ -> new BitSet());
  }
}
