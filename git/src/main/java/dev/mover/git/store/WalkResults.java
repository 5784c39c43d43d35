package dev.mover.git.store;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Ordering;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import dev.mover.git.proto.Manifest;
import dev.mover.git.proto.PackRecord;
import dev.mover.git.proto.WalkResult;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The packs for which a walk has shown that every link resolves within these same packs, or in the
 * packs in memory. Immutable.
 *
 * <p>A pack enters when the leader has validated its push, when {@link
 * dev.mover.git.pack.verify.MergeProof} has compared it with inputs that had results, or when the
 * whole repository is walked. Unlike a {@link ConnectivityProof}, the results are never derived
 * from the list of packs when that is written, so they expose a list that has lost a pack.
 *
 * <p>Members merge independently, so none knows which packs a push's links lead to. Each result
 * therefore names the next pack of a cycle as its dependency, and depends on all transitively.
 *
 * @param fingerprints null if some pack has no result, which makes the others useless
 */
record WalkResults(@Nullable ImmutableSet<Long> fingerprints) {
  static final WalkResults NONE = new WalkResults(null);

  /** Follows a walk of all of {@code packs}. */
  static WalkResults ofWalkedPacks(List<StoredPack> packs) {
    return new WalkResults(computeFingerprints(packs));
  }

  /** Returns {@link #NONE} unless the results and their dependencies are the manifest's packs. */
  static WalkResults fromManifest(Manifest manifest) {
    List<WalkResult> results = manifest.getWalkResultsList();
    ImmutableSet<Long> listed =
        ImmutableSet.copyOf(
            Lists.transform(manifest.getPacksList(), WalkResults::computeFingerprint));
    boolean isComplete =
        listed.equals(Set.copyOf(Lists.transform(results, WalkResult::getPack)))
            && results.stream().allMatch(result -> listed.contains(result.getDependency()));
    return isComplete ? new WalkResults(listed) : NONE;
  }

  /**
   * Equal results give equal messages, so a manifest that is read and written again is the same.
   */
  List<WalkResult> toMessages() {
    List<Long> cycle =
        fingerprints == null ? List.of() : Ordering.natural().sortedCopy(fingerprints);
    return IntStream.range(0, cycle.size())
        .mapToObj(
            index ->
                WalkResult.newBuilder()
                    .setPack(cycle.get(index))
                    .setDependency(cycle.get((index + 1) % cycle.size()))
                    .build())
        .toList();
  }

  /** Returns whether each of {@code packs} has a result, and each dependency is among them. */
  boolean coversExactly(List<StoredPack> packs) {
    return computeFingerprints(packs).equals(fingerprints);
  }

  /** Follows a validated push, or a proven merge, that adds and removes these packs. */
  WalkResults withPacks(List<StoredPack> added, List<StoredPack> removed) {
    Set<Long> inputs = computeFingerprints(removed);
    if (fingerprints == null || !fingerprints.containsAll(inputs)) {
      return NONE;
    }
    return new WalkResults(
        Sets.union(Sets.difference(fingerprints, inputs), computeFingerprints(added))
            .immutableCopy());
  }

  private static ImmutableSet<Long> computeFingerprints(List<StoredPack> packs) {
    return ImmutableSet.copyOf(Lists.transform(packs, pack -> computeFingerprint(pack.record())));
  }

  /** Covers the checksums, so that a result holds only for the bytes that were walked. */
  private static long computeFingerprint(PackRecord record) {
    return Hashing.farmHashFingerprint64().hashBytes(record.toByteArray()).asLong();
  }
}
