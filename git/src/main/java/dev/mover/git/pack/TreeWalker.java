package dev.mover.git.pack;

import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.mover.git.pack.object.GitObject;
import dev.mover.git.pack.object.TreeDifference;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import org.eclipse.jgit.lib.AnyObjectId;
import org.jspecify.annotations.Nullable;

/**
 * Traverses trees recursively. It caches the last tree at each path and visits only the entries
 * that differ from it, since the others were already visited at the same depth.
 */
public final class TreeWalker {
  /** Receives the entries of traversed trees. */
  @FunctionalInterface
  public interface Visitor {
    /**
     * Returns the location of a tree whose entries should be visited too, otherwise null. {@code
     * id} is valid only during the call.
     */
    @Nullable ObjectLocation visitEntry(AnyObjectId id, int type, int depth) throws IOException;
  }

  private record PendingTree(ObjectLocation location, int depth, int pathHash) {}

  private final ObjectReader reader;
  private final Visitor visitor;
  private final ObjectCache<Long> lastTreeByPath;
  private final Deque<PendingTree> pending = new ArrayDeque<>();
  private @Nullable TreeDifference currentEntries;
  private int currentPathHash;

  public TreeWalker(ObjectReader reader, Visitor visitor) {
    this.reader = reader;
    this.visitor = visitor;
    this.lastTreeByPath = new ObjectCache<>(reader.getMemory());
  }

  /** Visits {@code root} at {@code rootDepth}, and its entries if the visitor asks for them. */
  public void walkTree(AnyObjectId root, int rootDepth) throws IOException {
    currentEntries = null;
    ObjectLocation location = visitor.visitEntry(root, OBJ_TREE, rootDepth);
    if (location != null) {
      pending.push(new PendingTree(location, rootDepth, 0));
    }
    while (!pending.isEmpty()) {
      visitEntries(pending.pop());
    }
  }

  /**
   * Returns a key for the entry that is being visited. It sorts similar names together, and equal
   * names by their directory.
   */
  public int computeSortKey() {
    return currentEntries == null
        ? 0
        : currentEntries.computeNameHash() ^ ((currentPathHash * 0x9E3779B9) >>> 20);
  }

  private void visitEntries(PendingTree parent) throws IOException {
    GitObject tree = reader.readObject(parent.location());
    long pathKey = ((long) parent.depth() << 32) | Integer.toUnsignedLong(parent.pathHash());
    GitObject previous = lastTreeByPath.put(pathKey, tree);
    TreeDifference entries =
        new TreeDifference(
            tree.content(), previous == null ? TreeDifference.EMPTY_TREE : previous.content());
    int depth = parent.depth() + 1;
    currentEntries = entries;
    currentPathHash = parent.pathHash();
    while (entries.findNextEntry()) {
      ObjectLocation child = visitor.visitEntry(entries.getId(), entries.getType(), depth);
      if (child != null) {
        pending.push(new PendingTree(child, depth, entries.computePathHash(parent.pathHash())));
      }
    }
  }
}
