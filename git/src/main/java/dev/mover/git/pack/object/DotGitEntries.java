package dev.mover.git.pack.object;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.regex.Pattern;
import org.eclipse.jgit.lib.Constants;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tree entries that git's fsck reports as hasDotgit: ".git", and the names that HFS+ or
 * NTFS resolve to it. A checkout of one could replace the configuration or hooks of a clone.
 */
public final class DotGitEntries {
  /** The code points that HFS+ ignores. */
  private static final String IGNORED =
      "[\\x{200c}-\\x{200f}\\x{202a}-\\x{202e}\\x{206a}-\\x{206f}\\x{feff}]*+";

  /** Git ends the name at malformed UTF-8. */
  private static final String HFS_NAME =
      "^" + String.join(IGNORED, "", "\\.", "g", "i", "t", "(\\z|[/\\x{fffd}-\\x{ffff}])");

  /** NTFS has a short name, drops trailing dots and spaces, and ends a name at a stream's colon. */
  private static final String NTFS_NAME = "(^|[/\\\\])(\\.git|git~1)[. ]*+(\\z|[/\\\\:])";

  private static final Pattern ALIAS =
      Pattern.compile(HFS_NAME + "|" + NTFS_NAME, Pattern.CASE_INSENSITIVE);

  private DotGitEntries() {}

  /**
   * Returns the name of the first such entry of {@code tree}, or null. Ignores malformed entries.
   */
  public static @Nullable String findName(byte[] tree) {
    int index = 0;
    while (index < tree.length) {
      while (index < tree.length && tree[index] != ' ') {
        index++;
      }
      int start = ++index;
      while (index < tree.length && tree[index] != 0) {
        index++;
      }
      if (isAlias(tree, start, index)) {
        return new String(tree, start, index - start, UTF_8);
      }
      index += 1 + Constants.OBJECT_ID_LENGTH;
    }
    return null;
  }

  /** Tests the name from {@code start} up to {@code end}. Most names need no pattern matching. */
  static boolean isAlias(byte[] tree, int start, int end) {
    if (end - start < Constants.DOT_GIT.length()) {
      return false;
    }
    boolean isCandidate =
        tree[start] == '.' || tree[start] < 0 || tree[start + "git".length()] == '~';
    for (int index = start; index < end; index++) {
      isCandidate |= tree[index] == '\\' || tree[index] == '/';
    }
    return isCandidate && ALIAS.matcher(new String(tree, start, end - start, UTF_8)).find();
  }
}
