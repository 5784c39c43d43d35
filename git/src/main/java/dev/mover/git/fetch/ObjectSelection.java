package dev.mover.git.fetch;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.mover.git.fetch.CommitGraph.Node;
import dev.mover.git.pack.ObjectLocation;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.Pack;
import dev.mover.git.pack.ReachabilityIndex;
import dev.mover.git.pack.ReachabilityIndex.Kind;
import dev.mover.git.pack.ReachabilityLookup;
import dev.mover.git.pack.TreeWalker;
import dev.mover.git.pack.io.ByteCursor;
import dev.mover.git.pack.object.ObjectIdTable;
import dev.mover.git.pack.object.ObjectParser;
import dev.mover.git.pack.write.PackSelection;
import dev.mover.git.refs.RefRange;
import dev.mover.git.refs.RefTable;
import java.io.IOException;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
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

  /** Marks a tree of the client whose entries may lack marks. */
  private static final int UNTRAVERSED_DEPTH = 1;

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
  private final ByteCursor indexCursor = new ByteCursor();
  private int markCount;
  private boolean hasFollowingTags;
  private @Nullable ReachabilityLookup index;
  private int clientGeneration;

  /** The generations up to this one are selected, filtered or excluded. */
  private int coveredGeneration;

  /** The traversal began at a commit, not at an object that the client names. */
  private boolean isInCommit;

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
    if (!isThin) {
      return new PackResponse.Content(selection.createPlan(), _ -> false, 0, hasFollowingTags);
    }
    // The predicate must not retain this selection, and several responses may share it.
    ObjectIdTable<Mark> marks = clientObjects;
    ReachabilityLookup lookup = clientGeneration == 0 ? null : index;
    int generation = clientGeneration;
    return new PackResponse.Content(
        selection.createPlan(),
        id ->
            marks.contains(id)
                || (lookup != null && lookup.isReachable(id, generation, new ByteCursor())),
        (long) markCount * BYTES_PER_MARK + (lookup == null ? 0 : lookup.getIndex().getHeapBytes()),
        hasFollowingTags);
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
      addIfAbsent(commit);
    }
    isInCommit = true;
    selectionWalker.walkTree(commit.tree, 0);
    isInCommit = false;
  }

  /**
   * Adds what the filter permits of the generations up to {@code generation}, except for what is
   * excluded. Later commits add nothing of those generations.
   */
  void addGenerations(int generation) throws IOException {
    ReachabilityLookup lookup = Objects.requireNonNull(index);
    coveredGeneration = generation;
    IntPredicate isSelected =
        value ->
            ReachabilityIndex.getGeneration(value) > clientGeneration
                && ReachabilityIndex.getGeneration(value) <= generation
                && includesKind(value);
    for (ReachabilityLookup.PackValues pack : lookup.getPacks()) {
      int[] values = pack.values();
      BitSet positions = new BitSet(values.length);
      for (int position = 0; position < values.length; position++) {
        if (isSelected.test(values[position])) {
          positions.set(position);
        }
      }
      for (Mark mark : clientObjects) {
        int position = pack.pack().findPosition(mark, indexCursor);
        if (position >= 0) {
          positions.clear(position);
        }
      }
      if (filter.blobLimitBytes() != ObjectFilter.UNLIMITED) {
        removeLargeBlobs(pack, positions);
      }
      selection.addPositions(pack.pack(), positions);
    }
    for (Map.Entry<ObjectId, Integer> entry : lookup.getIndex().valuesById().entrySet()) {
      ObjectId id = entry.getKey();
      if (isSelected.test(entry.getValue())
          && !clientObjects.contains(id)
          && (!ReachabilityIndex.hasKind(entry.getValue(), Kind.BLOB) || isWithinBlobLimit(id))) {
        selection.addObject(id);
      }
    }
  }

  /** Adds a commit that the client names, which no filter omits. */
  void addCommitUnlessExcluded(Node commit) throws IOException {
    if (!clientObjects.contains(commit) && !isIndexed(commit, clientGeneration)) {
      addIfAbsent(commit);
    }
  }

  /** Excludes every object of {@code generation} or less. Precedes all other calls. */
  void excludeGenerations(ReachabilityLookup newIndex, int generation) {
    index = newIndex;
    clientGeneration = generation;
  }

  /** Excludes a commit that the client has, with its trees and blobs. */
  void excludeCommit(Node commit) throws IOException {
    var _ = addMark(clientObjects, commit, 0);
    excludeContent(commit);
  }

  /** Like {@link #excludeContent}, but only on the paths that {@code newCommits} change. */
  void excludeChangedPaths(Collection<Node> clientCommits, List<Node> newCommits)
      throws IOException {
    if (!filter.includesDepth(0)) {
      return;
    }
    ChangedPaths.ClientObjects marks =
        new ChangedPaths.ClientObjects() {
          @Override
          public boolean containsObject(AnyObjectId id) {
            return clientObjects.contains(id);
          }

          @Override
          public void addObject(AnyObjectId id) throws IOException {
            var _ = addMark(clientObjects, id, UNTRAVERSED_DEPTH);
          }

          @Override
          public void addWholeTree(AnyObjectId id) throws IOException {
            clientWalker.walkTree(id, 0);
          }
        };
    new ChangedPaths(reader, marks)
        .compareRoots(
            clientCommits.stream().map(commit -> commit.tree).toList(),
            newCommits.stream().map(commit -> commit.tree).toList());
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
          hasFollowingTags = true;
        }
      }
    }
  }

  private boolean includesKind(int value) {
    if (ReachabilityIndex.hasKind(value, Kind.BLOB)) {
      return filter.includesDepth(0) && filter.includesType(OBJ_BLOB);
    }
    return ReachabilityIndex.hasKind(value, Kind.TREE)
        ? filter.includesDepth(0) && filter.includesType(OBJ_TREE)
        : filter.includesType(OBJ_COMMIT);
  }

  /** Reads the headers in the order of the file. */
  private void removeLargeBlobs(ReachabilityLookup.PackValues pack, BitSet positions)
      throws IOException {
    Pack.ReverseIndex order = reader.getReverseIndex(pack.pack());
    for (int rank = 0; rank < pack.values().length; rank++) {
      int position = order.getPosition(rank);
      if (positions.get(position)
          && ReachabilityIndex.hasKind(pack.values()[position], Kind.BLOB)
          && reader.readSizeBytes(pack.pack(), order.getOffset(rank)) >= filter.blobLimitBytes()) {
        positions.clear(position);
      }
    }
  }

  private boolean isWithinBlobLimit(AnyObjectId id) throws IOException {
    return filter.blobLimitBytes() == ObjectFilter.UNLIMITED
        || reader.readSizeBytes(reader.locateObject(id)) < filter.blobLimitBytes();
  }

  private boolean isIndexed(AnyObjectId id, int maxGeneration) throws IOException {
    return index != null && index.isReachable(id, maxGeneration, indexCursor);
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
    return !isIndexed(id, clientGeneration) && addMark(clientObjects, id, 0) && type == OBJ_TREE
        ? reader.locateObject(id)
        : null;
  }

  private @Nullable ObjectLocation visitEntry(AnyObjectId id, int type, int depth)
      throws IOException {
    if (!filter.includesDepth(depth)
        || clientObjects.contains(id)
        || (isInCommit && isIndexed(id, coveredGeneration))) {
      return null;
    }
    if (type == OBJ_TREE) {
      return visitTree(id, depth);
    }
    if (filter.includesType(OBJ_BLOB) && !selection.containsObject(id) && isWithinBlobLimit(id)) {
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
