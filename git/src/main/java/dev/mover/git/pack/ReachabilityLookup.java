package dev.mover.git.pack;

import dev.mover.git.pack.io.ByteCursor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.ObjectId;

/**
 * A {@link ReachabilityIndex} as far as it covers the packs of one reader. If a pack of the index
 * is gone, its lowest generation and all later ones are unknown. Immutable.
 */
public final class ReachabilityLookup {
  /** The values of a pack's objects by position. They may exceed the known generations. */
  @SuppressWarnings("ArrayRecordComponent")
  public record PackValues(Pack pack, int[] values) {}

  private final ReachabilityIndex index;
  private final List<PackValues> packs = new ArrayList<>();
  private final int generationCount;

  public ReachabilityLookup(ReachabilityIndex index, ObjectReader reader) throws IOException {
    this.index = index;
    Map<ObjectId, ReachabilityIndex.Section> unmatched = new HashMap<>(index.sectionsByIndexId());
    for (Pack pack : reader.getPacks()) {
      ReachabilityIndex.Section section =
          ReachabilityIndexer.isLarge(pack) ? unmatched.get(pack.getIndexId()) : null;
      if (section != null && section.values().length == pack.getObjectCount()) {
        unmatched.remove(pack.getIndexId());
        packs.add(new PackValues(pack, section.values()));
      }
    }
    generationCount =
        unmatched.values().stream()
            .mapToInt(section -> section.minGeneration() - 1)
            .reduce(index.generationCount(), Math::min);
  }

  public ReachabilityIndex getIndex() {
    return index;
  }

  /** Returns whether every generation of the index is known. */
  public boolean isComplete() {
    return generationCount == index.generationCount();
  }

  public List<PackValues> getPacks() {
    return packs;
  }

  /** Returns the value of {@code id}, or 0 if its generation is unknown. */
  public int findValue(AnyObjectId id, ByteCursor cursor) throws IOException {
    int value = index.valuesById().getOrDefault(id, 0);
    for (int count = 0; value == 0 && count < packs.size(); count++) {
      int position = packs.get(count).pack().findPosition(id, cursor);
      value = position < 0 ? 0 : packs.get(count).values()[position];
    }
    return ReachabilityIndex.getGeneration(value) <= generationCount ? value : 0;
  }

  /** Returns whether the chain's commit number {@code generation} reaches {@code id}. */
  public boolean isReachable(AnyObjectId id, int generation, ByteCursor cursor) throws IOException {
    int value = generation == 0 ? 0 : findValue(id, cursor);
    return value != 0 && ReachabilityIndex.getGeneration(value) <= generation;
  }
}
