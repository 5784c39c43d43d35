package dev.mover.volume.store;

import static dev.mover.volume.store.ChunkHashes.HASH_BYTES;
import static dev.mover.volume.store.VolumeFiles.SUMS_PER_PAGE;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Four bytes in memory of each group's sum. A disk that loses the writes of a group's hashes and of
 * its sum leaves the two consistent, and the next change would derive a wrong digest from them.
 * Thread-safe.
 */
final class SumFingerprints {
  /** The array and its entry in the map. */
  private static final int PAGE_HEAP_BYTES = SUMS_PER_PAGE * Integer.BYTES + 80;

  /** By page index; zeros if absent. Null until the sums have been checked against the digest. */
  private @Nullable NavigableMap<Integer, int[]> pages;

  static int[] computePage(byte[] sumPage) {
    int[] page = new int[SUMS_PER_PAGE];
    for (int index = 0; index < page.length; index++) {
      page[index] = computeFingerprint(sumPage, index);
    }
    return page;
  }

  /** {@code verified} describes pages that match the digest. No change is being applied. */
  synchronized void setPages(Map<Integer, int[]> verified) {
    pages = new TreeMap<>(verified);
  }

  synchronized long getHeapBytes() {
    return pages == null ? 0 : (long) pages.size() * PAGE_HEAP_BYTES;
  }

  synchronized void setSum(long group, byte[] sum) {
    if (pages != null) {
      int[] page =
          pages.computeIfAbsent((int) (group / SUMS_PER_PAGE), _ -> new int[SUMS_PER_PAGE]);
      page[(int) (group % SUMS_PER_PAGE)] = computeFingerprint(sum, 0);
    }
  }

  synchronized void clearSums(long startGroup, long endGroup) {
    if (pages == null) {
      return;
    }
    pages
        .subMap((int) (startGroup / SUMS_PER_PAGE), (int) Math.ceilDiv(endGroup, SUMS_PER_PAGE))
        .forEach(
            (pageIndex, page) -> {
              long pageStart = (long) pageIndex * SUMS_PER_PAGE;
              Arrays.fill(
                  page,
                  Math.clamp(startGroup - pageStart, 0, SUMS_PER_PAGE),
                  Math.clamp(endGroup - pageStart, 0, SUMS_PER_PAGE),
                  0);
            });
  }

  /** Returns false if {@code sum} is known not to be the last one written for {@code group}. */
  synchronized boolean matchesSum(int group, byte[] sum) {
    if (pages == null) {
      return true;
    }
    int[] page = pages.get(group / SUMS_PER_PAGE);
    return computeFingerprint(sum, 0) == (page == null ? 0 : page[group % SUMS_PER_PAGE]);
  }

  private static int computeFingerprint(byte[] sums, int index) {
    return ByteBuffer.wrap(sums).getInt(index * HASH_BYTES);
  }
}
