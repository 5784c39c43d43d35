package dev.mover.git.store;

import com.google.protobuf.ByteString;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.Pack;
import dev.mover.git.pack.io.ByteCursor;
import dev.mover.git.pack.io.ByteSource;
import dev.mover.git.pack.object.GitObject;
import dev.mover.git.pack.object.ObjectParser;
import dev.mover.git.pack.receive.ReceivedPack;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/** Decides whether one commit of a push, or of its repository, descends from another. */
final class AncestryCheck implements AutoCloseable {
  private static final int BYTES_PER_COMMIT = 240;

  private static final class Node {
    final ObjectParser.Commit commit;

    /** It is an ancestor of the searched commit, so none of its own ancestors is that commit. */
    boolean isExcluded;

    Node(ObjectParser.Commit commit, boolean isExcluded) {
      this.commit = commit;
      this.isExcluded = isExcluded;
    }
  }

  private final ObjectReader repository;
  private final @Nullable Pack pushedPack;
  private final ByteCursor cursor = new ByteCursor();

  AncestryCheck(ObjectReader repository, ReceivedPack received) throws IOException {
    this.repository = repository;
    pushedPack =
        switch (received) {
          case ReceivedPack.NoObjects _ -> null;
          case ReceivedPack.InMemory(ByteString data, ByteString index) ->
              Pack.withCompactIndex(data.toByteArray(), index.toByteArray());
          case ReceivedPack.InFiles(Path data, Path index, int objectCount) ->
              Pack.withGitIndex(
                  ByteSource.wrapFile(data, Files.size(data)),
                  ByteSource.wrapFile(index, Files.size(index)),
                  objectCount);
        };
    if (pushedPack != null) {
      pushedPack.retain();
    }
  }

  /** Both ids name commits that exist. */
  boolean isAncestor(ObjectId ancestorId, ObjectId descendantId) throws IOException {
    return repository.runRestartable(
        () -> {
          ObjectParser.Commit descendant = readCommit(descendantId);
          return descendant.parents().contains(ancestorId)
              || new Search(ancestorId).isReachedFrom(descendant);
        });
  }

  @Override
  public void close() {
    if (pushedPack != null) {
      pushedPack.release();
    }
  }

  private ObjectParser.Commit readCommit(ObjectId id) throws IOException {
    long offset = pushedPack == null ? -1 : pushedPack.findOffset(id, cursor);
    GitObject object =
        pushedPack == null || offset < 0
            ? repository.readObject(id)
            : repository.readEntry(pushedPack, offset);
    return ObjectParser.parseCommit(object.content());
  }

  /** Visits newer commits first. Their times affect only how soon a negative search ends. */
  private final class Search {
    private final ObjectId targetId;
    private final Map<ObjectId, Node> nodes = new HashMap<>();
    private final Set<Node> candidates = new HashSet<>();
    private final Queue<Node> queue =
        new PriorityQueue<>(
            Comparator.comparingLong((Node node) -> node.commit.timeSeconds()).reversed());

    Search(ObjectId targetId) {
      this.targetId = targetId;
    }

    boolean isReachedFrom(ObjectParser.Commit start) throws IOException {
      addParents(readCommit(targetId), /* isExcluded= */ true);
      addParents(start, /* isExcluded= */ false);
      while (!candidates.isEmpty()) {
        Node node = queue.remove();
        if (candidates.remove(node) && node.commit.parents().contains(targetId)) {
          return true;
        }
        addParents(node.commit, node.isExcluded);
      }
      return false;
    }

    private void addParents(ObjectParser.Commit commit, boolean isExcluded) throws IOException {
      for (ObjectId parentId : commit.parents()) {
        Node parent = nodes.get(parentId);
        if (parent == null) {
          repository.getMemory().reserveBytes(BYTES_PER_COMMIT);
          parent = new Node(readCommit(parentId), isExcluded);
          nodes.put(parentId, parent);
          queue.add(parent);
          candidates.add(parent);
        }
        if (isExcluded) {
          parent.isExcluded = true;
          candidates.remove(parent);
        }
      }
    }
  }
}
