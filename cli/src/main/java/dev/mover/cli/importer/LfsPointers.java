package dev.mover.cli.importer;

import com.google.protobuf.ByteString;
import dev.mover.git.lfs.LfsOids;
import dev.mover.git.pack.verify.SmallBlobScan;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.eclipse.jgit.errors.MissingObjectException;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.lib.Repository;
import org.eclipse.jgit.revwalk.ObjectWalk;
import org.eclipse.jgit.revwalk.RevObject;
import org.jspecify.annotations.Nullable;

/** Finds Git LFS pointers by their content, because a mirror has no other trace of LFS. */
final class LfsPointers {
  private LfsPointers() {}

  /**
   * Returns the oid of each pointer that {@code roots} reach and {@code knownRoots} do not, with
   * one of its paths, or else its blob's id. A known root may be absent. If its history is
   * incomplete, the result has all pointers that {@code roots} reach.
   */
  static Map<ByteString, String> findPointers(
      Repository repository, Collection<ObjectId> roots, Collection<ObjectId> knownRoots)
      throws IOException {
    Map<ByteString, String> pathsByOid = new LinkedHashMap<>();
    if (knownRoots.isEmpty() && !mayHavePointer(repository)) {
      return pathsByOid;
    }
    try (ObjectReader walkReader = new CanonicalObjectReader(repository.newObjectReader());
        ObjectWalk walk = new ObjectWalk(walkReader)) {
      for (ObjectId root : roots) {
        walk.markStart(walk.parseAny(root));
      }
      for (ObjectId root : knownRoots) {
        if (walkReader.has(root)) {
          walk.markUninteresting(walk.parseAny(root));
        }
      }
      while (walk.next() != null) {}
      for (RevObject object; (object = walk.nextObject()) != null; ) {
        ByteString oid =
            object.getType() == Constants.OBJ_BLOB ? readOid(object, walkReader) : null;
        if (oid != null) {
          pathsByOid.putIfAbsent(
              oid, Objects.requireNonNullElse(walk.getPathString(), object.name()));
        }
      }
    } catch (MissingObjectException e) {
      if (knownRoots.isEmpty()) {
        throw e;
      }
      // After a force push, git can prune the ancestors or trees of the former tip.
      return findPointers(repository, roots, List.of());
    }
    return pathsByOid;
  }

  /**
   * Reads the object files, which is far cheaper than a traversal. A pointer can be a delta, but
   * then its chain starts at a blob with much the same content, which is another pointer.
   */
  private static boolean mayHavePointer(Repository repository) throws IOException {
    Path objectDirectory = repository.getDirectory().toPath().resolve(Constants.OBJECTS);
    if (Files.exists(objectDirectory.resolve(Constants.INFO_ALTERNATES))) {
      return true;
    }
    try (Stream<Path> files = Files.walk(objectDirectory, 2, FileVisitOption.FOLLOW_LINKS);
        ObjectReader reader = repository.newObjectReader()) {
      for (Path file : files.toList()) {
        String looseId = objectDirectory.relativize(file).toString().replace("/", "");
        Path indexFile = Path.of(file.toString().replaceFirst("\\.pack$", ".idx"));
        if (ObjectId.isId(looseId)
            ? readOid(ObjectId.fromString(looseId), reader) != null
            : !indexFile.equals(file)
                && Files.exists(indexFile)
                && SmallBlobScan.containsMatch(
                    file,
                    indexFile,
                    LfsOids.MAX_POINTER_BYTES,
                    content -> LfsOids.parsePointer(content) != null)) {
          return true;
        }
      }
      return false;
    } catch (IOException | UncheckedIOException e) {
      // A file may be damaged without being reachable, or be repacked meanwhile.
      return true;
    }
  }

  /** Returns null unless the object is a pointer. */
  private static @Nullable ByteString readOid(ObjectId id, ObjectReader reader) throws IOException {
    try {
      return reader.getObjectSize(id, ObjectReader.OBJ_ANY) >= LfsOids.MAX_POINTER_BYTES
          ? null
          : LfsOids.parsePointer(reader.open(id).getCachedBytes());
    } catch (MissingObjectException e) {
      // The transfer reports it.
      return null;
    }
  }
}
