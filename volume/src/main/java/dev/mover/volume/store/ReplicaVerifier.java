package dev.mover.volume.store;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.RangeSet;
import dev.mover.protocol.Digest;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.volume.BulkTasks;
import java.io.IOException;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Checks a replica from disk while changes are applied: data against hashes, hashes against group
 * sums, and group sums against the digest. An instance serves one verification.
 */
final class ReplicaVerifier {
  /** So few are read on the calling thread, whose admission as a sweep's check covers them. */
  private static final int MAX_SERIAL_GROUP_COUNT = 4;

  private static final int MAX_REPORTED_RANGES = 32;

  private final VolumeReplica replica;
  private final VolumeFiles files;

  /** The lowest mismatches, so that the report does not depend on the order of the threads. */
  private final NavigableSet<ChunkRange> mismatches =
      new TreeSet<>(Comparator.comparingLong(ChunkRange::start));

  private final BitSet nonZeroGroups = new BitSet();
  private final Map<Integer, int[]> fingerprintPages = new HashMap<>();
  private long mismatchedChunkCount;
  private boolean reloadsHashes;
  private Caching caching = Caching.BULK;

  /** {@code files} are the files of {@code replica}, possibly opened again. */
  ReplicaVerifier(VolumeReplica replica, VolumeFiles files) {
    this.replica = replica;
    this.files = files;
  }

  void verifyContent() throws IOException {
    verifyChunksOutside(ImmutableRangeSet.of());
    verifySums();
  }

  /** Like {@link #verifyContent}, and reads the hashes and sums from the device, as the data is. */
  void verifyDeviceContent() throws IOException {
    reloadsHashes = true;
    files.reloadSums();
    verifyContent();
  }

  /**
   * Like {@link #verifyContent}, and takes from the page cache what that holds. This shows every
   * write to the files, but not whether the device can still return them.
   */
  void verifyCachedContent() throws IOException {
    caching = Caching.CACHED_OR_BULK;
    verifyContent();
  }

  /** Skips {@code tornChunks}, the sums of their groups, and the digest. */
  void verifyChunksOutside(RangeSet<Long> tornChunks) throws IOException {
    BitSet groups = files.findOccupiedGroups();
    if (groups.cardinality() <= MAX_SERIAL_GROUP_COUNT) {
      for (int group : groups.stream().toArray()) {
        verifyGroup(group, tornChunks);
      }
    } else {
      BulkTasks.runAll(groups.stream().iterator(), group -> verifyGroup(group, tornChunks));
    }
    if (!mismatches.isEmpty()) {
      throw new CorruptCopyException(
          "%s: the data of %d chunks does not match their hashes, first at %s"
              .formatted(files.getDirectory(), mismatchedChunkCount, mismatches));
    }
  }

  /**
   * Adds up the sums without the lock, then rereads under the lock the pages modified meanwhile.
   */
  void verifySums() throws IOException {
    try (ChangeTracker.Subscription _ = replica.trackChanges()) {
      long startVersion = replica.getState().version();
      Map<Integer, Digest> pageSums = new HashMap<>();
      updatePageSums(files.findSumPages(), pageSums);
      replica.readLocked(
          () -> {
            Digest actual = updatePageSums(findModifiedPages(startVersion), pageSums);
            VolumeState state = replica.getState();
            if (!actual.equals(state.digest())) {
              throw new CorruptCopyException(
                  "%s: the digest at version %d is %s, expected %s"
                      .formatted(files.getDirectory(), state.version(), actual, state.digest()));
            }
            files.addNonZeroGroups(nonZeroGroups);
            files.getFingerprints().setPages(fingerprintPages);
            return actual;
          });
    }
  }

  /** Reads {@code pages} into {@code pageSums} and returns the total of the map. */
  private Digest updatePageSums(BitSet pages, Map<Integer, Digest> pageSums) throws IOException {
    for (int pageIndex : pages.stream().toArray()) {
      byte[] page = files.readSumPage(pageIndex);
      pageSums.put(pageIndex, Digest.fromHashes(page));
      fingerprintPages.put(pageIndex, SumFingerprints.computePage(page));
      for (int index = 0; index < VolumeFiles.SUMS_PER_PAGE; index++) {
        nonZeroGroups.set(
            pageIndex * VolumeFiles.SUMS_PER_PAGE + index, ChunkHashes.isAllocated(page, index));
      }
    }
    return pageSums.values().stream().reduce(Digest.EMPTY, Digest::plus);
  }

  private BitSet findModifiedPages(long sinceVersion) throws IOException {
    List<ChunkRange> ranges =
        replica
            .getTracker()
            .getEntriesSince(sinceVersion)
            .map(entries -> entries.stream().map(ChangeTracker.Entry::range).toList())
            .orElse(List.of(new ChunkRange(0, files.getGeometry().getChunkCount())));
    BitSet pages = new BitSet();
    for (ChunkRange range : ranges) {
      pages.set(
          range.getFirstGroup() / VolumeFiles.SUMS_PER_PAGE,
          range.getLastGroup() / VolumeFiles.SUMS_PER_PAGE + 1);
    }
    return pages;
  }

  private void verifyGroup(int group, RangeSet<Long> tornChunks) throws IOException {
    if (reloadsHashes) {
      files.reloadHashPage(group);
    }
    if (files.isFullAndIntact(group, caching)) {
      return;
    }
    ChunkRange range = ChunkRange.ofGroup(group, files.getGeometry());
    ChunkContent content =
        tornChunks.intersects(range.toRange())
            ? files.readUnverifiedGroup(group)
            : replica.readContent(files, range, caching);
    for (ChunkRange mismatch : content.findMismatches(files.getHasher())) {
      mismatch
          .selectChunks(index -> !tornChunks.contains(mismatch.start() + index))
          .forEach(this::recordMismatch);
    }
  }

  private synchronized void recordMismatch(ChunkRange range) {
    mismatchedChunkCount += range.getCount();
    mismatches.add(range);
    if (mismatches.size() > MAX_REPORTED_RANGES) {
      mismatches.removeLast();
    }
  }
}
