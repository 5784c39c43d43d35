package dev.mover.bench.resource;

import com.google.protobuf.ByteString;
import dev.mover.bench.client.PackDecoder;
import dev.mover.bench.client.PackDecoder.GitObject;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.treewalk.CanonicalTreeParser;

/** Checks a fetched pack in memory. */
public final class PackVerifier {
  private PackVerifier() {}

  /**
   * Hashes every object of {@code pack}, and requires all that {@code tips} reach without passing
   * through {@code boundary}. Returns a description of the first defect.
   */
  static Optional<String> findDefect(
      ByteString pack, Collection<ObjectId> tips, Collection<ObjectId> boundary) {
    return findDefect(pack, tips, boundary, /* followsParents= */ true);
  }

  /** Like {@link #findDefect}, for a clone of {@code tip} with a depth of 1. */
  public static Optional<String> findShallowDefect(ByteString pack, ObjectId tip) {
    return findDefect(pack, Set.of(tip), Set.of(), /* followsParents= */ false);
  }

  private static Optional<String> findDefect(
      ByteString pack,
      Collection<ObjectId> tips,
      Collection<ObjectId> boundary,
      boolean followsParents) {
    try {
      Map<ObjectId, GitObject> objects = PackDecoder.decodePack(pack);
      Set<ObjectId> visited = new HashSet<>(boundary);
      Deque<ObjectId> pending = new ArrayDeque<>(tips);
      while (!pending.isEmpty()) {
        ObjectId id = pending.pop();
        if (visited.add(id)) {
          GitObject object = objects.get(id);
          if (object == null) {
            return Optional.of("the fetched pack lacks the object " + id.name());
          }
          addLinks(object, followsParents, pending);
        }
      }
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of("the fetched pack is corrupt: " + e.getMessage());
    }
  }

  private static void addLinks(GitObject object, boolean followsParents, Deque<ObjectId> links) {
    if (object.type() == Constants.OBJ_COMMIT) {
      RevCommit commit = RevCommit.parse(object.content().toByteArray());
      links.add(commit.getTree());
      if (followsParents) {
        Collections.addAll(links, commit.getParents());
      }
    } else if (object.type() == Constants.OBJ_TREE) {
      CanonicalTreeParser entries = new CanonicalTreeParser();
      for (entries.reset(object.content().toByteArray()); !entries.eof(); entries.next(1)) {
        links.add(entries.getEntryObjectId());
      }
    }
  }
}
