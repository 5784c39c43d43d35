package dev.mover.bench.resource;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.eclipse.jgit.errors.MissingObjectException;
import org.eclipse.jgit.internal.storage.dfs.DfsRepositoryDescription;
import org.eclipse.jgit.internal.storage.dfs.InMemoryRepository;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.NullProgressMonitor;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectInserter;
import org.eclipse.jgit.lib.ObjectLoader;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.treewalk.CanonicalTreeParser;

/** Checks a fetched pack in memory with JGit, which shares no parsing code with the servers. */
final class PackVerifier {
  private PackVerifier() {}

  /**
   * Hashes every object of {@code pack}, and requires all that {@code tips} reach without passing
   * through {@code boundary}. Returns a description of the first defect.
   */
  static Optional<String> findDefect(
      ByteString pack, Collection<ObjectId> tips, Collection<ObjectId> boundary) {
    try (InMemoryRepository repository = new InMemoryRepository(new DfsRepositoryDescription());
        ObjectInserter inserter = repository.newObjectInserter();
        ObjectReader reader = repository.newObjectReader()) {
      inserter.newPackParser(pack.newInput()).parse(NullProgressMonitor.INSTANCE);
      inserter.flush();
      Set<ObjectId> visited = new HashSet<>(boundary);
      Deque<ObjectId> pending = new ArrayDeque<>(tips);
      while (!pending.isEmpty()) {
        ObjectId id = pending.pop();
        if (visited.add(id)) {
          addLinks(reader.open(id), pending);
        }
      }
      return Optional.empty();
    } catch (MissingObjectException e) {
      return Optional.of("the fetched pack lacks the object " + e.getObjectId().name());
    } catch (IOException e) {
      return Optional.of("the fetched pack is corrupt: " + e.getMessage());
    }
  }

  private static void addLinks(ObjectLoader object, Deque<ObjectId> links) throws IOException {
    if (object.getType() == Constants.OBJ_COMMIT) {
      RevCommit commit = RevCommit.parse(object.getCachedBytes());
      links.add(commit.getTree());
      Collections.addAll(links, commit.getParents());
    } else if (object.getType() == Constants.OBJ_TREE) {
      CanonicalTreeParser entries = new CanonicalTreeParser();
      for (entries.reset(object.getCachedBytes()); !entries.eof(); entries.next(1)) {
        links.add(entries.getEntryObjectId());
      }
    }
  }
}
