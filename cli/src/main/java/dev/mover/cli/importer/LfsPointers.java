package dev.mover.cli.importer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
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
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
  private static final int MAX_POINTER_BYTES = 1024;

  /** The version line of any release, extension lines, and the object id. */
  private static final Pattern POINTER =
      Pattern.compile(
          "version https?://\\S+\\r?\\n(ext-.*\\r?\\n)*oid sha256:(?<oid>\\p{XDigit}{64})\\r?\\n");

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
                    file, indexFile, MAX_POINTER_BYTES, content -> parseOid(content) != null)) {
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
      return reader.getObjectSize(id, ObjectReader.OBJ_ANY) >= MAX_POINTER_BYTES
          ? null
          : parseOid(reader.open(id).getCachedBytes());
    } catch (MissingObjectException e) {
      // The transfer reports it.
      return null;
    }
  }

  private static @Nullable ByteString parseOid(byte[] content) {
    Matcher pointer = POINTER.matcher(new String(content, ISO_8859_1));
    return pointer.lookingAt() ? ByteString.fromHex(pointer.group("oid")) : null;
  }
}
