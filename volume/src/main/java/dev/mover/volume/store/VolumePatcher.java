package dev.mover.volume.store;

import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.SnapshotSource;
import dev.mover.volume.BulkTasks;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rewrites the damaged chunks, hashes and sums of an open replica with those of other replicas,
 * which may be damaged elsewhere or at another version. It writes only what this replica's own
 * hashes and sums confirm, so an interruption leaves no more damage than there was.
 */
final class VolumePatcher {
  private static final Logger LOG = LoggerFactory.getLogger(VolumePatcher.class);

  private interface Condition {
    boolean evaluate() throws IOException;
  }

  private interface Merge {
    boolean mergeContent(ChunkRange range, ChunkContent offered) throws IOException;
  }

  private final VolumeReplica replica;
  private final VolumeFiles files;
  private final WriteBack writeBack;
  private final List<SnapshotSource> peers;
  private final SavedImages savedImages;

  VolumePatcher(
      VolumeReplica replica,
      WriteBack writeBack,
      List<SnapshotSource> peers,
      SavedImages savedImages) {
    this.writeBack = writeBack;
    this.savedImages = savedImages;
    this.replica = replica;
    this.files = replica.getFiles();
    this.peers = peers;
  }

  /** Writes no data unless every damaged chunk fits in the saved images. */
  void patchGroups() throws IOException {
    Set<Integer> damagedGroups = new ConcurrentSkipListSet<>();
    AtomicLong unsavedBytes = new AtomicLong();
    BulkTasks.runAll(
        files.findOccupiedGroups().stream().iterator(),
        group -> {
          ChunkRange range = ChunkRange.ofGroup(group, files.getGeometry());
          if (!isIntact(range)) {
            damagedGroups.add(group);
            mergePeers(range, () -> findContent(range).isPresent(), this::mergeHashes);
            unsavedBytes.addAndGet(countUnsavedBytes(range));
          }
        });
    savedImages.checkTotalSpace(unsavedBytes.get());
    BulkTasks.runAll(
        damagedGroups.iterator(),
        group -> {
          ChunkRange range = ChunkRange.ofGroup(group, files.getGeometry());
          mergePeers(range, () -> isIntact(range), this::mergeGroup);
        });
    files.syncFiles(List.of());
  }

  private void mergePeers(ChunkRange range, Condition isComplete, Merge merge) throws IOException {
    for (SnapshotSource peer : peers) {
      if (isComplete.evaluate()) {
        return;
      }
      ChunkContent offered;
      try (DataInputStream response =
          new DataInputStream(peer.fetch(VolumeRestore.encodeChunksRequest(List.of(range))))) {
        offered = ChunkContent.readFrom(response, range);
        VolumeRestore.requireEnd(response);
      } catch (IOException e) {
        LOG.debug("A peer cannot supply {} of {}", range, files.getDirectory(), e);
        continue;
      }
      // The lock excludes changes. A concurrent read finds the chunk either damaged or intact.
      var _ = replica.readLocked(() -> merge.mergeContent(range, offered));
    }
  }

  private boolean isIntact(ChunkRange range) throws IOException {
    return findContent(range)
        .filter(content -> content.findMismatches(files.getHasher()).isEmpty())
        .isPresent();
  }

  /** Returns empty if the group's hashes are damaged. */
  private Optional<ChunkContent> findContent(ChunkRange range) throws IOException {
    try {
      return Optional.of(replica.readContent(files, range, Caching.BULK));
    } catch (CorruptCopyException e) {
      return Optional.empty();
    }
  }

  private long countUnsavedBytes(ChunkRange range) throws IOException {
    ChunkContent stored = findContent(range).orElse(null);
    long byteCount = 0;
    if (stored != null) {
      for (ChunkRange damaged : stored.findMismatches(files.getHasher())) {
        byteCount +=
            savedImages.countUnsavedBytes(damaged.start(), stored.getSlice(damaged).getData());
      }
    }
    return byteCount;
  }

  /** Returns false if the hashes that the group should have are unknown. */
  private boolean mergeHashes(ChunkRange range, ChunkContent offered) throws IOException {
    writeBack.writeUrgently(range);
    return files.patchHashPage(
        range.getFirstGroup(), Arrays.copyOf(offered.getHashes(), ChunkHashes.PAGE_BYTES));
  }

  private boolean mergeGroup(ChunkRange range, ChunkContent offered) throws IOException {
    if (!mergeHashes(range, offered)) {
      return false;
    }
    ChunkContent stored = files.readContent(range, Caching.BUFFERED);
    List<ChunkRun> runs = new ArrayList<>();
    for (ChunkRange damaged : stored.findMismatches(files.getHasher())) {
      ChunkContent replacement = stored.withData(offered.getData()).getSlice(damaged);
      for (ChunkRange confirmed : replacement.findMatches(files.getHasher())) {
        savedImages.addChunks(confirmed.start(), stored.getSlice(confirmed).getData());
        runs.addAll(replacement.getSlice(confirmed).toRuns());
      }
    }
    savedImages.syncImages();
    for (ChunkRun run : runs) {
      files.writeRun(run, Caching.BUFFERED);
    }
    return true;
  }
}
