package dev.mover.git.refs;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import org.eclipse.jgit.lib.Constants;
import org.jspecify.annotations.Nullable;

/** The rules of git-check-ref-format, on binary strings. */
public final class RefNames {
  public static final String DEFAULT_BRANCH = "refs/heads/main";

  /** The problem of a name that git rejects too. Any other problem is a limit of the store. */
  public static final String INVALID_NAME = "invalid ref name";

  private static final int MAX_NAME_BYTES = 2048;

  /** A file name has at most 255 bytes, and git appends ".lock" to it. */
  private static final int MAX_COMPONENT_BYTES = 250;

  private static final CharMatcher FORBIDDEN =
      CharMatcher.inRange('\0', ' ').or(CharMatcher.anyOf("~^:?*[\\\177")).precomputed();
  private static final Splitter COMPONENTS = Splitter.on('/');

  private RefNames() {}

  public static boolean isBranch(String name) {
    return name.startsWith(Constants.R_HEADS);
  }

  /** Returns why {@code name} cannot be stored, or null if it is valid. */
  public static @Nullable String findProblem(String name) {
    if (!name.startsWith(Constants.R_REFS)) {
      return "ref name does not start with refs/";
    }
    if (name.length() > MAX_NAME_BYTES) {
      return "ref name is longer than " + MAX_NAME_BYTES + " bytes";
    }
    if (FORBIDDEN.matchesAnyOf(name)
        || name.contains("..")
        || name.contains("@{")
        || name.endsWith(".")) {
      return INVALID_NAME;
    }
    for (String component : COMPONENTS.split(name)) {
      if (component.isEmpty() || isReservedComponent(component)) {
        return INVALID_NAME;
      }
      if (component.length() > MAX_COMPONENT_BYTES) {
        return "ref name has a component longer than " + MAX_COMPONENT_BYTES + " bytes";
      }
    }
    return null;
  }

  /** Returns why {@code name} cannot point at an object of {@code objectType}, or null. */
  public static @Nullable String findTargetProblem(String name, int objectType) {
    return isBranch(name) && objectType != Constants.OBJ_COMMIT
        ? "a branch must point at a commit"
        : null;
  }

  /** Returns whether git ignores a file with this name below refs/. */
  static boolean isReservedComponent(String component) {
    return component.startsWith(".") || component.endsWith(".lock");
  }
}
