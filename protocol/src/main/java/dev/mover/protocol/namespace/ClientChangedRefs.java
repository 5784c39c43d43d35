package dev.mover.protocol.namespace;

import dev.mover.protocol.Attributes;
import dev.mover.protocol.ImportCondition;
import dev.mover.protocol.RefSet;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;

/**
 * Maintains {@code Attributes.client_changed_refs}. An import compares values, which do not show
 * that a client has changed a ref and changed it back.
 */
public final class ClientChangedRefs {
  /** Every copy's record is in memory, so a larger set becomes {@link #ALL_NAMES}. */
  public static final int MAX_NAME_COUNT = 64;

  public static final RefSet ALL_NAMES = RefSet.newBuilder().setHasAllNames(true).build();

  private ClientChangedRefs() {}

  public static boolean containsHash(RefSet refs, long nameHash) {
    return refs.getHasAllNames() || refs.getNameHashesList().contains(nameHash);
  }

  /** Returns {@code attributes} after a client's write. Only an imported repository has a set. */
  public static Attributes recordClientWrite(Attributes attributes, Collection<Long> nameHashes) {
    RefSet refs = attributes.getClientChangedRefs();
    if (!attributes.hasLastImport()
        || nameHashes.stream().allMatch(hash -> containsHash(refs, hash))) {
      return attributes;
    }
    Set<Long> union = new LinkedHashSet<>(refs.getNameHashesList());
    nameHashes.stream().limit(MAX_NAME_COUNT + 1).forEach(union::add);
    return attributes.toBuilder()
        .setClientChangedRefs(
            union.size() > MAX_NAME_COUNT
                ? ALL_NAMES
                : RefSet.newBuilder().addAllNameHashes(union).build())
        .build();
  }

  /** Returns {@code attributes} after an import, or empty if it would replace a client's change. */
  public static Optional<Attributes> admitImport(
      Attributes attributes, ImportCondition condition, Collection<Long> nameHashes) {
    if (!condition.hasResolvedRefs() || !attributes.hasClientChangedRefs()) {
      return Optional.of(attributes);
    }
    RefSet resolved = condition.getResolvedRefs();
    RefSet refs = attributes.getClientChangedRefs();
    RefSet remaining =
        RefSet.newBuilder()
            .setHasAllNames(refs.getHasAllNames() && !resolved.getHasAllNames())
            .addAllNameHashes(
                refs.getNameHashesList().stream()
                    .filter(hash -> !containsHash(resolved, hash))
                    .toList())
            .build();
    return nameHashes.stream().anyMatch(hash -> containsHash(remaining, hash))
        ? Optional.empty()
        : Optional.of(attributes.toBuilder().setClientChangedRefs(remaining).build());
  }
}
