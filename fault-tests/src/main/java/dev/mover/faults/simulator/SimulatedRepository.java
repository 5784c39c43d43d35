package dev.mover.faults.simulator;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The content of a repository at one version. An object is a number with at most one link.
 *
 * @param parents each stored object, and the one that it links to or {@link #NO_OBJECT}
 * @param reflog every old and new value of a ref, oldest first
 * @param contentVersion the latest version that changed the content
 */
record SimulatedRepository(
    long version,
    long contentVersion,
    long pruneVersion,
    int keptPosition,
    ImmutableMap<Integer, Integer> parents,
    ImmutableMap<Integer, Integer> refs,
    ImmutableList<Integer> reflog) {
  static final int NO_OBJECT = 0;
  static final SimulatedRepository EMPTY =
      new SimulatedRepository(0, 0, 0, 0, ImmutableMap.of(), ImmutableMap.of(), ImmutableList.of());

  SimulatedRepository withPush(int ref, int object, int parent) {
    return new SimulatedRepository(
        version + 1,
        version + 1,
        pruneVersion,
        keptPosition,
        ImmutableMap.<Integer, Integer>builder().putAll(parents).put(object, parent).buildOrThrow(),
        ImmutableMap.<Integer, Integer>builder().putAll(refs).put(ref, object).buildKeepingLast(),
        ImmutableList.<Integer>builder()
            .addAll(reflog)
            .add(refs.getOrDefault(ref, NO_OBJECT), object)
            .build());
  }

  /** Follows a write such as a rename. */
  SimulatedRepository withEmptyChange() {
    return new SimulatedRepository(
        version + 1, contentVersion, pruneVersion, keptPosition, parents, refs, reflog);
  }

  SimulatedRepository withPrune(Map<Integer, Integer> keptObjects, int position) {
    return new SimulatedRepository(
        version + 1,
        version + 1,
        version + 1,
        Math.max(keptPosition, position),
        ImmutableMap.copyOf(keptObjects),
        refs,
        reflog);
  }

  SimulatedRepository withObjects(Map<Integer, Integer> objects) {
    return new SimulatedRepository(
        version,
        contentVersion,
        pruneVersion,
        keptPosition,
        ImmutableMap.copyOf(objects),
        refs,
        reflog);
  }

  /** Returns the refs' values and those of the reflog from {@code position} on. */
  List<Integer> listRoots(int position) {
    return Stream.concat(refs.values().stream(), reflog.stream().skip(position))
        .filter(object -> object != NO_OBJECT)
        .toList();
  }

  /** Returns the stored objects that {@link #listRoots} reach. */
  Map<Integer, Integer> selectReachableObjects(int position) {
    Map<Integer, Integer> reachable = new TreeMap<>();
    for (int root : listRoots(position)) {
      Integer parent;
      for (int object = root;
          (parent = parents.get(object)) != null && reachable.put(object, parent) == null; ) {
        object = parent;
      }
    }
    return reachable;
  }

  /** Like the real digest, this does not cover the objects. */
  ByteString computeDigest() {
    return ByteString.copyFromUtf8(refs.toString());
  }
}
