package dev.mover.git.store;

import dev.mover.git.pack.Pack;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The result of merging packs of a {@link RepositoryState}.
 *
 * @param merged the new pack, or none if there were no inputs
 * @param replaced the inputs that are stored packs, in the state's order
 * @param replacedViewCount the number of leading views of packs in memory that were inputs
 * @param isProven the new pack is known to hold every object of the inputs, unchanged
 */
record PackMerge(
    List<StoredPack> merged, List<StoredPack> replaced, int replacedViewCount, boolean isProven) {
  static final PackMerge NONE = new PackMerge(List.of(), List.of(), 0, true);

  interface MergedPackWriter {
    StoredPack writeMergedPack(List<Pack> inputs) throws IOException;
  }

  /**
   * Merges the unflushed packs of {@code state}, and {@code smallPacks} if all of them are intact.
   * A merge would give damaged bytes a valid checksum; unmerged, they fail when they are verified
   * or served.
   */
  static PackMerge mergeUnflushedPacks(
      RepositoryState state, List<StoredPack> smallPacks, MergedPackWriter writer)
      throws IOException {
    List<StoredPack> replaced = smallPacks;
    List<Pack> inputs = new ArrayList<>();
    try {
      inputs.addAll(StoredPack.openVerifiedPacks(smallPacks));
    } catch (IOException e) {
      replaced = List.of();
    }
    inputs.addAll(state.listMemoryPacks());
    return inputs.isEmpty()
        ? NONE
        : new PackMerge(
            List.of(writer.writeMergedPack(inputs)), replaced, state.memoryPacks().size(), true);
  }
}
