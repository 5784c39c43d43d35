package dev.mover.git.refs;

import java.util.List;

/** A node without children: a leaf on the heap, or a page that refers to one in a file. */
sealed interface RefBlock extends RefNode permits RefLeaf, RefPage {
  RefLeaf getLeaf();

  /** Like {@link #getLeaf}, but leaves the cache as it is. */
  RefLeaf getLeafForScan();

  /** Like {@link #getLeaf}, but evicts nothing from the cache. */
  default RefLeaf getLeafForListing() {
    return getLeaf();
  }

  /** Records that no ref is an annotated tag, which a leaf learns by itself. */
  default void markWithoutTags() {}

  boolean isResident();

  /** Compares the first ref's name with {@code name}, without reading a file. */
  int compareFirstName(String name);

  @Override
  default RefBlock getFirstBlock() {
    return this;
  }

  @Override
  default void collectBlocks(String startName, String endName, List<RefBlock> blocks) {
    if (getRefCount() > 0) {
      blocks.add(this);
    }
  }
}
