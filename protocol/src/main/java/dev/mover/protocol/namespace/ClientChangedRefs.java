package dev.mover.protocol.namespace;

import com.google.protobuf.ByteString;
import dev.mover.protocol.Attributes;
import dev.mover.protocol.ImportCondition;
import dev.mover.protocol.RefSet;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Maintains {@code Attributes.client_changed_refs}. An import compares values, which do not show
 * that a client has changed a ref and changed it back.
 */
public final class ClientChangedRefs {
  /** Every copy's record is in memory, so further names go to a Bloom filter. */
  public static final int MAX_NAME_COUNT = 64;

  /** With 500 names, about one in 1,600 others matches. */
  private static final int FILTER_BITS = 8192;

  private static final int BITS_PER_NAME = 7;

  /** About 1,400 names set this many. The set then becomes {@link #ALL_NAMES}, which is small. */
  private static final int MAX_SET_BIT_COUNT = FILTER_BITS * 7 / 10;

  public static final RefSet ALL_NAMES = RefSet.newBuilder().setHasAllNames(true).build();

  private ClientChangedRefs() {}

  public static boolean containsHash(RefSet refs, long nameHash) {
    ByteString filter = refs.getOverflowFilter();
    return refs.getHasAllNames()
        || refs.getNameHashesList().contains(nameHash)
        || (!filter.isEmpty()
            && listFilterBits(nameHash)
                .allMatch(
                    bit ->
                        bit / Byte.SIZE < filter.size()
                            && (filter.byteAt(bit / Byte.SIZE) & (1 << (bit % Byte.SIZE))) != 0));
  }

  /** Returns whether {@code refs} has names that can be removed only all at once. */
  public static boolean hasOverflowed(RefSet refs) {
    return refs.getHasAllNames() || !refs.getOverflowFilter().isEmpty();
  }

  private static IntStream listFilterBits(long nameHash) {
    return IntStream.range(0, BITS_PER_NAME)
        .map(index -> (int) Long.rotateRight(nameHash, 9 * index) & (FILTER_BITS - 1));
  }

  /** Returns {@code attributes} after a client's write. Only an imported repository has a set. */
  public static Attributes recordClientWrite(Attributes attributes, Collection<Long> nameHashes) {
    RefSet refs = attributes.getClientChangedRefs();
    if (!attributes.hasLastImport()
        || nameHashes.stream().allMatch(hash -> containsHash(refs, hash))) {
      return attributes;
    }
    RefSet.Builder next = refs.toBuilder();
    BitSet filter = BitSet.valueOf(refs.getOverflowFilter().asReadOnlyByteBuffer());
    for (long hash : nameHashes) {
      if (containsHash(refs, hash)) {
        continue;
      }
      if (next.getNameHashesCount() < MAX_NAME_COUNT) {
        next.addNameHashes(hash);
      } else {
        listFilterBits(hash).forEach(filter::set);
      }
      if (filter.cardinality() > MAX_SET_BIT_COUNT) {
        return attributes.toBuilder().setClientChangedRefs(ALL_NAMES).build();
      }
    }
    next.setOverflowFilter(ByteString.copyFrom(filter.toByteArray()));
    return attributes.toBuilder().setClientChangedRefs(next).build();
  }

  /**
   * Returns {@code attributes} after an import, or empty if it would replace a client's change. An
   * import without {@code resolved_refs} cannot see the set, and resolves the refs that it
   * replaces.
   */
  public static Optional<Attributes> admitImport(
      Attributes attributes, ImportCondition condition, Collection<Long> nameHashes) {
    if (!attributes.hasClientChangedRefs()) {
      return Optional.of(attributes);
    }
    RefSet resolved = condition.getResolvedRefs();
    RefSet.Builder refs = attributes.getClientChangedRefs().toBuilder();
    Set<Long> keptHashes = new LinkedHashSet<>(refs.getNameHashesList());
    keptHashes.removeIf(hash -> containsHash(resolved, hash));
    if (!condition.hasResolvedRefs()) {
      nameHashes.forEach(keptHashes::remove);
    }
    RefSet remaining =
        resolved.getHasAllNames()
            ? RefSet.getDefaultInstance()
            : refs.clearNameHashes().addAllNameHashes(keptHashes).build();
    return condition.hasResolvedRefs()
            && nameHashes.stream().anyMatch(hash -> containsHash(remaining, hash))
        ? Optional.empty()
        : Optional.of(attributes.toBuilder().setClientChangedRefs(remaining).build());
  }
}
