package dev.mover.bench.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.security.MessageDigest;
import java.util.List;
import java.util.stream.Collectors;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;

/** Receives generated git objects. */
public interface ObjectSink {
  /** Adds an object of a JGit {@code Constants.OBJ_*} type, and returns its id. */
  ObjectId addObject(int type, byte[] content) throws IOException;

  /** Adds a commit with a fixed author and time. A zero {@code parent} makes a root commit. */
  default ObjectId addCommit(ObjectId tree, ObjectId parent, String message) throws IOException {
    return addCommit(tree, parent.equals(ObjectId.zeroId()) ? List.of() : List.of(parent), message);
  }

  default ObjectId addCommit(ObjectId tree, List<ObjectId> parents, String message)
      throws IOException {
    return addObject(Constants.OBJ_COMMIT, formatCommit(tree, parents, message));
  }

  /** Returns the content of a commit with a fixed author and time. */
  static byte[] formatCommit(ObjectId tree, List<ObjectId> parents, String message) {
    String identity = "Load Generator <load@example.invalid> 1700000000 +0000\n";
    String parentLines =
        parents.stream()
            .map(parent -> "parent " + parent.name() + "\n")
            .collect(Collectors.joining());
    String text =
        "tree "
            + tree.name()
            + "\n"
            + parentLines
            + "author "
            + identity
            + "committer "
            + identity
            + "\n"
            + message
            + "\n";
    return text.getBytes(UTF_8);
  }

  /** Uses the JDK's SHA-1, because generated objects need no collision detection. */
  static ObjectId computeId(int type, byte[] content) {
    MessageDigest digest = Constants.newMessageDigest();
    digest.update((Constants.typeString(type) + " " + content.length + "\0").getBytes(UTF_8));
    return ObjectId.fromRaw(digest.digest(content));
  }
}
