package dev.mover.git.fetch;

import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;

import dev.mover.git.pack.ObjectLocation;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.object.ObjectIdTable;
import dev.mover.git.pack.object.ObjectParser;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectIdOwnerMap;

/** The commits that one fetch has parsed. */
final class CommitGraph {
  private static final int BYTES_PER_COMMIT = 200;

  /** A parsed commit, with the marks of {@link CommitSelection}. */
  @SuppressWarnings("serial")
  static final class Node extends ObjectIdOwnerMap.Entry {
    final ObjectId tree;
    final List<ObjectId> parents;
    final long timeSeconds;

    /** The order in which the selection reached the commit, from 1; 0 if it has not. */
    int sequence;

    boolean expanded;
    boolean clientHas;

    private Node(AnyObjectId id, ObjectParser.Commit commit) {
      super(id);
      this.tree = commit.tree();
      this.parents = commit.parents();
      this.timeSeconds = commit.timeSeconds();
    }
  }

  private final ObjectReader reader;
  private final ObjectIdTable<Node> nodes = new ObjectIdTable<>();

  CommitGraph(ObjectReader reader) {
    this.reader = reader;
  }

  /** Returns a commit that is known to exist. */
  Node getCommit(AnyObjectId id) throws IOException {
    Node node = nodes.get(id);
    return node != null ? node : parseCommit(id, reader.locateObject(id));
  }

  List<Node> getParents(Node commit) throws IOException {
    List<Node> parents = new ArrayList<>(commit.parents.size());
    for (ObjectId parent : commit.parents) {
      parents.add(getCommit(parent));
    }
    return parents;
  }

  /** Returns the commits among {@code ids}, omitting missing objects and other types. */
  List<Node> findCommits(Collection<ObjectId> ids) throws IOException {
    List<Node> commits = new ArrayList<>();
    for (ObjectId id : ids) {
      Node node = nodes.get(id);
      ObjectLocation location = node == null ? reader.findObject(id) : null;
      if (node != null) {
        commits.add(node);
      } else if (location != null && reader.readType(location) == OBJ_COMMIT) {
        commits.add(parseCommit(id, location));
      }
    }
    return commits;
  }

  /**
   * Returns the commits reachable from {@code roots} through commits that satisfy {@code included}.
   * The parents of commits in {@code boundary} are not followed.
   */
  Set<Node> collectReachable(
      Collection<Node> roots, Predicate<Node> included, Set<ObjectId> boundary) throws IOException {
    Set<Node> reached = new LinkedHashSet<>();
    Deque<Node> pending = new ArrayDeque<>(roots);
    while (!pending.isEmpty()) {
      Node commit = pending.remove();
      if (included.test(commit) && reached.add(commit) && !boundary.contains(commit)) {
        for (ObjectId parent : commit.parents) {
          pending.add(getCommit(parent));
        }
      }
    }
    return reached;
  }

  private Node parseCommit(AnyObjectId id, ObjectLocation location) throws IOException {
    reader.getMemory().reserveBytes(BYTES_PER_COMMIT);
    Node node = new Node(id, ObjectParser.parseCommit(reader.readObject(location).content()));
    nodes.add(node);
    return node;
  }
}
