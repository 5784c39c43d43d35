package dev.mover.git.fetch;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.mover.git.fetch.CommitGraph.Node;
import dev.mover.git.pack.ObjectLocation;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.ReachabilityBitmap;
import dev.mover.git.pack.TreeWalker;
import dev.mover.git.pack.object.ObjectIdTable;
import dev.mover.git.pack.object.ObjectParser;
import dev.mover.git.pack.write.PackSelection;
import dev.mover.git.refs.RefRange;
import dev.mover.git.refs.RefTable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectIdOwnerMap;
import org.jspecify.annotations.Nullable;

/** Collects the objects of a fetch's pack. */
final class ObjectSelection {
  private static final int BYTES_PER_MARK = 56;

  /** The depth of a tree or blob that the client names; the filter starts below it. */
  private static final int REQUESTED_DEPTH = -1;

  /** An object, and the smallest depth at which a traversal has reached it. */
  @SuppressWarnings("serial")
  private static final class Mark extends ObjectIdOwnerMap.Entry {
    int depth;

    Mark(AnyObjectId id, int depth) {
      super(id);
      this.depth = depth;
    }
  }

  private final ObjectReader reader;
  private final ObjectFilter filter;
  private final ObjectIdTable<Mark> clientObjects = new ObjectIdTable<>();
  private final ObjectIdTable<Mark> filteredTrees = new ObjectIdTable<>();
  private final PackSelection selection;
  private final boolean isThin;
  private final TreeWalker clientWalker;
  private final TreeWalker selectionWalker;
  private int markCount;

  ObjectSelection(FetchRequest request, ObjectReader reader) {
    this.reader = reader;
    this.filter = request.filter;
    // A partial clone may lack the objects of commits that it has.
    this.isThin = request.hasOption("thin-pack") && filter.equals(ObjectFilter.NONE);
    this.selection = new PackSelection(reader);
    this.clientWalker = new TreeWalker(reader, (id, type, _) -> visitClientEntry(id, type));
    this.selectionWalker = new TreeWalker(reader, this::visitEntry);
  }

  PackResponse.Content createContent() throws IOException {
    return isThin
        ? new PackResponse.Content(
            selection.createPlan(), clientObjects::contains, (long) markCount * BYTES_PER_MARK)
        : new PackResponse.Content(selection.createPlan(), _ -> false, 0);
  }

  /** Adds an object that the client names, with any tags that lead to it, unless it is a commit. */
  void addRequestedObject(ObjectId id) throws IOException {
    ObjectId target = addTagChain(id);
    int type = reader.readType(reader.locateObject(target));
    if (type == OBJ_TREE) {
      selectionWalker.walkTree(target, REQUESTED_DEPTH);
    }
    if (type != OBJ_COMMIT) {
      addIfAbsent(target);
    }
  }

  /** Excludes the trees and blobs of a commit that the client has. */
  void excludeContent(Node commit) throws IOException {
    if (filter.includesDepth(0)) {
      clientWalker.walkTree(commit.tree, 0);
    }
  }

  void addCommit(Node commit, boolean requested) throws IOException {
    if (requested || filter.includesType(OBJ_COMMIT)) {
      selection.addObject(commit);
    }
    selectionWalker.walkTree(commit.tree, 0);
  }

  /**
   * Adds the whole history of {@code tips} to an empty selection without a filter. The walk stops
   * at the cached bitmap if the first tip descends from the bitmap's tip.
   *
   * @param updatesBitmap whether to cache the first tip's history for later clones
   */
  void addHistory(List<Node> tips, boolean updatesBitmap, CommitGraph graph) throws IOException {
    Node firstTip = tips.getFirst();
    ReachabilityBitmap bitmap = ReachabilityBitmap.findCached(reader);
    if (bitmap != null) {
      selection.addBitmap(bitmap);
    }
    if (bitmap == null || !bitmap.tip().equals(firstTip)) {
      List<Node> commits = addAncestors(List.of(firstTip), graph);
      if (bitmap != null
          && commits.stream().noneMatch(commit -> commit.parents.contains(bitmap.tip()))) {
        selection.clear();
        commits = addAncestors(List.of(firstTip), graph);
      }
      addTrees(commits);
      if (updatesBitmap) {
        selection.cacheBitmap(firstTip);
      }
    }
    addTrees(addAncestors(tips, graph));
  }

