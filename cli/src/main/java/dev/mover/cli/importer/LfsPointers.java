package dev.mover.cli.importer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.util.Collection;
import java.util.Optional;
import java.util.regex.Pattern;
import org.eclipse.jgit.errors.MissingObjectException;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.lib.Repository;
import org.eclipse.jgit.revwalk.ObjectWalk;
import org.eclipse.jgit.revwalk.RevObject;

/** Finds Git LFS pointers by their content, because a mirror has no other trace of LFS. */
final class LfsPointers {
  private static final int MIN_POINTER_BYTES = 100;
  private static final int MAX_POINTER_BYTES = 1024;

  /** The version line of any release, extension lines, and the object id. */
  private static final Pattern POINTER =
      Pattern.compile(
          "version https?://\\S+\\r?\\n(ext-.*\\r?\\n)*oid sha256:\\p{XDigit}{64}\\r?\\n");

  private LfsPointers() {}

  /** Returns the path, or else the id, of one pointer that is reachable from {@code roots}. */
  static Optional<String> findPointer(Repository repository, Collection<ObjectId> roots)
      throws IOException {
    try (ObjectWalk walk = new ObjectWalk(repository)) {
      for (ObjectId root : roots) {
        walk.markStart(walk.parseAny(root));
      }
      while (walk.next() != null) {}
      for (RevObject object; (object = walk.nextObject()) != null; ) {
        if (object.getType() == Constants.OBJ_BLOB && isPointer(object, walk.getObjectReader())) {
          String path = walk.getPathString();
          return Optional.of(path == null ? object.name() : path);
        }
      }
    }
    return Optional.empty();
  }

  private static boolean isPointer(ObjectId blob, ObjectReader reader) throws IOException {
    try {
      long sizeBytes = reader.getObjectSize(blob, Constants.OBJ_BLOB);
      return sizeBytes >= MIN_POINTER_BYTES
          && sizeBytes < MAX_POINTER_BYTES
          && POINTER
              .matcher(new String(reader.open(blob).getCachedBytes(), ISO_8859_1))
              .lookingAt();
    } catch (MissingObjectException e) {
      // The transfer reports it.
      return false;
    }
  }
}
