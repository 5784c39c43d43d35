package dev.mover.protocol.directory;

import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Tells which namespaces may hold a name. Every rule whose prefix matches applies, in any letter
 * case, and also to a name that a recovery has put below {@code recovered/}.
 */
public final class PlacementRules {
  private static final String RECOVERED_PREFIX = "recovered/";

  /** Longest first. */
  private final List<String> prefixes;

  public PlacementRules(List<NamespaceStatus> namespaces) {
    prefixes =
        namespaces.stream()
            .flatMap(status -> status.getRecord().getExcludedPrefixesList().stream())
            .distinct()
            .flatMap(prefix -> Stream.of(prefix, RECOVERED_PREFIX + prefix))
            .sorted(Comparator.comparingInt(String::length).reversed())
            .toList();
  }

  public static boolean permitsName(NamespaceRecord namespace, String name) {
    return namespace.getExcludedPrefixesCount() == 0
        || findViolatedPrefix(namespace, name).isEmpty();
  }

  /** Returns the prefix of a rule that keeps {@code name} out of {@code namespace}. */
  public static Optional<String> findViolatedPrefix(NamespaceRecord namespace, String name) {
    for (String prefix : namespace.getExcludedPrefixesList()) {
      if (matchesRule(name, prefix)) {
        return Optional.of(prefix);
      }
    }
    return Optional.empty();
  }

  public static boolean matchesRule(String name, String prefix) {
    return hasPrefix(name, 0, prefix)
        || (hasPrefix(name, 0, RECOVERED_PREFIX)
            && hasPrefix(name, RECOVERED_PREFIX.length(), prefix));
  }

  /** Returns every prefix that some of the namespaces exclude. */
  public List<String> listPrefixes() {
    return prefixes;
  }

  /** Returns the shortest start of {@code name} that the same namespaces exclude, in lower case. */
  public String classifyName(String name) {
    for (String prefix : prefixes) {
      if (hasPrefix(name, 0, prefix)) {
        return prefix;
      }
    }
    return "";
  }

  private static boolean hasPrefix(String name, int offset, String prefix) {
    return name.regionMatches(/* ignoreCase= */ true, offset, prefix, 0, prefix.length());
  }
}
