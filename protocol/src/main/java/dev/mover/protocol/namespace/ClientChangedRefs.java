package dev.mover.protocol.namespace;

import dev.mover.protocol.Attributes;
import dev.mover.protocol.ImportCondition;
import dev.mover.protocol.RefSet;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * A {@link RefSet} of refs that no import may replace.
 *
 * <p>The reflog records which refs clients change. {@code Attributes.client_changed_refs} has only
 * the changes that precede a repository's reflog: those under version 0.3.0, and during its
 * upgrade.
 */
public final class ClientChangedRefs {
  /** Every copy's record is in memory, so with more names every ref counts as changed. */
  public static final int MAX_NAME_COUNT = 64;

  public static final RefSet ALL_NAMES = RefSet.newBuilder().setHasAllNames(true).build();

  private static final int FILTER_BITS = 8192;
  private static final int BITS_PER_NAME = 7;

  private final boolean hasAllNames;
  private final Set<Long> nameHashes;

  /** The Bloom filter in which version 0.3.0 stored further names. Nothing adds to it. */
  private final BitSet storedFilter;

  public ClientChangedRefs(RefSet refs) {
    hasAllNames = refs.getHasAllNames();
    nameHashes = new HashSet<>(refs.getNameHashesList());
    storedFilter = BitSet.valueOf(refs.getOverflowFilter().asReadOnlyByteBuffer());
  }

  public boolean isEmpty() {
    return nameHashes.isEmpty() && !hasOverflowed();
  }

  public boolean containsHash(long nameHash) {
    return hasAllNames
        || listsHash(nameHash)
        || IntStream.range(0, BITS_PER_NAME)
            .allMatch(
                index ->
                    storedFilter.get(
                        (int) Long.rotateRight(nameHash, 9 * index) & (FILTER_BITS - 1)));
  }

  /** Returns whether the name is one that can be removed by itself. */
  public boolean listsHash(long nameHash) {
    return nameHashes.contains(nameHash);
  }

  /** Returns whether the set has names that can be removed only all at once. */
  public boolean hasOverflowed() {
    return hasAllNames || !storedFilter.isEmpty();
  }

  /** Returns {@code attributes} after a client's write that no reflog records. */
  public static Attributes recordClientWrite(Attributes attributes, Collection<Long> nameHashes) {
    if (!attributes.hasLastImport() || nameHashes.isEmpty()) {
      return attributes;
    }
    RefSet refs = attributes.getClientChangedRefs();
    ClientChangedRefs current = new ClientChangedRefs(refs);
    RefSet next =
        refs.toBuilder()
            .addAllNameHashes(
                nameHashes.stream()
                    .filter(hash -> !current.containsHash(hash))
                    .limit(MAX_NAME_COUNT + 1)
                    .toList())
            .build();
    return attributes.toBuilder()
        .setClientChangedRefs(next.getNameHashesCount() > MAX_NAME_COUNT ? ALL_NAMES : next)
        .build();
  }

  /**
   * Returns {@code attributes} after an import, or empty if it would replace a client's change. An
   * import without {@code resolved_refs} cannot see the set, and resolves the refs that it
   * replaces.
   */
  public static Optional<Attributes> admitImport(
      Attributes attributes, ImportCondition condition, Collection<Long> nameHashes) {
    ClientChangedRefs resolved =
        new ClientChangedRefs(
            condition.hasResolvedRefs()
                ? condition.getResolvedRefs()
                : RefSet.newBuilder().addAllNameHashes(nameHashes).build());
    if (!attributes.hasClientChangedRefs() || resolved.hasAllNames) {
      return Optional.of(attributes.toBuilder().clearClientChangedRefs().build());
    }
    RefSet refs = attributes.getClientChangedRefs();
    RefSet remaining =
        refs.toBuilder()
            .clearNameHashes()
            .addAllNameHashes(
                refs.getNameHashesList().stream()
                    .filter(hash -> !resolved.listsHash(hash))
                    .toList())
            .build();
    return condition.hasResolvedRefs()
            && nameHashes.stream().anyMatch(new ClientChangedRefs(remaining)::containsHash)
        ? Optional.empty()
        : Optional.of(attributes.toBuilder().setClientChangedRefs(remaining).build());
  }
}
