package dev.mover.git.refs;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import dev.mover.git.wire.PacketLines;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.eclipse.jgit.lib.Constants;
import org.jspecify.annotations.Nullable;

/**
 * The refs that a list of patterns selects. "refs/pull/*" selects every name with that prefix. A
 * pattern without '*' selects that ref and the refs below it, like git's transfer.hideRefs.
 */
public final class RefPatterns {
  public static final RefPatterns NONE = new RefPatterns(List.of());

  private static final int MAX_PATTERN_BYTES = 255;
  private static final String WILDCARD = "*";

  /** Binary strings. Each range is closed below and open above. */
  private final ImmutableRangeSet<String> names;

  /** Requires patterns without a {@linkplain #findProblem problem}. */
  public RefPatterns(List<String> patterns) {
    List<Range<String>> ranges = new ArrayList<>();
    for (String pattern : patterns) {
      String name = PacketLines.encodeText(pattern);
      if (name.endsWith(WILDCARD)) {
        ranges.add(createPrefixRange(name.substring(0, name.length() - 1)));
      } else {
        ranges.add(Range.closedOpen(name, name + '\0'));
        ranges.add(createPrefixRange(name + '/'));
      }
    }
    names = ImmutableRangeSet.unionOf(ranges);
  }

  /** Returns why {@code pattern} is invalid, or null. */
  public static @Nullable String findProblem(String pattern) {
    String name = PacketLines.encodeText(pattern);
    if (name.length() > MAX_PATTERN_BYTES) {
      return "it is longer than " + MAX_PATTERN_BYTES + " bytes";
    }
    if (!name.startsWith(Constants.R_REFS)) {
      return "it must start with refs/, as in refs/heads/main or refs/pull/*";
    }
    int wildcardIndex = name.indexOf(WILDCARD);
    if (wildcardIndex >= 0 && wildcardIndex < name.length() - 1) {
      return "'*' may only be its last character";
    }
    return RefNames.findProblem(name.replace(WILDCARD, "x"));
  }

  public boolean isEmpty() {
    return names.isEmpty();
  }

  public boolean matches(String name) {
    return !isEmpty() && names.contains(name);
  }

  /** Returns whether {@code name} matches, or is a directory of a name that does. */
  public boolean matchesSubtree(String name) {
    return !isEmpty() && (names.contains(name) || names.intersects(createPrefixRange(name + '/')));
  }

  /** Returns the names with {@code prefix} that do not match, as ascending half-open ranges. */
  Set<Range<String>> selectOtherNames(String prefix) {
    Range<String> all = createPrefixRange(prefix);
    return isEmpty() ? Set.of(all) : names.complement().subRangeSet(all).asRanges();
  }

  private static Range<String> createPrefixRange(String prefix) {
    return Range.closedOpen(prefix, prefix + Character.MAX_VALUE);
  }
}
