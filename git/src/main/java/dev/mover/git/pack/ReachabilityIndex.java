package dev.mover.git.pack;

import java.util.Map;
import org.eclipse.jgit.lib.ObjectId;

/**
 * What each commit on the first-parent chain of {@code tip} reaches. It replaces one reachability
 * bitmap for each of those commits. Immutable. See journal/reachability-index.md.
 *
 * <p>The chain's commits are numbered from 1, the root. An object's <em>generation</em> is the
 * lowest number of a commit that reaches it, so commit n reaches exactly the objects of generation
 * n or less. That depends only on object ids: no push, merge or move can make it wrong.
 *
 * <p>Each object has one <em>value</em>, which holds its generation and its {@link Kind}. An array
 * has 0 for any other object.
 *
 * @param sectionsByIndexId the values of large packs, by {@link Pack#getIndexId}
 * @param valuesById the values of the objects in small packs, which any flush may merge
 */
public record ReachabilityIndex(
    ObjectId tip,
    int generationCount,
    Map<ObjectId, Section> sectionsByIndexId,
    Map<ObjectId, Integer> valuesById) {
  static final int BYTES_PER_ID = 96;

  private static final int KIND_BITS = 2;

  public enum Kind {
    CHAIN_COMMIT,
    OTHER_COMMIT,
    TREE,
    BLOB
  }

  /**
   * The values of one pack by position, with the number and the lowest generation of its objects.
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Section(int[] values, int objectCount, int minGeneration) {
    static Section create(int[] values) {
      int minValue = Integer.MAX_VALUE;
      int objectCount = 0;
      for (int value : values) {
        minValue = value == 0 ? minValue : Math.min(minValue, value);
        objectCount += value == 0 ? 0 : 1;
      }
      return new Section(values, objectCount, getGeneration(minValue));
    }
  }

  @SuppressWarnings("EnumOrdinal")
  static int encodeValue(int generation, Kind kind) {
    return (generation << KIND_BITS) | kind.ordinal();
  }

  public static int getGeneration(int value) {
    return value >>> KIND_BITS;
  }

  /** Returns false for the value 0. */
  @SuppressWarnings("EnumOrdinal")
  public static boolean hasKind(int value, Kind kind) {
    return value != 0 && (value & ((1 << KIND_BITS) - 1)) == kind.ordinal();
  }

  public long countObjects() {
    return valuesById.size()
        + sectionsByIndexId.values().stream().mapToLong(Section::objectCount).sum();
  }

  public long getHeapBytes() {
    return (long) valuesById.size() * BYTES_PER_ID
        + sectionsByIndexId.values().stream()
            .mapToLong(section -> (long) section.values().length * Integer.BYTES)
            .sum();
  }
}