  /** Adds the annotated tags whose targets are in the pack. */
  void addFollowingTags(RefTable refs) throws IOException {
    for (RefRange range : refs.selectPrefix(Constants.R_TAGS)) {
      if (!range.hasAnnotatedTags(reader::peelTags)) {
        continue;
      }
      for (int index = 0; index < range.getRefCount(); index++) {
        ObjectId target = range.findTagTarget(index, reader::peelTags);
        if (target != null
            && selection.containsObject(target)
            && !selection.containsObject(range.getRef(index).getId())) {
          addTagChain(range.getRef(index).getId());
        }
      }
    }
  }

  /**
   * Adds the commits that are reachable from {@code tips} and absent; returns them newest first.
   */
  private List<Node> addAncestors(List<Node> tips, CommitGraph graph) throws IOException {
    List<Node> commits = new ArrayList<>();
    Deque<ObjectId> pending = new ArrayDeque<>(tips);
    while (!pending.isEmpty()) {
      ObjectId id = pending.remove();
      if (!selection.containsObject(id)) {
        selection.addObject(id);
        commits.add(graph.getCommit(id));
        pending.addAll(commits.getLast().parents);
      }
    }
    commits.sort(Comparator.comparingLong(commit -> -commit.timeSeconds));
    return commits;
  }

  private void addTrees(List<Node> commits) throws IOException {
    for (Node commit : commits) {
      selectionWalker.walkTree(commit.tree, 0);
    }
  }

  /** Adds {@code id} while it is a tag, and returns the first object that is not one. */
  private ObjectId addTagChain(ObjectId id) throws IOException {
    ObjectId current = id;
    while (reader.readType(reader.locateObject(current)) == OBJ_TAG) {
      addIfAbsent(current);
      current = ObjectParser.parseTag(reader.readObject(current).content()).target();
    }
    return current;
  }

  private void addIfAbsent(AnyObjectId id) throws IOException {
    if (!selection.containsObject(id)) {
      selection.addObject(id);
    }
  }

  private @Nullable ObjectLocation visitClientEntry(AnyObjectId id, int type) throws IOException {
    return addMark(clientObjects, id, 0) && type == OBJ_TREE ? reader.locateObject(id) : null;
  }

  private @Nullable ObjectLocation visitEntry(AnyObjectId id, int type, int depth)
      throws IOException {
    if (!filter.includesDepth(depth) || clientObjects.contains(id)) {
      return null;
    }
    if (type == OBJ_TREE) {
      return visitTree(id, depth);
    }
    if (filter.includesType(OBJ_BLOB)
        && !selection.containsObject(id)
        && (filter.blobLimitBytes() == ObjectFilter.UNLIMITED
            || reader.readSizeBytes(reader.locateObject(id)) < filter.blobLimitBytes())) {
      selection.addObject(id);
    }
    return null;
  }

  private @Nullable ObjectLocation visitTree(AnyObjectId id, int depth) throws IOException {
    boolean depthLimited = filter.depthLimit() != ObjectFilter.UNLIMITED;
    if (!depthLimited && filter.includesType(OBJ_TREE)) {
      return selection.containsObject(id) ? null : selection.addObject(id);
    }
    // Under a depth limit, a tree is traversed again when it is found closer to the root.
    if (!addMark(filteredTrees, id, depthLimited ? depth : 0)) {
      return null;
    }
    if (filter.includesType(OBJ_TREE)) {
      addIfAbsent(id);
    }
    return filter.includesDepth(depth + 1) ? reader.locateObject(id) : null;
  }

  /** Returns false if {@code id} is already marked at {@code depth} or less. */
  private boolean addMark(ObjectIdTable<Mark> marks, AnyObjectId id, int depth) throws IOException {
    Mark mark = marks.get(id);
    if (mark == null) {
      reader.getMemory().reserveBytes(BYTES_PER_MARK);
      marks.add(new Mark(id, depth));
      markCount++;
      return true;
    }
    boolean closer = depth < mark.depth;
    mark.depth = Math.min(mark.depth, depth);
    return closer;
  }
}
