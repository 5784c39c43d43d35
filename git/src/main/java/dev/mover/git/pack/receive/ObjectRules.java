package dev.mover.git.pack.receive;

import com.google.common.base.Ascii;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.object.DotGitEntries;
import java.io.IOException;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * What a push may not add to a repository. Objects that the repository already has are exempt.
 *
 * @param dotGitHandler receives each tree with one of the {@link DotGitEntries}; null skips that
 *     check
 */
public record ObjectRules(long maxBlobBytes, @Nullable FindingHandler dotGitHandler) {
  public static final ObjectRules NONE = new ObjectRules(Long.MAX_VALUE, null);

  /** Throws a {@link ViolationException} to refuse the push. */
  @FunctionalInterface
  public interface FindingHandler {
    void handleFinding(String message) throws ViolationException;
  }

  /** A pushed object breaks a rule. The message is shown to the user. */
  public static final class ViolationException extends IOException {
    private static final long serialVersionUID = 1;

    public ViolationException(String message) {
      super(message);
    }
  }

  void checkBlob(ObjectId id, long sizeBytes, ObjectReader repository) throws IOException {
    if (sizeBytes > maxBlobBytes && repository.findObject(id) == null) {
      throw new ViolationException(
          "a blob has %d bytes, but the repository's size limit is %d; 'git log --stat --find-object=%s' shows its file"
              .formatted(sizeBytes, maxBlobBytes, id.name()));
    }
  }

  /** Returns whether {@code tree} has one of the {@link DotGitEntries}, even if it is exempt. */
  boolean checkTree(ObjectId id, byte[] tree, ObjectReader repository) throws IOException {
    String name = dotGitHandler == null ? null : DotGitEntries.findName(tree);
    if (dotGitHandler != null && name != null && repository.findObject(id) == null) {
      dotGitHandler.handleFinding(
          "tree %s has the entry '%s', which a checkout could write to the .git directory"
              .formatted(id.name(), Ascii.truncate(name, 100, "...")));
    }
    return name != null;
  }
}
