package dev.mover.git.store;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiPredicate;

/**
 * Chooses the packs to merge. Sizes stay in a geometric progression, so the number of packs and the
 * number of times that a byte is rewritten are both logarithmic.
 */
final class MergePolicy {
  /** Rewriting a pack of this size costs less than keeping its two files. */
  private static final long ALWAYS_MERGED_BYTES = 32 << 10;

  private static final long MAX_FLUSH_MERGE_BYTES = 1 << 20;
  private static final int MAX_UNMERGED_PACK_COUNT = 8;
  private static final long MAX_INPUT_BYTES = 256 << 20;
  private static final long MAX_PINNED_INPUT_BYTES = 16 << 20;
  private static final int MAX_PINNED_PACK_COUNT = 256;
  private static final int MAX_INPUT_OBJECT_COUNT = 200_000;
  private static final int MAX_OUTPUT_TO_INPUT_RATIO = 2;

  private MergePolicy() {}

  /** Returns the small packs that a flush of {@code newBytes} includes in its new pack. */
  static List<StoredPack> selectForFlush(List<StoredPack> packs, long newBytes) {
    return selectWhile(
        packs,
        (packBytes, selectedBytes) ->
            packBytes <= Math.max(ALWAYS_MERGED_BYTES, 2 * (newBytes + selectedBytes))
                && newBytes + selectedBytes + packBytes <= MAX_FLUSH_MERGE_BYTES);
  }

  /**
   * Returns the smallest packs that fit in {@code maxBytes}, in their original order, or none if
   * the merge would have only one input.
   */
  static List<StoredPack> selectForSnapshot(RepositoryState state, long maxBytes) {
    List<StoredPack> selected =
        selectWhile(
            state.packs(), (packBytes, selectedBytes) -> selectedBytes + packBytes <= maxBytes);
    return selected.size() + state.memoryPacks().size() < 2 ? List.of() : selected;
  }

  /** Returns the inputs of the next background merge in their original order, or none. */
  static List<StoredPack> selectForMaintenance(List<StoredPack> packs, boolean pinned) {
    long maxBytes = pinned ? getMaxPinnedInputBytes(packs) : MAX_INPUT_BYTES;
    List<StoredPack> candidates =
        sortBySize(packs).stream()
            .filter(pack -> pack.getSizeBytes() < maxBytes)
            .filter(pack -> pack.record().getObjectCount() < MAX_INPUT_OBJECT_COUNT)
            .toList();
    if (candidates.size() <= MAX_UNMERGED_PACK_COUNT) {
      return List.of();
    }
    int selectedCount = 0;
    long totalBytes = 0;
    long objectCount = 0;
    for (int index = 0; index < candidates.size(); index++) {
      StoredPack pack = candidates.get(index);
      boolean breaksProgression = pack.getSizeBytes() < 2 * totalBytes;
      totalBytes += pack.getSizeBytes();
      objectCount += pack.record().getObjectCount();
      if (totalBytes > MAX_OUTPUT_TO_INPUT_RATIO * MAX_INPUT_BYTES
          || objectCount > MAX_OUTPUT_TO_INPUT_RATIO * MAX_INPUT_OBJECT_COUNT) {
        break;
      }
      selectedCount = breaksProgression ? index + 1 : selectedCount;
    }
    return packs.stream().filter(candidates.subList(0, selectedCount)::contains).toList();
  }

  /** A move copies a merged pack again although it has the inputs, so it could never catch up. */
  private static long getMaxPinnedInputBytes(List<StoredPack> packs) {
    long mergeableCount =
        packs.stream().filter(pack -> pack.getSizeBytes() < MAX_PINNED_INPUT_BYTES).count();
    return mergeableCount > MAX_PINNED_PACK_COUNT ? MAX_PINNED_INPUT_BYTES : MAX_FLUSH_MERGE_BYTES;
  }

  /**
   * Selects packs by ascending size while {@code accepts} holds for that size and the total before
   * it.
   */
  private static List<StoredPack> selectWhile(
      List<StoredPack> packs, BiPredicate<Long, Long> accepts) {
    List<StoredPack> selected = new ArrayList<>();
    long selectedBytes = 0;
    for (StoredPack pack : sortBySize(packs)) {
      if (!accepts.test(pack.getSizeBytes(), selectedBytes)) {
        break;
      }
      selected.add(pack);
      selectedBytes += pack.getSizeBytes();
    }
    return packs.stream().filter(selected::contains).toList();
  }

  private static List<StoredPack> sortBySize(List<StoredPack> packs) {
    return packs.stream().sorted(Comparator.comparingLong(StoredPack::getSizeBytes)).toList();
  }
}
