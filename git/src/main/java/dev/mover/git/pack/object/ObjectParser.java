package dev.mover.git.pack.object;

import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.eclipse.jgit.errors.CorruptObjectException;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.util.RawParseUtils;

/**
 * Extracts the links of commits and tags. It accepts whatever git can traverse, including the
 * malformed identities and dates in old history that fsck reports.
 */
public final class ObjectParser {
  private static final int MIN_TAG_BYTES = 64;
  private static final int HEX_ID_LENGTH = Constants.OBJECT_ID_STRING_LENGTH;

  /** A commit's links, and its committer time or 0 if that is malformed. */
  public record Commit(ObjectId tree, List<ObjectId> parents, long timeSeconds) {}

  /** An annotated tag's link. */
  public record Tag(ObjectId target, int targetType) {}

  /** Receives a link. {@code id} is valid only during the call. */
  @FunctionalInterface
  public interface LinkVisitor {
    void visitLink(AnyObjectId id, int type) throws IOException;
  }

  private ObjectParser() {}

  public static Commit parseCommit(byte[] content) throws CorruptObjectException {
    ObjectId tree = parseIdLine(content, 0, "tree ");
    List<ObjectId> parents = new ArrayList<>(1);
    int index = RawParseUtils.nextLF(content, 0);
    while (hasPrefix(content, index, "parent ")) {
      parents.add(parseIdLine(content, index, "parent "));
      index = RawParseUtils.nextLF(content, index);
    }
    return new Commit(tree, List.copyOf(parents), parseCommitTime(content, index));
  }

  public static Tag parseTag(byte[] content) throws CorruptObjectException {
    ObjectId target = parseIdLine(content, 0, "object ");
    int index = RawParseUtils.nextLF(content, 0);
    for (int type = OBJ_COMMIT; type <= OBJ_TAG; type++) {
      String lines = "type " + Constants.typeString(type) + "\ntag ";
      if (hasPrefix(content, index, lines) && hasTagName(content, index + lines.length())) {
        return new Tag(target, type);
      }
    }
    throw new CorruptObjectException("missing or invalid 'type' or 'tag' line");
  }

  /** Visits the links of {@code object}. Entries shared with {@code knownTree} may be skipped. */
  public static void visitLinks(GitObject object, byte[] knownTree, LinkVisitor visitor)
      throws IOException {
    if (object.type() == OBJ_COMMIT) {
      Commit commit = parseCommit(object.content());
      visitor.visitLink(commit.tree(), OBJ_TREE);
      for (ObjectId parent : commit.parents()) {
        visitor.visitLink(parent, OBJ_COMMIT);
      }
    } else if (object.type() == OBJ_TAG) {
      Tag tag = parseTag(object.content());
      visitor.visitLink(tag.target(), tag.targetType());
    } else if (object.type() == OBJ_TREE) {
      TreeDifference entries = new TreeDifference(object.content(), knownTree);
      while (entries.findNextEntry()) {
        visitor.visitLink(entries.getId(), entries.getType());
      }
    }
  }

  private static boolean hasTagName(byte[] content, int nameStart) {
    return content.length >= MIN_TAG_BYTES
        && content[RawParseUtils.nextLF(content, nameStart) - 1] == '\n';
  }

  private static long parseCommitTime(byte[] content, int authorLineStart) {
    int lineStart = RawParseUtils.nextLF(content, authorLineStart);
    if (!hasPrefix(content, lineStart, "committer ")) {
      return 0;
    }
    for (int index = RawParseUtils.nextLF(content, lineStart) - 2; index > lineStart; index--) {
      if (content[index] == '>') {
        return Math.max(0, RawParseUtils.parseLongBase10(content, index + 1, null));
      }
    }
    return 0;
  }

  private static ObjectId parseIdLine(byte[] content, int lineStart, String prefix)
      throws CorruptObjectException {
    int start = lineStart + prefix.length();
    int end = start + HEX_ID_LENGTH;
    boolean valid =
        hasPrefix(content, lineStart, prefix) && end < content.length - 1 && content[end] == '\n';
    for (int index = start; valid && index < end; index++) {
      valid = HexFormat.isHexDigit(content[index]);
    }
    if (!valid) {
      throw new CorruptObjectException("missing or invalid '" + prefix.strip() + "' line");
    }
    return ObjectId.fromString(content, start);
  }

  private static boolean hasPrefix(byte[] content, int start, String prefix) {
    if (content.length - start < prefix.length()) {
      return false;
    }
    for (int index = 0; index < prefix.length(); index++) {
      if (content[start + index] != prefix.charAt(index)) {
        return false;
      }
    }
    return true;
  }
}
