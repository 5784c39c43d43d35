package dev.mover.git.refs;

import org.jspecify.annotations.Nullable;

/** Replaces the leaves of one table, which it receives in name order, with pages of one file. */
public abstract sealed class RefPager permits PackedRefsPager, SpoolingRefPager {
  /** A smaller table stays on the heap and needs no file descriptor. */
  static final int MIN_PAGED_BYTES = 256 << 10;

  /** Returns a page with the content of {@code leaf}, which is not empty, or {@code leaf}. */
  abstract RefBlock pageLeaf(RefLeaf leaf);

  /** Takes the last leaf of a {@link RefTable.Builder}, which stays on the heap. */
  void finishFile(RefLeaf lastLeaf) {}

  /** Returns the file of the pages. The table that is built takes ownership of it. */
  abstract @Nullable RefPageFile getFile();

  /** Closes the file, if no table is going to be built. */
  public final void abort() {
    RefPageFile file = getFile();
    if (file != null) {
      file.release();
    }
  }
}
