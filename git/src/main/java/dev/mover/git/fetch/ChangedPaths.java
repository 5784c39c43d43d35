package dev.mover.git.fetch;

import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.object.TreeDifference;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.ObjectId;

/**
 * Finds what a client has in the directories that a fetch changes or removes, and reads no other
 * directory. That includes everything that was moved. It misses a copy from an unchanged directory,
 * which is then sent again.
 */
final class ChangedPaths {
  private static final int BYTES_PER_SUBTREE = 128;

  /** The objects that the client is known to have. */
  interface ClientObjects {
    boolean containsObject(AnyObjectId id);

    /** Adds the object alone. */
    void addObject(AnyObjectId id) throws IOException;

    /** Adds a tree with everything below it. */
    void addWholeTree(AnyObjectId id) throws IOException;
  }

  /** The versions of one directory. */
  private record Directory(Set<ObjectId> clientTrees, Set<ObjectId> newTrees) {
    Directory() {
      this(new LinkedHashSet<>(), new LinkedHashSet<>());
    }
  }

  private final ObjectReader reader;
  private final ClientObjects clientObjects;
  private final Deque<Directory> pending = new ArrayDeque<>();

  ChangedPaths(ObjectReader reader, ClientObjects clientObjects) {
    this.reader = reader;
    this.clientObjects = clientObjects;
  }

  void compareRoots(Collection<ObjectId> clientTrees, Collection<ObjectId> newTrees)
      throws IOException {
    for (ObjectId tree : clientTrees) {
      clientObjects.addObject(tree);
    }
    pending.push(new Directory(new LinkedHashSet<>(clientTrees), new LinkedHashSet<>(newTrees)));
    while (!pending.isEmpty()) {
      Directory directory = pending.pop();
      directory.newTrees().removeIf(clientObjects::containsObject);
      if (!directory.clientTrees().isEmpty() && !directory.newTrees().isEmpty()) {
        compareDirectory(directory);
      }
    }
  }

  /** Subdirectories are identified by a hash of their names. A collision only costs reads. */
  private void compareDirectory(Directory directory) throws IOException {
    Map<Integer, Directory> changed = new HashMap<>();
    Set<Integer> removed = new HashSet<>();
    byte[] previous = reader.readObject(directory.clientTrees().iterator().next()).content();
    for (ObjectId id : directory.newTrees()) {
      byte[] tree = reader.readObject(id).content();
      Map<Integer, ObjectId> newSubtrees = listDifferentSubtrees(tree, previous);
      newSubtrees.forEach(
          (name, subtree) ->
              changed.computeIfAbsent(name, _ -> new Directory()).newTrees().add(subtree));
      listDifferentSubtrees(previous, tree).keySet().stream()
          .filter(name -> !newSubtrees.containsKey(name))
          .forEach(removed::add);
      previous = tree;
    }
    previous = TreeDifference.EMPTY_TREE;
    for (ObjectId id : directory.clientTrees()) {
      byte[] tree = reader.readObject(id).content();
      for (TreeDifference entries = new TreeDifference(tree, previous); entries.findNextEntry(); ) {
        clientObjects.addObject(entries.getId());
        if (entries.getType() == OBJ_TREE) {
          int name = entries.computePathHash(0);
          Directory subdirectory = changed.get(name);
          if (removed.contains(name)) {
            clientObjects.addWholeTree(entries.getId());
          } else if (subdirectory != null) {
            subdirectory.clientTrees().add(entries.getId().copy());
          }
        }
      }
      previous = tree;
    }
    changed.values().forEach(pending::push);
  }

  private Map<Integer, ObjectId> listDifferentSubtrees(byte[] tree, byte[] other)
      throws IOException {
    Map<Integer, ObjectId> subtrees = new HashMap<>();
    for (TreeDifference entries = new TreeDifference(tree, other); entries.findNextEntry(); ) {
      if (entries.getType() == OBJ_TREE) {
        reader.getMemory().reserveBytes(BYTES_PER_SUBTREE);
        subtrees.put(entries.computePathHash(0), entries.getId().copy());
      }
    }
    return subtrees;
  }
}
